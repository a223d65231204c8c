package sums

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// BenchmarkCheck makes each group's key anew, as a keeper with too many to remember would.
// A shelf has 60 slots, of sizes that are spread evenly over the doublings from 64 KiB to 256 MiB.
func BenchmarkCheck(b *testing.B) {
	var rows group.List
	for random, offset := rand.New(rand.NewPCG(1, 2)), int64(0); len(rows) < 60; offset = rows[len(rows)-1].End() {
		entry := slot.Entry{Code: usual, Size: int64(math.Exp2(16 + 12*random.Float64())), Root: slot.Hash{byte(len(rows))}}
		if Covers(entry) {
			rows = append(rows, group.Place{Offset: offset, Entry: entry})
		} else {
			b.Fatalf("a file of %d bytes is not covered", entry.Size)
		}
	}
	answer := noise(AnswerSize(usual), 0)
	for round := 0; b.Loop(); round++ {
		if err := keyFor(usual).Check(rows, 12, seedOf(round), answer); !errors.Is(err, ErrBadSum) {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*len(rows))/b.Elapsed().Seconds(), "slots/s")
}

func BenchmarkTag(b *testing.B) {
	f, k := encode(usual, noise(32<<20, 0), 0), keyFor(usual)
	b.SetBytes(f.Entry.Size)
	for b.Loop() {
		must(0, k.NewTagger().Add(f.Place, bytes.NewReader(f.data)))
	}
}

func BenchmarkProve(b *testing.B) {
	h := tag(keyFor(usual), noise(70_000, 0), noise(32<<20, 0)).host(12)
	for round := 0; b.Loop(); round++ {
		h.answer(b, seedOf(round))
	}
	b.ReportMetric(float64(b.N*len(h.slots))/b.Elapsed().Seconds(), "slots/s")
}
