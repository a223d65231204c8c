package slot

import (
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// Symbol names one symbol of a slot under the lane code.
type Symbol struct {
	Stripe int64
	Lane   int
}

// AppendChallengedSymbols appends, once each, the symbols that have a byte of a cell that [Stored.Prove] would send
// from the body. The entry must be valid, and under the lane code.
func AppendChallengedSymbols(symbols []Symbol, e Entry, index int, seed Seed, offset int64) []Symbol {
	first, body, size, lanes := len(symbols), e.Layout().Body(), int64(e.Code.Symbol), int64(e.Code.Symbols())
	var room [maxCells]int64
	for _, cell := range (challenge{root: e.Root, seed: seed, offset: offset, index: index}).appendSpacedCells(room[:0], body) {
		for at, end := cell*merkle.CellSize, min((cell+1)*merkle.CellSize, body); at < end; {
			// This is the inverse of [Layout.laneRange]. A search with that would be a third of the cost of checking a sum.
			tile := at / (tileStripes * lanes * size)
			start := tile * tileStripes * lanes * size
			run := min(tileStripes*size, (body-start)/lanes)
			lane, inRun := (at-start)/run, (at-start)%run
			if symbol := (Symbol{tile*tileStripes + inRun/size, int(lane)}); !slices.Contains(symbols[first:], symbol) {
				symbols = append(symbols, symbol)
			}
			at += min(size-inRun%size, run-inRun)
		}
	}
	return symbols
}

// ReadSymbols shows each of some symbols to use, which must not keep it. Like [Stored.Blocks], it checks them first.
func (s *Stored) ReadSymbols(symbols []Symbol, use func(i int, symbol []byte)) error {
	l := s.Entry.Layout()
	root, err := s.root()
	if err != nil {
		return err
	}
	for i, symbol := range symbols {
		if l.code.Kind != erasure.Lanes || symbol.Stripe < 0 || symbol.Stripe >= l.Stripes() || symbol.Lane < 0 || symbol.Lane >= l.code.Symbols() {
			return fmt.Errorf("a slot of %d stripes under %v has no lane %d of stripe %d", l.Stripes(), l.code, symbol.Lane, symbol.Stripe)
		}
		s.yieldRange(root, symbol.Stripe, l.laneRange(symbol.Lane, symbol.Stripe, symbol.Stripe+1), func(bytes []byte, readErr error) bool {
			if err = readErr; err == nil {
				use(i, bytes)
			}
			return true
		})
		if err != nil {
			return damage(err)
		}
	}
	return nil
}
