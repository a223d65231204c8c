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
	return func(entry slot.Entry, r io.Reader, emit func([][]byte) error) (slot.Head, error) {
		left := entry.Layout().Stripes()
		return slot.EncodeAs(entry, r, func(blocks [][]byte) error {
			if left--; left == 0 {
				blocks[index][len(blocks[index])-1] ^= 1
			}
			return emit(blocks)
		})
	}
}

func TestAFileThatWasWronglyEncodedIsNotOffered(t *testing.T) {
	wrongPadding := func(entry slot.Entry, r io.Reader, emit func([][]byte) error) (slot.Head, error) {
		code := entry.Code
		coder, _ := erasure.For(code)
		return slot.EncodeAs(entry, r, func(blocks [][]byte) error {
			stripe := make([]byte, len(blocks[0])/code.Symbols()*code.DataSymbols())
			err := coder.Decode(stripe, blocks)
			if len(blocks[0]) < code.Block() {
				stripe[len(stripe)-1] ^= 1
			}
			return errors.Join(err, coder.Encode(blocks, stripe), emit(blocks))
		})
	}
	wrongID := func(entry slot.Entry, r io.Reader, emit func([][]byte) error) (slot.Head, error) {
		head, err := slot.EncodeAs(entry, r, emit)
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
			if _, err := encodeFile(t.Context(), slot.Entry{Code: code, Size: file.Size()}, file); err != nil {
				t.Errorf("%v, %d bytes: %v", code, size, err)
			}
			for i, fault := range faults {
				if _, err := encodeWith(t.Context(), fault, slot.Entry{Code: code, Size: file.Size()}, file); !errors.Is(err, errMiscoded) {
					t.Errorf("%v, %d bytes, fault %d: %v", code, size, i, err)
				}
			}
		}
	}
}
