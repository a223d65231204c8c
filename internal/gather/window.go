package gather

import "time"

// Under the lane code a rebuild asks for whole tiles, several ahead, so that its helpers' disks are all at work. A slow link
// cannot use that, and gets shorter batches and fewer. See journal/whole-tiles.md.

const (
	// RebuildMemory is what each rebuild has for its batches: three of the shortest, or one of the longest. It borrows any more.
	RebuildMemory = 8 << 20
	// MaxBorrowed is the most that a [Lender] need grant, to all rebuilds together. Two of them then hold seven tiles.
	MaxBorrowed = 22 << 20

	// A batch has up to minLaneBatch bytes of shares on a slow link, and maxLaneBatch on a quick one. Under the
	// default code that is half a tile, and a whole one.
	minLaneBatch, maxLaneBatch = RebuildMemory / 3, 2 * RebuildMemory / 3
	// stripeMemory is what a stripe takes beside its block: its row, and the claims.
	stripeMemory = 1536
	maxLookahead = 4

	// windowTime is how much of the link's time the rebuilds may ask for ahead. A busy disk takes a few seconds
	// to answer. While answers take less than this, the measured rate and the windows raise each other.
	windowTime = 8 * time.Second
)

// A Lender has memory that rebuilds may use while its owner does not. It is safe for concurrent use.
type Lender interface {
	// Borrow returns how many bytes it grants, up to want. It does not wait.
	Borrow(want int64) int64
	// Repay gives back any part of what has been granted.
	Repay(bytes int64)
}

// window bounds the batches of one rebuild: those under way, and the one being written out. Only the rebuild's own goroutine uses it.
// It never waits for memory, so no rebuild can hold up another.
type window struct {
	*Gatherer
	held     int64 // by its batches; at most RebuildMemory + borrowed, unless there is only one
	borrowed int64
}

func (g *Gatherer) openWindow() *window {
	g.windows.Add(1)
	return &window{Gatherer: g}
}

func (w *window) close() {
	w.held = 0
	w.resize(0)
	w.windows.Add(-1)
}

// share returns the bytes that the rebuild should have under way, if it can borrow them.
func (w *window) share() int64 {
	byLink := int64(w.inflow.rate() * windowTime.Seconds())
	return min(byLink/w.windows.Load(), RebuildMemory+MaxBorrowed/w.windows.Load())
}

// resize tries to have room for some bytes, and returns the room that it has. It first repays what no batch
// holds, so a lender that wants its memory back gets it as batches end.
func (w *window) resize(want int64) int64 {
	if lender := w.options.Lender; lender != nil {
		if unused := w.borrowed - max(w.held-RebuildMemory, 0); unused > 0 {
			lender.Repay(unused)
			w.borrowed -= unused
		}
		if lacking := want - RebuildMemory - w.borrowed; lacking > 0 {
			w.borrowed += lender.Borrow(lacking)
		}
	}
	return RebuildMemory + w.borrowed
}

// batchSize returns the most bytes for the next batch. It leaves room for a second.
func (w *window) batchSize() int64 {
	want := min(w.share(), lookahead*maxLaneBatch)
	return max(min(w.resize(want), want)/lookahead, minLaneBatch)
}

// admit reports whether a batch may start beside some that are under way. If so it counts until it is released.
func (w *window) admit(bytes int64, underWay int) bool {
	wanted := underWay < lookahead || underWay < maxLookahead && w.held < w.share()
	if fits := wanted && w.resize(w.held+bytes) >= w.held+bytes; !fits && w.held > 0 {
		w.resize(0)
		return false
	}
	w.held += bytes
	return true
}

func (w *window) release(bytes int64) {
	w.held -= bytes
	w.resize(0)
}
