package gather

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// Readers and keepers search a wrongly encoded stripe in the same way, so they find the same files.

// readAllBlocks adds to some rows the proved block of every index that a source will give.
func (r *run) readAllBlocks(ctx context.Context, rows []*row) {
	stripes := make([]stripe, len(rows))
	for i, w := range rows {
		stripes[i] = w.stripe
	}
	got := make([][]*row, r.code.N)
	var reading guard.Group
	for index := range got {
		if slices.ContainsFunc(rows, func(w *row) bool { return !w.has.has(index) }) {
			q := query{form: api.ProvedBlocks, need: 1, target: noTarget, admits: func(s api.Source) bool { return s.Index == index }}
			reading.Go(func() { got[index] = r.race(ctx, q, stripes) })
		}
	}
	reading.Wait()
	for index := range got {
		for i, w := range got[index] {
			if w.has.has(index) {
				rows[i].put(w.from[index], w.pieces[index])
			}
		}
	}
}

// content returns the stripe that some blocks of a row give, and whether it is the file's.
func (r *run) content(v *slot.Verifier, w *row, blocks [][]byte) (_ slot.Decoded, ok bool) {
	stripe, err := w.file.layout.Decode(nil, w.number, blocks)
	// A wrong slot may spoil only the padding, which the content ID does not cover.
	return stripe, err == nil && v.Check(w.number, stripe.Data()) == nil && stripe.HasZeroPadding()
}

// findContent returns the file's stripe, if some choice of k of a row's blocks gives it.
func (r *run) findContent(v *slot.Verifier, w *row) (_ slot.Decoded, found bool) {
	tried := map[indexes]bool{}
	for choice := range r.choices(w) {
		var chosen indexes
		blocks := make([][]byte, r.code.N)
		for _, index := range choice {
			chosen.add(index)
			blocks[index] = w.pieces[index]
		}
		if tried[chosen] {
			continue
		} else if stripe, ok := r.content(v, w, blocks); ok {
			return stripe, true
		}
		tried[chosen] = true
	}
	return slot.Decoded{}, false
}

// randomChoices is how many choices of k blocks are drawn for a stripe with too many wrong ones to locate.
// The default code has 735,471 in all, which take minutes, and an operator can store thousands of such files.
const randomChoices = 64

// fewChoices is the most choices that are all tried. That covers every code of up to 11 slots, and 4 of 12.
const fewChoices = 512

// allChoices returns every set of k of some indexes, or nil if there are over [fewChoices].
func allChoices(have []int, k int) [][]int {
	all := [][]int{nil}
	for at, index := range have {
		var next [][]int
		for _, choice := range all {
			if len(choice) < k {
				next = append(next, append(slices.Clip(choice), index))
			}
			if len(choice)+len(have)-at > k { // Enough are left to do without it.
				next = append(next, choice)
			}
		}
		if all = next; len(all) > fewChoices {
			return nil
		}
	}
	return all
}

// choices yields sets of k of a row's indexes: each run of k, beginning with the first, then
// those that the code's own decoder finds to agree, and then all the others if they are few, or else random ones.
func (r *run) choices(w *row) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		var have []int
		for index := range r.code.N {
			if w.has.has(index) {
				have = append(have, index)
			}
		}
		k := r.code.K
		if len(have) < k {
			return
		}
		for from := 0; from < len(have); from += k {
			if !yield(have[min(from, len(have)-k):][:k]) {
				return
			}
		}
		for choice := range r.code.Choices(w.pieces) {
			if !yield(choice) {
				return
			}
		}
		if all := allChoices(have, k); all != nil {
			slices.Values(all)(yield)
			return
		}
		rng := rand.New(rand.NewChaCha8(w.file.Entry.Root)) // so that all come to one verdict
		for range randomChoices {
			rng.Shuffle(len(have), func(i, j int) { have[i], have[j] = have[j], have[i] })
			if !yield(have[:k]) {
				return
			}
		}
	}
}
