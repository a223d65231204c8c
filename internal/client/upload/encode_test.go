package upload

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// flipping returns an encoder that gets one bit of one block of the last stripe wrong.
func flipping(index int) encoder {
	return func(entry slot.Entry, r io.Reader, width int, visit slot.Visitor) (slot.Head, error) {
		return slot.EncodeWide(entry, r, width, func(s *slot.EncodedStripe) error {
			if pieces := slices.Collect(s.Block(index)); s.Number == entry.Layout().Stripes()-1 {
				last := pieces[len(pieces)-1]
				last[len(last)-1] ^= 1
			}
			return visit(s)
		})
	}
}

func TestAFileThatWasWronglyEncodedIsNotOffered(t *testing.T) {
	wrongPadding := func(entry slot.Entry, r io.Reader, width int, visit slot.Visitor) (slot.Head, error) {
		return slot.EncodeWide(entry, r, width, func(s *slot.EncodedStripe) (err error) {
			if padded := s.Stripe(); s.Number == entry.Layout().Stripes()-1 {
				padded[len(padded)-1] ^= 1
				s.Codeword, err = entry.Code.EncodeInPlace(padded[:cap(padded)], len(padded))
			}
			return errors.Join(err, visit(s))
		})
	}
	wrongID := func(entry slot.Entry, r io.Reader, width int, visit slot.Visitor) (slot.Head, error) {
		head, err := slot.EncodeWide(entry, r, width, visit)
		head.CID[0] ^= 1
		return head, err
	}
	for _, shape := range []erasure.Code{{Kind: erasure.Lanes, K: 8, N: 24, D: 16}, {Kind: erasure.Regenerating, K: 8, N: 24, D: 16}, {Kind: erasure.ReedSolomon, K: 4, N: 11, D: 4}, {Kind: erasure.ReedSolomon, K: 4, N: 6, D: 4}} {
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
