package slot

import (
	"bytes"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// Decoded is a stripe as some blocks give it. Nothing in it has been checked.
type Decoded struct {
	Padded []byte // as [erasure.Coder.Encode] takes it
	length int
}

// Data returns the file's bytes.
func (d Decoded) Data() []byte { return d.Padded[:d.length] }

// HasZeroPadding reports whether the rest is zeros. The content ID does not cover it.
func (d Decoded) HasZeroPadding() bool {
	return bytes.Count(d.Padded[d.length:], []byte{0}) == len(d.Padded)-d.length
}

// Join is [Layout.Decode] given the [erasure.Code.DataLanes] of each of the first k blocks.
func (l Layout) Join(buf []byte, i int64, data [][]byte) Decoded {
	_, length, _, _ := l.Stripe(i)
	padded := slices.Grow(buf[:0], l.code.Padded(length))
	for _, lanes := range data[:l.code.K] {
		padded = append(padded, lanes...)
	}
	return Decoded{padded, length}
}

// Decode returns stripe i from any k of its blocks, in buf if that has the capacity.
func (l Layout) Decode(buf []byte, i int64, blocks [][]byte) (Decoded, error) {
	coder, err := erasure.For(l.code)
	if err != nil {
		return Decoded{}, err
	}
	_, length, _, _ := l.Stripe(i)
	padded := l.code.Padded(length)
	d := Decoded{slices.Grow(buf[:0], padded)[:padded], length}
	return d, coder.Decode(d.Padded, blocks)
}
