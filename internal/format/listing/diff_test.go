package listing

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/ferrowood/holdfast/internal/format/slot"
)

// B5049
func TestFindingAFewChangesReadsLittleOfALargeListing(t *testing.T) {
	const keys, changed = 40_000, 1000 // enough to rewrite a leaf
	m, before, keyOf := grow(t, DefaultShape, keys, keys, false)
	changes := map[Key]Row{}
	for i := range changed {
		changes[keyOf(i)] = fileRow(keyOf(i), -1)
	}
	after, read := m.apply(t, before, DefaultShape, changes), map[slot.ContentID]*Node{}
	cached := func(id slot.ContentID) (_ *Node, err error) {
		if read[id] == nil {
			read[id], err = m.source(id)
		}
		return read[id], err
	}
	if rows, err := after.Diff(cached, before); err != nil || len(rows) != changed || len(read) > len(m.files)/4 {
		t.Errorf("%d changes were found in %d of %d nodes: %v", len(rows), len(read), len(m.files), err)
	}
}

func TestADiffHasJustTheChangesOrFailsAtAGap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHistory(t)
		h.write()
		older, before := h.record, maps.Clone(h.model)
		h.write()
		var want []Row
		for i := range keyCount {
			if key := keyAt(i); h.model[key].Key == "" && before[key].Key != "" {
				want = append(want, Row{Key: key, Deleted: true})
			} else if !h.model[key].equal(before[key]) {
				want = append(want, h.model[key])
			}
		}
		if got, err := h.record.Diff(h.source, older); err != nil || !slices.EqualFunc(got, want, Row.equal) {
			t.Fatalf("got %v, %v; want %v", got, err, want)
		}
		h.loseNodes()
		if got, err := h.record.Diff(h.source, older); !isGap(err) && (err != nil || !slices.EqualFunc(got, want, Row.equal)) {
			t.Fatalf("with nodes lost, got %v, %v; want %v", got, err, want)
		}
	})
}
