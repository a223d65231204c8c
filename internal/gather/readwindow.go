package gather

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"
)

// A fetch always has [lookahead] batches under way, whatever other fetches do. Across a link that holds more than that, fetches
// borrow further batches from one budget, the oldest fetch first. See journal/windows-that-follow-the-link.md.

const (
	// windowTrips is how many round trips of the link's bytes all fetches together keep under way. A batch on new connections
	// takes about six, and one that loses its last packet five, so with fewer the measured rate and the window hold each other down.
	windowTrips = 16
	// maxBorrowedBatches is the most for one fetch. Under the default code each of its hosts then owes 1.8 MiB,
	// which is over two round trips of 60 ms at 100 Mbit/s.
	maxBorrowedBatches = 20
	// readBudget is the most batches that all fetches together borrow. Each costs about 4 MiB with its garbage and its connections,
	// and a command must stay under 291 MiB. A gatherer that has an [Options.MaxReadAhead] serves many callers, and lends only maxBorrowedBatches.
	readBudget = 48

	// nearby is the round trip under which hosts count as being on our own network.
	nearby = 5 * time.Millisecond
)

// processorBound reports whether the hosts are so near and quick that our processor is the limit. Fetches then
// spare it arithmetic. Otherwise they spare bytes, and spread over all n hosts.
func (f *inflow) processorBound() bool { return f.rate() > fastRate && f.distance() < nearby }

// readWindows lends batches to the fetches of one gatherer. It never makes one wait.
type readWindows struct {
	mu   sync.Mutex
	open []*readWindow // oldest first
	lent int
}

// readWindow is one fetch's part of the budget. Its fields are under the lock of [readWindows].
type readWindow struct {
	borrowed int
	wanted   int // it would borrow so many in all, so younger fetches leave them
}

func (ws *readWindows) add() *readWindow {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := new(readWindow)
	ws.open = append(ws.open, w)
	return w
}

func (ws *readWindows) remove(w *readWindow) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.lent -= w.borrowed
	ws.open = slices.DeleteFunc(ws.open, func(other *readWindow) bool { return other == w })
}

// borrow reports whether a window may hold some batches beyond its own, out of a limit for all windows. If not, it holds one fewer.
func (ws *readWindows) borrow(w *readWindow, batches, wanted, limit int) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	limit -= len(ws.open) - 1 // The other fetches have batches of their own on the link.
	free := limit
	for _, older := range ws.open[:slices.Index(ws.open, w)] {
		free -= max(older.wanted, older.borrowed)
	}
	others := ws.lent - w.borrowed
	ok := batches <= min(wanted, free, limit-others)
	if !ok {
		batches--
	}
	w.borrowed, w.wanted = max(batches, 0), wanted
	ws.lent = others + w.borrowed
	return ok
}

// lendable returns how many batches the link holds beyond those of one fetch. Where hosts' links are full, or
// the user has set a rate, more requests would only queue.
func (g *Gatherer) lendable() int {
	if g.options.Rate > 0 || g.HostsAreFull() || g.inflow.distance() < nearby {
		return 0
	}
	budget := readBudget
	if g.options.MaxReadAhead > 0 {
		budget = maxBorrowedBatches
	}
	return min(int(g.inflow.rate()*g.readAheadTime().Seconds()/batchBytes), budget)
}

// readInWindow is [readAhead] for a fetch's stripes in [from, to).
func (f *fetch) readInWindow(ctx context.Context, from, to int64) iter.Seq[fetched] {
	return func(yield func(fetched) bool) {
		w, own := f.readWindows.add(), upTo[[]stripe](f.width)
		defer f.readWindows.remove(w)
		var pace fetchPace
		read := func(ctx context.Context, batch []stripe) fetched {
			defer pace.note(time.Now(), f.readAheadTime())
			return f.readBatch(ctx, batch)
		}
		admit := func(next []stripe, underWay int) bool {
			if own(next, underWay) {
				f.readWindows.borrow(w, 0, 0, 0)
				return true
			} else if f.narrow {
				return false
			}
			batches := underWay + 1 - lookahead
			toTheEnd := batches + int(to-next[0].number-1)/len(next)
			return f.readWindows.borrow(w, batches, min(toTheEnd, pace.justifies(f.readAheadTime())), f.lendable()) && batches > 0
		}
		readAhead(ctx, f.batches(blocks(f.code), f.file.stripes(from, to)), admit, read)(yield)
	}
}

func (g *Gatherer) readAheadTime() time.Duration {
	return windowTrips * max(g.inflow.distance(), nearby)
}

// fetchPace counts the batches that one fetch has lately read. One that waits for a slow host would only lengthen that
// host's queue by borrowing, and one that waits for its writer would keep the batches from others.
type fetchPace struct {
	mu      sync.Mutex
	batches decaying
}

// note counts a batch, unless it was slow: those that share one slow host all end together.
func (p *fetchPace) note(began time.Time, halfLife time.Duration) {
	if time.Since(began) > halfLife {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.batches = decaying{p.batches.read(time.Now(), halfLife) + 1, time.Now()}
}

// justifies returns how many batches the fetch may borrow. From its own two, that reaches the most in two steps.
func (p *fetchPace) justifies(halfLife time.Duration) int {
	const growth = 4
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(int(growth*max(p.batches.read(time.Now(), halfLife)-1, 0)), maxBorrowedBatches)
}
