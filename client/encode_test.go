package client

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// flipping returns an encoder that gets one bit of one block of the last stripe wrong.
func flipping(index int) encoder {
	return func(entry slot.Entry, r io.Reader, width int, visit slot.Visitor) (slot.Head, error) {
		return slot.EncodeWide(entry, r, width, func(i int64, blocks [][]byte) error {
			if i == entry.Layout().Stripes()-1 {
				blocks[index][len(blocks[index])-1] ^= 1
			}
			return visit(i, blocks)
		})
	}
}

func TestAFileThatWasWronglyEncodedIsNotOffered(t *testing.T) {
	wrongPadding := func(entry slot.Entry, r io.Reader, width int, visit slot.Visitor) (slot.Head, error) {
		code := entry.Code
		coder, _ := erasure.For(code)
		return slot.EncodeWide(entry, r, width, func(i int64, blocks [][]byte) error {
			stripe := make([]byte, len(blocks[0])/code.Symbols()*code.DataSymbols())
			err := coder.Decode(stripe, blocks)
			if len(blocks[0]) < code.Block() {
				stripe[len(stripe)-1] ^= 1
			}
			return errors.Join(err, coder.Encode(blocks, stripe), visit(i, blocks))
		})
	}
	wrongID := func(entry slot.Entry, r io.Reader, width int, visit slot.Visitor) (slot.Head, error) {
		head, err := slot.EncodeWide(entry, r, width, visit)
		head.CID[0] ^= 1
		return head, err
	}
	for _, shape := range []erasure.Code{{Kind: erasure.Regenerating, K: 8, N: 24, D: 16}, {Kind: erasure.ReedSolomon, K: 4, N: 11, D: 4}, {Kind: erasure.ReedSolomon, K: 4, N: 6, D: 4}} {
		code, _ := shape.WithHelpers(shape.D)
		faults := []encoder{wrongPadding, wrongID}
		for index := range code.N {
			faults = append(faults, flipping(index))
		}
		for _, size := range []int{1, erasure.StripeSize + 1000} {
			file := bytes.NewReader(randomFile(size))
			if _, err := encodeFile(t.Context(), slot.EncodeWide, slot.Entry{Code: code, Size: file.Size()}, file, new(spareStripes)); err != nil {
				t.Errorf("%v, %d bytes: %v", code, size, err)
			}
			for i, fault := range faults {
				if _, err := encodeFile(t.Context(), fault, slot.Entry{Code: code, Size: file.Size()}, file, new(spareStripes)); !errors.Is(err, errMiscoded) {
					t.Errorf("%v, %d bytes, fault %d: %v", code, size, i, err)
				}
			}
		}
	}
}
