package listing

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// survey walks all of a listing.
func survey(t fataler, r Record, src Source) (rows map[Key]Row, gaps []*Gap) {
	rows = map[Key]Row{}
	for row, err := range r.Rows(src, Range{}) {
		if gap, ok := errors.AsType[*Gap](err); ok {
			gaps = append(gaps, gap)
		} else if err != nil {
			t.Fatal(err)
		} else {
			rows[row.Key] = row
		}
	}
	return rows, gaps
}

// history is a listing that is written at random, beside the map that it should be.
type history struct {
	*memory
	t      *rapid.T
	shape  Shape
	record Record
	model  map[Key]Row
	steps  int
	away   map[slot.ContentID][]byte
}

const keyCount = 80

func keyAt(i int) Key { return Key(fmt.Sprintf("%02d", i)) }

func newHistory(t *rapid.T) *history {
	size := rapid.IntRange(1, 600)
	shape := Shape{size.Draw(t, "record"), size.Draw(t, "buffer"), size.Draw(t, "leaf"), rapid.IntRange(3, 5).Draw(t, "children")}
	return &history{memory: newMemory(), t: t, shape: shape, model: map[Key]Row{}, away: map[slot.ContentID][]byte{}}
}

func (h *history) write() (changes map[Key]Row) {
	changes = map[Key]Row{}
	for range rapid.IntRange(1, 3).Draw(h.t, "steps") {
		step := map[Key]Row{}
		h.steps++
		for _, i := range rapid.SliceOfN(rapid.IntRange(0, keyCount-1), 0, 40).Draw(h.t, "keys") {
			key := keyAt(i)
			if step[key], h.model[key] = fileRow(key, h.steps), fileRow(key, h.steps); (i+h.steps)%4 == 0 {
				step[key] = Row{Key: key, Deleted: true}
				delete(h.model, key)
			}
		}
		h.record = h.apply(h.t, h.record, h.shape, step)
		maps.Copy(changes, step)
	}
	return changes
}

func (h *history) loseNodes() {
	ids := slices.SortedFunc(maps.Keys(h.files), func(a, b slot.ContentID) int { return slices.Compare(a[:], b[:]) })
	for _, id := range ids {
		if rapid.IntRange(0, 7).Draw(h.t, "lost") == 7 {
			h.away[id] = h.files[id]
			delete(h.files, id)
		}
	}
}

// check demands that a walk and a look-up agree on each key, and that they give what the model has, or else a gap.
func (h *history) check(model map[Key]Row) (unknown map[Key]bool) {
	rows, gaps := survey(h.t, h.record, h.source)
	unknown = map[Key]bool{}
	for i := range keyCount {
		key := keyAt(i)
		row, _, err := h.record.Find(h.source, key)
		if unknown[key] = isGap(err); !row.equal(rows[key]) || !unknown[key] && !row.equal(model[key]) ||
			unknown[key] && !slices.ContainsFunc(gaps, func(g *Gap) bool { return g.Has(key) }) {
			h.t.Fatalf("key %s: a look-up gives %v, %v, a walk %v, and it should have %v", key, row, err, rows[key], model[key])
		}
	}
	return unknown
}

func TestWritesGoOnBesideAndIntoGapsWhoseKeysReturnWithTheirNodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHistory(t)
		h.write()
		h.loseNodes()
		changes := h.write()
		unknown := h.check(h.model)
		for key, row := range changes {
			if unknown[key] && !row.Deleted {
				t.Fatalf("%s was written after the loss, and is unknown", key)
			}
		}
		maps.Copy(h.files, h.away)
		if rows, gaps := survey(t, h.record, h.source); len(gaps) > 0 || !maps.EqualFunc(rows, h.model, Row.equal) {
			t.Fatalf("with all nodes back it has %v and %v", rows, gaps)
		}
	})
}

func TestAMendChangesOnlyUnknownKeysAndGuessesNone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHistory(t)
		h.write()
		earlier, earlierModel := h.record, maps.Clone(h.model)
		h.write()
		h.loseNodes()
		unknown, want := h.check(h.model), maps.Clone(h.model)
		_, gaps := survey(t, h.record, h.source)
		var patches []Patch
		for _, gap := range gaps {
			patch, ok, err := Patch{Gap: gap}, true, error(nil)
			action := rapid.SampledFrom([]string{"fill", "delete", "leave"}).Draw(t, "action")
			if action == "fill" {
				patch, ok, err = PatchFrom(earlier, h.source, gap, gap.Range)
			}
			if err != nil {
				t.Fatal(err)
			} else if !ok || action == "leave" {
				continue
			}
			patches = append(patches, patch)
			for key := range unknown {
				if unknown[key] && gap.Has(key) {
					if delete(want, key); action == "fill" && earlierModel[key].Key != "" {
						want[key] = earlierModel[key]
					}
					unknown[key] = slices.ContainsFunc(patch.Gaps, func(g *Gap) bool { return g.Has(key) })
				}
			}
		}
		mended, nodes, err := h.record.Mend(h.source, h.shape, patches)
		if err != nil {
			t.Fatal(err)
		}
		for _, b := range nodes {
			if h.away[merkle.Sum(b)] != nil {
				return // The mend has stored a lost node again, which closes gaps that the model does not know of.
			}
			h.add(b)
		}
		h.record = h.apply(t, mended, h.shape, nil)
		for key, isUnknown := range h.check(want) {
			if isUnknown && want[key].Key != "" && !unknown[key] { // A gap may widen over absent keys.
				t.Fatalf("%s has become unknown", key)
			}
		}
		maps.Copy(h.files, h.away)
		h.check(want)
	})
}

func TestOnlySoManyRowsWaitAboveAGap(t *testing.T) {
	for _, lost := range []string{"the top node", "a leaf"} {
		m, r, keyOf := grow(t, DefaultShape, 4000, 4000, false)
		top, _ := m.source(r.Tree)
		delete(m.files, map[string]slot.ContentID{"the top node": r.Tree, "a leaf": top.Children[0].Node}[lost])
		for batch := 0; ; batch++ {
			var rows []Row
			for i := range 1000 {
				rows = append(rows, fileRow(keyOf(0)+Key(fmt.Sprintf("/%d/%04d", batch, i)), i))
			}
			next, nodes, err := r.With(rows).Settle(m.source, DefaultShape)
			if isGap(err) && batch > 4 {
				break
			} else if err != nil || len(EncodeVersion(next, nil)) > MaxSize || slices.ContainsFunc(nodes, func(b []byte) bool { return len(b) > MaxSize }) {
				t.Fatalf("with %s lost, batch %d is too large, or gives %v", lost, batch, err)
			}
			for _, b := range nodes {
				m.add(b)
			}
			r = next
		}
	}
}
