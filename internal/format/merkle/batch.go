package merkle

import (
	"slices"
	"sync"
)

// Batch computes the roots that many joint proofs lead to. Each hash of one proof waits for the one
// before, but those of different proofs can share a vector. So it hashes all cells, and then each level of all trees.
type Batch struct {
	cells []job
	pairs [][]job // by their depth under the root
	pages []*pairPage
	used  int // pairs, of those pages
}

// pairPage has room for pairs of nodes. Jobs point into it, so it never moves.
type pairPage [256][2 * HashSize]byte

var batches = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns an empty batch, which ends with [Batch.Finish].
func NewBatch() *Batch { return batches.Get().(*Batch) }

// Add takes the joint proof that proof begins with, and returns what follows it. It reports false if proof is
// too short. There must be some cells, rising and within size bytes. [Batch.Finish] reads the proof, and sets root.
func (b *Batch) Add(root *[HashSize]byte, size int64, cells []int64, proof []byte) (rest []byte, ok bool) {
	w := jointWalk{Batch: b, size: size, rest: proof}
	if !w.plan(root, 0, 0, Cells(size), cells) {
		return nil, false
	}
	return w.rest, true
}

// Finish sets the root of each proof that was added. The batch must not be used again.
func (b *Batch) Finish() {
	run := func(jobs *[]job, roots bool) {
		hashMany(*jobs, roots)
		clear(*jobs) // or the pool would keep the proofs alive
		*jobs = (*jobs)[:0]
	}
	run(&b.cells, false)
	for depth := range slices.Backward(b.pairs) {
		run(&b.pairs[depth], depth == 0)
	}
	b.used = 0
	batches.Put(b)
}

// pairUnder returns room for the two children of a node at some depth, and has the node computed from them.
func (b *Batch) pairUnder(node *[HashSize]byte, depth int) (left, right *[HashSize]byte) {
	page, place := b.used/len(pairPage{}), b.used%len(pairPage{})
	if page == len(b.pages) {
		b.pages = append(b.pages, new(pairPage))
	}
	if depth == len(b.pairs) {
		b.pairs = append(b.pairs, nil)
	}
	pair := b.pages[page][place][:]
	b.used++
	b.pairs[depth] = append(b.pairs[depth], job{in: pair, out: node})
	return (*[HashSize]byte)(pair), (*[HashSize]byte)(pair[HashSize:])
}

// jointWalk turns a joint proof into jobs, and uses it up from the left.
type jointWalk struct {
	*Batch
	size int64
	rest []byte
}

// plan has node become the one above the cells in [from, to), of which the proof has the given ones.
func (w *jointWalk) plan(node *[HashSize]byte, depth int, from, to int64, cells []int64) (ok bool) {
	if len(cells) == 0 {
		if ok = len(w.rest) >= HashSize; ok {
			*node = [HashSize]byte(take(&w.rest, HashSize))
		}
		return ok
	} else if to-from == 1 {
		return w.planCell(node, depth, from)
	}
	middle, split := from+int64(leftShare(int(to-from))), 0
	for split < len(cells) && cells[split] < middle {
		split++
	}
	left, right := w.pairUnder(node, depth)
	return w.plan(left, depth+1, from, middle, cells[:split]) && w.plan(right, depth+1, middle, to, cells[split:])
}

func (w *jointWalk) planCell(node *[HashSize]byte, depth int, cell int64) (ok bool) {
	length := cellRange(w.size, cell).Len()
	if int64(len(w.rest)) < length {
		return false
	}
	if data := take(&w.rest, length); length == CellSize && depth > 0 {
		w.cells = append(w.cells, job{data, cell, node})
	} else { // A short cell, or a lone one, is hashed unlike the others.
		*node = finish(overData(data, cell*CellSize), depth == 0)
	}
	return true
}
