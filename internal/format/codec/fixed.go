package codec

import "fmt"

// UnmarshalFixed decodes a byte string of exactly the length of dst, which is the body of an
// array type's UnmarshalCBOR. The library would cut or pad a hash or an ID of any other length.
func UnmarshalFixed(item, dst []byte) error {
	kind, _, content := readHead(item)
	if kind != byteText || len(content) != len(dst) {
		return fmt.Errorf("cbor: not a string of %d bytes", len(dst))
	}
	copy(dst, content)
	return nil
}
