package codec

// countRequired returns the number of negative map keys, at any depth, in the item
// that begins data, and the bytes after it. The item must be well formed.
func countRequired(data []byte) (count int, rest []byte) {
	kind, n, rest := readHead(data)
	switch kind {
	case byteText, text:
		return 0, rest[n:]
	case mapping:
		n *= 2
	case array:
	default:
		return 0, rest
	}
	for i := range n {
		if isKey := kind == mapping && i%2 == 0; isKey && rest[0]&kindBits == negative {
			count++
		}
		var inside int
		inside, rest = countRequired(rest)
		count += inside
	}
	return count, rest
}

// readHead is the inverse of [appendHead].
func readHead(data []byte) (kind byte, n uint64, rest []byte) {
	kind, size := data[0]&kindBits, data[0]&^kindBits
	if size < 24 {
		return kind, uint64(size), data[1:]
	}
	end := 1 + 1<<(size-24) // The number is in the next 1, 2, 4 or 8 bytes.
	for _, b := range data[1:end] {
		n = n<<8 | uint64(b)
	}
	return kind, n, data[end:]
}
