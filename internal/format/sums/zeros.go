package sums

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// zeroSymbols has, for each index, the symbols of a file's slot that are all zeros. A host can sum those without the slot.
type zeroSymbols []map[slot.Symbol]bool

func (z zeroSymbols) note(code erasure.Code, s *slot.EncodedStripe) {
	size := len(s.Stripe()) / code.DataSymbols()
	for index := range z {
		at := slot.Symbol{Stripe: s.Number}
		for piece := range s.Block(index) {
			for symbol := range slices.Chunk(piece, size) {
				if !slices.ContainsFunc(symbol, func(b byte) bool { return b != 0 }) {
					if z[index] == nil {
						z[index] = map[slot.Symbol]bool{}
					}
					z[index][at] = true
				}
				at.Lane++
			}
		}
	}
}

// canAnswerAChallenge reports whether some challenge of some slot asks for nothing else.
func (z zeroSymbols) canAnswerAChallenge(e slot.Entry) bool {
	z = slices.DeleteFunc(slices.Clone(z), func(zeros map[slot.Symbol]bool) bool { return zeros == nil })
	if len(z) == 0 {
		return false
	}
	for asked := range slot.EveryChallenge(e) {
		for _, zeros := range z {
			if !slices.ContainsFunc(asked, func(s slot.Symbol) bool { return !zeros[s] }) {
				return true
			}
		}
	}
	return false
}
