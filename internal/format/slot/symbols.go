package slot

import (
	"fmt"
	"iter"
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
	var room [maxCells]int64
	body := e.Layout().Body()
	return appendSymbolsOf(symbols, e.Code, body, challenge{root: e.Root, seed: seed, offset: offset, index: index}.appendSpacedCells(room[:0], body))
}

// EveryChallenge yields what [AppendChallengedSymbols] can give for an entry, under any seed. The caller must not keep the slices.
func EveryChallenge(e Entry) iter.Seq[[]Symbol] {
	return func(yield func([]Symbol) bool) {
		var cells []int64
		var symbols []Symbol
		body := e.Layout().Body()
		for start := range merkle.Cells(body) {
			cells = appendCellsFrom(cells[:0], start, body)
			if symbols = appendSymbolsOf(symbols[:0], e.Code, body, cells); !yield(symbols) {
				return
			}
		}
	}
}

func appendSymbolsOf(symbols []Symbol, code erasure.Code, body int64, cells []int64) []Symbol {
	first, size, lanes := len(symbols), int64(code.Symbol), int64(code.Symbols())
	for _, cell := range cells {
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
