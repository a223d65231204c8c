package codec

import "errors"

// Borrowed is a byte string that is not copied when it is decoded, and so is
// good only for as long as the data that it was decoded from.
type Borrowed []byte

// UnmarshalCBOR is given one item, which is known to be well formed.
func (b *Borrowed) UnmarshalCBOR(item []byte) error {
	const kind, null = 7 << 5, simple | 22
	switch size := item[0] &^ kind; {
	case item[0] == null:
		*b = nil
	case item[0]&kind != byteText:
		return errors.New("cbor: not a byte string")
	case size < 24:
		*b = item[1:]
	default: // The size is in the next 1, 2, 4 or 8 bytes.
		*b = item[1+1<<(size-24):]
	}
	return nil
}
