package codec

import "encoding/binary"

// These write what [Marshal] would, for the few types that are too hot for its
// reflection. Each such type has a test that compares the two.

// The kinds of item, as they stand in the top bits of its first byte.
const (
	unsigned = 0 << 5
	negative = 1 << 5
	byteText = 2 << 5
	text     = 3 << 5
	array    = 4 << 5
	mapping  = 5 << 5
	simple   = 7 << 5

	kindBits = 7 << 5
)

// AppendArray begins an array, whose items must follow.
func AppendArray(b []byte, items int) []byte { return appendHead(b, array, uint64(items)) }

// AppendMap begins a map, whose keys and values must follow in turn.
func AppendMap(b []byte, pairs int) []byte { return appendHead(b, mapping, uint64(pairs)) }

// AppendBytes appends a byte string.
func AppendBytes(b, v []byte) []byte { return append(appendHead(b, byteText, uint64(len(v))), v...) }

// AppendString appends a text string.
func AppendString(b []byte, v string) []byte {
	return append(appendHead(b, text, uint64(len(v))), v...)
}

// AppendInt appends a number.
func AppendInt(b []byte, v int) []byte {
	if v < 0 {
		return appendHead(b, negative, uint64(^v))
	}
	return appendHead(b, unsigned, uint64(v))
}

// AppendBool appends true or false.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, simple|21)
	}
	return append(b, simple|20)
}

func appendHead(b []byte, kind byte, n uint64) []byte {
	switch {
	case n < 24:
		return append(b, kind|byte(n))
	case n < 1<<8:
		return append(b, kind|24, byte(n))
	case n < 1<<16:
		return binary.BigEndian.AppendUint16(append(b, kind|25), uint16(n))
	case n < 1<<32:
		return binary.BigEndian.AppendUint32(append(b, kind|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(b, kind|27), n)
}
