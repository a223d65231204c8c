package sums

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/slot"
)

// P382, B3694. A file that is not tagged keeps its Merkle proofs.
func TestTagsAloneProveNoFileHoweverManyOfItsBytesAreZeros(t *testing.T) {
	const rounds = 40
	onlyTags := func(_ int, _ slot.Symbol, symbol, tag []byte) ([]byte, []byte) { return make([]byte, len(symbol)), tag }
	for name, c := range map[string]struct {
		data    []byte
		covered bool
	}{
		"one byte":           {slices.Concat([]byte{1}, make([]byte, 100<<10)), false},
		"most of a stripe":   {slices.Concat(noise(stripe+1000, 0), make([]byte, stripe-1000)), false},
		"a page of zeros":    {slices.Concat(noise(200_000, 0), make([]byte, 8<<10), noise(300_000, 1)), true},
		"a tenth at the end": {slices.Concat(noise(100_000, 0), make([]byte, 10<<10)), false},
	} {
		err := keyFor(usual).NewTagger().Add(encode(usual, c.data, 0).Place, bytes.NewReader(c.data))
		if (err == nil) != c.covered || err != nil && !errors.Is(err, ErrNotCovered) {
			t.Errorf("%s: tagging gave %v", name, err)
		}
		for index := 0; err == nil && index < usual.N; index++ {
			if passed := tag(keyFor(usual), c.data).passes(onlyTags, index, rounds); passed > 0 {
				t.Errorf("%s: host %d has only its tags, and passes %d of %d challenges", name, index, passed, rounds)
			}
		}
	}
}
