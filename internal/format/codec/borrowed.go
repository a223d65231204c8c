package codec

import "errors"

// Borrowed is a byte string that is not copied when it is decoded, and so is
// good only for as long as the data that it was decoded from.
type Borrowed []byte

// UnmarshalCBOR is given one item, which is known to be well formed.
func (b *Borrowed) UnmarshalCBOR(item []byte) error {
	const null = simple | 22
	switch kind, _, content := readHead(item); {
	case item[0] == null:
		*b = nil
	case kind == byteText:
		*b = content
	default:
		return errors.New("cbor: not a byte string")
	}
	return nil
}
