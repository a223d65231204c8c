package slot

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

func TestTheChallengedSymbolsAreThoseThatTheCellsTouch(t *testing.T) {
	code := must(erasure.NewCode(erasure.Lanes, 8, 24))
	for _, size := range []int64{1, 6400, 65536, erasure.StripeSize, erasure.StripeSize + 1, 128*erasure.StripeSize + 100, 300*erasure.StripeSize + 70_000} {
		e := Entry{Code: code, Size: size}
		l := e.Layout()
		for round := range 200 {
			seed, want := Seed{byte(round)}, []Symbol{}
			cells := challenge{seed: seed, index: 3}.appendBodyCells(nil, l)
			for stripe := range l.Stripes() {
				for lane, r := range l.laneRanges(stripe, stripe+1) {
					if slices.ContainsFunc(cells, func(c int64) bool { return r.From < (c+1)*merkle.CellSize && r.To > c*merkle.CellSize }) {
						want = append(want, Symbol{stripe, lane})
					}
				}
			}
			got := AppendChallengedSymbols(nil, e, 3, seed, 0)
			if len(got) != len(want) || slices.ContainsFunc(want, func(s Symbol) bool { return !slices.Contains(got, s) }) {
				t.Fatalf("%d bytes, cells %v: got %v, want %v", size, cells, got, want)
			}
		}
	}
}
