package sums

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func TestAnAnswerToAnotherQuestionFails(t *testing.T) {
	contents := [][]byte{noise(1<<20, 0), noise(70_000, 0)}
	g := tag(keyFor(usual), contents...)
	otherGroup, otherEpoch := tag(must((&Secret{1}).Key(group.ID{3}, usual)), contents...), tag(must((&Secret{2}).Key(group.ID{2}, usual)), contents...)
	h := g.host(3)
	for round := range 200 {
		seed := seedOf(round)
		for name, answer := range map[string][]byte{
			"of an earlier seed":           h.answer(t, seedOf(round+1)),
			"of a host with the same lane": g.answerOf(truthful, 11, seed),
			"that leaves out a file":       h.answer(t, seed, 0),
			"with another group's tags":    otherGroup.answerOf(truthful, 3, seed),
			"with another epoch's tags":    otherEpoch.answerOf(truthful, 3, seed),
			"of zeros":                     make([]byte, AnswerSize(usual)),
			"that is cut short":            h.answer(t, seed)[1:],
		} {
			if err := g.Check(g.rows, 3, seed, answer); !errors.Is(err, ErrBadSum) {
				t.Fatalf("an answer %s: %v", name, err)
			}
		}
	}
}

func TestTermsThatCancelProveNothing(t *testing.T) {
	g, zeros := tag(keyFor(usual), noise(70_000, 0)), make([]byte, AnswerSize(usual))
	for name, rows := range map[string]group.List{"no file": nil, "one file twice": {g.rows[0], g.rows[0]}, "an empty file": {encode(usual, nil, 0).Place}} {
		if g.Check(rows, 3, seedOf(1), zeros) == nil {
			t.Errorf("zeros passed for %s", name)
		}
	}
}

// One root has the same masks at any offset. A short search finds two offsets that draw the same symbols and factors too.
func TestTwoCopiesOfAFileThatWasNeverTaggedDoNotCancel(t *testing.T) {
	c, row, drawn := challenge{3, seedOf(1)}, encode(usual, noise(stripe, 0), 0).Place, map[string]group.Place{}
	for ; ; row.Offset = row.End() {
		var terms string
		for _, s := range c.appendSymbols(nil, row) {
			terms += fmt.Sprint(s, c.factor(row, s))
		}
		if twin, found := drawn[terms]; found {
			rows := group.List{twin, row}
			if must(0, rows.Validate()); keyFor(usual).Check(rows, c.index, c.seed, make([]byte, AnswerSize(usual))) == nil {
				t.Errorf("zeros passed for the copies at %d and %d, after %d tries", twin.Offset, row.Offset, len(drawn))
			}
			return
		}
		drawn[terms] = row
	}
}

func TestASecondCopyOfAFileStaysOnMerkleProofs(t *testing.T) {
	f, tagger := encode(usual, noise(70_000, 0), 0), keyFor(usual).NewTagger()
	must(0, tagger.Add(f.Place, bytes.NewReader(f.data)))
	f.Offset = f.End()
	if err := tagger.Add(f.Place, bytes.NewReader(f.data)); !errors.Is(err, ErrNotCovered) || len(tagger.Rows()) != 1 {
		t.Errorf("%d files are tagged: %v", len(tagger.Rows()), err)
	}
}

func TestAHostCannotPassForAFileThatTookAnothersRow(t *testing.T) {
	g := tag(keyFor(usual), noise(3<<20, 0), noise(1<<20, 0))
	other := encode(usual, noise(1<<20, 1), g.rows[1].Offset)
	g.rows[1], g.files[1].Place = other.Place, other.Place // It answers for the new root, from the old file's bytes and tags.
	if passed := g.passes(truthful, 12, 300); passed > 0 {
		t.Errorf("%d sums passed", passed)
	}
}

func TestADroppedSlotIsAlwaysFound(t *testing.T) {
	dropped := func(_ int, _ slot.Symbol, _, tag []byte) ([]byte, []byte) { return nil, tag }
	// The second and third have nearly the most padding that is allowed. It lies in slot 7.
	for _, size := range []int{6400, 12800 - 1023, 70400 - 5631, stripe + 1} {
		g := tag(keyFor(usual), noise(size, 0))
		for _, index := range []int{0, 7, 8, 23} {
			if passed := g.passes(dropped, index, 500); passed > 0 {
				t.Errorf("%d bytes, host %d: %d sums passed", size, index, passed)
			}
		}
	}
}

// This is the limit that the package's comment states: factors have eight bits.
func TestAHostThatKeepsTheSumOfItsHalvesRarelyPasses(t *testing.T) {
	const index, rounds = 12, 3000
	g := tag(keyFor(usual), noise(2<<20, 0))
	folded := func(_ int, s slot.Symbol, symbol, tag []byte) ([]byte, []byte) {
		if s.Lane >= usual.D/2 {
			return nil, tag
		}
		sum := slices.Clone(symbol)
		erasure.AddScaled(sum, 1, g.files[0].symbol(index, slot.Symbol{Stripe: s.Stripe, Lane: s.Lane + usual.D/2}))
		return sum, tag
	}
	if passed := g.passes(folded, index, rounds); passed > 2*rounds/255 {
		t.Errorf("%d of %d sums passed", passed, rounds)
	}
}

// solve returns the hash of each byte of a symbol, given more symbols than one has bytes, each followed by its supposed hash.
func solve(rows [][]byte) (hashes [][]byte) {
	for column := range len(rows[0]) - tagSize {
		pivot := column + slices.IndexFunc(rows[column:], func(row []byte) bool { return row[column] != 0 })
		rows[column], rows[pivot] = rows[pivot], rows[column]
		scaled := make([]byte, len(rows[column]))
		erasure.AddScaled(scaled, plainInverse(rows[column][column]), rows[column])
		rows[column], hashes = scaled, append(hashes, scaled[len(scaled)-tagSize:])
		for i, row := range rows {
			if i != column && row[column] != 0 {
				erasure.AddScaled(row, row[column], scaled)
			}
		}
	}
	return hashes
}

// Hosts that knew the hash could keep each symbol's mask, and no data. They would learn it if one mask hid two symbols.
func TestTaggingAGroupAgainDoesNotGiveAwayTheHash(t *testing.T) {
	const size = 6400 // Symbols of 64 bytes take only as many equations.
	k, x, y := keyFor(usual), noise(size, 0), noise(size, 1)
	first, second := tag(k, x), tag(k, y, x) // y has joined the list ahead of x.
	attack := func(tagOfY func(symbol int) []byte) int {
		var rows [][]byte
		for s := range usual.DataSymbols() {
			row := slices.Concat(x[s*64:][:64], first.tags.data[s*64:][:tagSize])
			erasure.AddScaled(row, 1, slices.Concat(y[s*64:][:64], tagOfY(s)))
			rows = append(rows, row)
		}
		hashes := solve(rows)
		return second.passes(func(_ int, _ slot.Symbol, symbol, tag []byte) ([]byte, []byte) {
			mask := slices.Clone(tag)
			for at, b := range symbol {
				erasure.AddScaled(mask, b, hashes[at])
			}
			return nil, mask
		}, 12, 100)
	}
	if passed := attack(func(s int) []byte { return second.tags.data[s*64:][:tagSize] }); passed > 0 {
		t.Errorf("%d sums passed with no data", passed)
	}

	underMasksOfX := make([]byte, k.stripeTagsSize())
	k.setMasks(underMasksOfX, first.rows[0].Entry.Root, 0)
	k.hasher.Add(underMasksOfX, y)
	if passed := attack(func(s int) []byte { return underMasksOfX[s*tagSize:][:tagSize] }); passed != 100 {
		t.Errorf("the attack passes only %d times even where masks are used twice, so it shows nothing", passed)
	}
}

func FuzzOnlyTheTrueAnswerPasses(f *testing.F) {
	g := tag(keyFor(usual), noise(70_000, 0), noise(stripe+1, 0))
	f.Add(0, byte(0), 0, []byte{})
	f.Add(1, byte(7), 100, []byte{1})
	f.Add(2, byte(23), usual.Symbol, []byte{0, 0, 0, 0, 0, 0, 0, 128})
	f.Fuzz(func(t *testing.T, round int, index byte, at int, change []byte) {
		seat := int(index) % usual.N
		right := g.answerOf(truthful, seat, seedOf(round))
		given := slices.Clone(right)
		rest := given[uint(at)%uint(len(given)):]
		erasure.AddScaled(rest, 1, change[:min(len(change), len(rest))])
		if err := g.Check(g.rows, seat, seedOf(round), given); (err == nil) != bytes.Equal(given, right) {
			t.Errorf("got %v", err)
		}
	})
}
