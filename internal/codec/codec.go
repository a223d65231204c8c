// Package codec is the one encoding of Holdfast's messages and records:
// deterministic CBOR (RFC 8949, section 4.2.1).
//
// The decoders expect hostile input. They check every length against the bytes
// that are there before they allocate, so a caller need only cap its input.
package codec

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// MaxElements is the longest array or map that decodes. One byte of input can
// stand for a whole zero struct, so this is what bounds a decoder's memory.
// It is three times the hosts of the largest network that we plan for.
const MaxElements = 1 << 17

// ErrNotCanonical means that the bytes decode, but are not what [Marshal]
// would have made of the value.
var ErrNotCanonical = errors.New("cbor: not the canonical encoding")

var (
	encoder = must(cbor.EncOptions{
		Sort:        cbor.SortCoreDeterministic,
		IndefLength: cbor.IndefLengthForbidden,
		Time:        cbor.TimeRFC3339Nano,
	}.EncMode())

	decoder = must(cbor.DecOptions{
		DupMapKey:         cbor.DupMapKeyEnforcedAPF,
		IndefLength:       cbor.IndefLengthForbidden,
		TagsMd:            cbor.TagsForbidden,
		FieldNameMatching: cbor.FieldNameMatchingCaseSensitive,
		MaxNestedLevels:   16,
		MaxArrayElements:  MaxElements,
		MaxMapPairs:       MaxElements,
	}.DecMode())
)

// Marshal encodes v.
func Marshal(v any) ([]byte, error) { return encoder.Marshal(v) }

// MustMarshal encodes a value of one of our own types, which cannot fail.
func MustMarshal(v any) []byte { return must(Marshal(v)) }

// Unmarshal decodes exactly one value into v, which shares no memory with data
// afterwards but what is [Borrowed]. Unknown fields are skipped, so that messages can grow.
func Unmarshal(data []byte, v any) error { return decoder.Unmarshal(data, v) }

// UnmarshalCanonical is [Unmarshal] for bytes that are hashed or signed: it
// accepts only the one encoding that a value has.
func UnmarshalCanonical(data []byte, v any) error {
	if err := Unmarshal(data, v); err != nil {
		return err
	}
	if again, err := Marshal(v); err != nil || !bytes.Equal(again, data) {
		return ErrNotCanonical
	}
	return nil
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Errorf("codec: %w", err))
	}
	return v
}
