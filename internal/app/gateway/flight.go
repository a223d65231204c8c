package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// lead is how many pages a flight fills beyond the furthest that was asked for.
const lead = 2

var errNeedless = errors.New("the rest is in the cache, or nobody wants it")

// flight is one read from the swarm, which fills the cache page by page. It goes
// at the pace of its fastest reader, so a slow one holds up nobody, and it ends
// when the last has left. There are thus never more flights than downloads.
type flight struct {
	cache  *cache
	size   int64 // of the file
	end    int64 // the page after its last
	ctx    context.Context
	cancel context.CancelFunc
	nudge  chan struct{}

	// Guarded by the cache.
	next    *page // the one that it has promised
	wanted  int64 // the furthest page that was asked for
	readers int
}

// launch starts a flight, and returns its first page. The caller holds the lock.
func (f *cachedFile) launch(number, to int64) *page {
	fl := &flight{cache: f.cache, size: f.size, end: (to-1)/pageSize + 1, wanted: number, nudge: make(chan struct{}, 1)}
	fl.ctx, fl.cancel = context.WithCancel(context.Background())
	fl.next = f.promise(pageID{f.cid, number}, fl)
	go fl.run(f.sized.found, f.cid, number)
	f.sized.found = nil
	return fl.next
}

// board moves a reader to another flight, or none. The caller holds the lock.
func (f *cachedFile) board(next *flight) {
	if next != nil {
		next.readers++
	}
	if old := f.aboard; old != nil {
		if old.readers--; old.readers == 0 {
			old.land(errNeedless)
		}
	}
	f.aboard = next
}

// want lets the flight go as far as a page. The caller holds the lock.
func (fl *flight) want(number int64) {
	fl.wanted = max(fl.wanted, number)
	select {
	case fl.nudge <- struct{}{}:
	default:
	}
}

// land ends the flight, and breaks its promise. The caller holds the lock.
func (fl *flight) land(err error) {
	fl.cancel()
	if fl.next != nil {
		fl.cache.settle(fl.next, err)
		fl.next = nil
	}
}

func (fl *flight) run(file File, cid client.ContentID, first int64) {
	err := guard.Do(func() (err error) {
		if file == nil {
			if file, err = fl.cache.Swarm.Find(fl.ctx, cid); err != nil {
				return err
			}
		}
		w := &filler{flight: fl, number: first}
		return file.CopyRange(fl.ctx, w, first*pageSize, min(fl.end*pageSize, fl.size))
	})
	fl.cache.mu.Lock()
	defer fl.cache.mu.Unlock()
	fl.land(cmp.Or(err, io.ErrUnexpectedEOF))
}

// filler cuts what a flight reads into pages.
type filler struct {
	*flight
	number int64
	data   []byte // the start of that page
}

func (w *filler) Write(p []byte) (n int, _ error) {
	for n < len(p) {
		if w.data == nil {
			if w.awaitDemand(w.number) != nil {
				return n, errNeedless
			}
			w.data = newPageData(min(pageSize, w.size-w.number*pageSize))
		}
		more := min(len(p)-n, cap(w.data)-len(w.data))
		w.data, n = append(w.data, p[n:n+more]...), n+more
		if len(w.data) == cap(w.data) {
			w.deliver(w.data)
			w.data, w.number = nil, w.number+1
		}
	}
	return n, nil
}

// awaitDemand returns when a page is worth filling, or with an error if it never will be.
func (fl *flight) awaitDemand(number int64) error {
	for fl.ctx.Err() == nil {
		fl.cache.mu.Lock()
		due := number <= fl.wanted+lead
		fl.cache.mu.Unlock()
		if due {
			return nil
		}
		select {
		case <-fl.nudge:
		case <-fl.ctx.Done():
		}
	}
	return fl.ctx.Err()
}

// deliver fills the promised page, and promises the next unless that is taken care of.
func (fl *flight) deliver(data []byte) {
	c := fl.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	p := fl.next
	if p == nil {
		return
	}
	p.data, fl.next = data, nil
	c.settle(p, nil)
	if next := (pageID{p.id.cid, p.id.number + 1}); next.number < fl.end && c.pages[next] == nil {
		fl.next = c.promise(next, fl)
	} else {
		fl.cancel()
	}
}
