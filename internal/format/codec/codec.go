// Package codec is the one encoding of Holdfast's messages and records:
// deterministic CBOR (RFC 8949, section 4.2.1).
//
// A struct is a map with numbered keys, given by tags such as cbor:"3,keyasint". A
// number is never used for another field. A decoder skips the keys that it does not
// know, unless they are negative: so give a new field a negative number if an older
// program would do harm by ignoring it. Only a closed value, such as a pair of IDs,
// is an array. A test in e2e holds every encoded struct to this.
//
// The decoder expects hostile input. It checks every length against the bytes
// that are there before it allocates, so a caller need only cap its input.
package codec

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// MaxElements is the longest array or map that decodes. One byte of input can
// stand for a whole zero struct, so this is what bounds a decoder's memory.
// It is three times the hosts of the largest network that we plan for.
const MaxElements = 1 << 17

// ErrRequiredField means that a value has a field which this program does not know
// and may not skip.
var ErrRequiredField = errors.New("a required field is from a later version of Holdfast")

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
// afterwards but what is [Borrowed]. It skips unknown fields, or returns [ErrRequiredField].
func Unmarshal(data []byte, v any) error {
	if err := decoder.Unmarshal(data, v); err != nil {
		return err
	}
	// The required fields that v knows are those that it encodes again.
	if sent, _ := countRequired(data); sent > 0 {
		again, err := Marshal(v)
		if err != nil {
			return err
		}
		if known, _ := countRequired(again); known < sent {
			return ErrRequiredField
		}
	}
	return nil
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Errorf("codec: %w", err))
	}
	return v
}
