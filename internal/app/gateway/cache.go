package gateway

import (
	"container/list"
	"context"
	"io"
	"sync"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

const (
	// DefaultCache is the bytes of files that a gateway keeps in memory.
	DefaultCache = 64 << 20

	pageSize = erasure.StripeSize
	// pageOverhead is charged for each page beside its bytes, so tiny ones are bounded too.
	pageOverhead = 512
	// sizePage numbers the page that holds only a file's size.
	sizePage = -1
)

// Cached returns a swarm that keeps up to limit bytes of what was read last, and
// fetches a page once for all who want it. Only bytes that s has checked get in,
// and a content ID never names others, so nothing in it can go stale. Stores
// bypass it: a read must show that the swarm has the file.
func Cached(s Swarm, limit int64) Swarm {
	if limit <= 0 {
		return s
	}
	return &cache{Swarm: s, room: limit, pages: map[pageID]*page{}}
}

type cache struct {
	Swarm

	mu     sync.Mutex
	pages  map[pageID]*page // filled or promised
	recent list.List        // of filled pages, least lately used first
	room   int64
}

type pageID struct {
	cid    client.ContentID
	number int64
}

// page is part of a file, or the promise of it.
type page struct {
	id    pageID
	ready chan struct{} // closed once it is filled, or never will be
	data  []byte
	size  int64 // of the file, in a size page
	err   error

	// Guarded by the cache.
	found  File          // in a size page, until a flight takes it over or its finder has gone
	flight *flight       // that has promised it
	place  *list.Element // once filled, until evicted
	users  int           // readers, and the cache itself while it has a place
}

// promise enters a page that is still to be filled. The caller holds the lock.
func (c *cache) promise(id pageID, f *flight) *page {
	p := &page{id: id, ready: make(chan struct{}), flight: f}
	c.pages[id] = p
	return p
}

// settle ends the wait for a page. The caller holds the lock.
func (c *cache) settle(p *page, err error) {
	defer close(p.ready)
	if p.flight, p.err = nil, err; err != nil {
		delete(c.pages, p.id)
		return
	}
	p.place, p.users = c.recent.PushBack(p), p.users+1
	for c.room -= p.cost(); c.room < 0; {
		old := c.recent.Remove(c.recent.Front()).(*page)
		delete(c.pages, old.id)
		old.place, c.room = nil, c.room+old.cost()
		old.release()
	}
}

func (p *page) cost() int64 { return int64(cap(p.data)) + pageOverhead }

// touch marks a page as lately used. The caller holds the lock.
func (c *cache) touch(p *page) {
	if p.place != nil {
		c.recent.MoveToBack(p.place)
	}
}

// wholePages spares a long download the garbage collector.
var wholePages = sync.Pool{New: func() any { return new([pageSize]byte) }}

func newPageData(size int64) []byte {
	if size == pageSize {
		return wholePages.Get().(*[pageSize]byte)[:0]
	}
	return make([]byte, 0, size)
}

// release ends one use of a page. The caller holds the lock.
func (p *page) release() {
	if p.users--; p.users == 0 && p.flight == nil && len(p.data) == pageSize {
		wholePages.Put((*[pageSize]byte)(p.data))
	}
}

// Find asks the swarm once for all who come meanwhile. A failure is not shared:
// the file may have been stored since the first of them asked.
func (c *cache) Find(ctx context.Context, cid client.ContentID) (File, error) {
	id := pageID{cid, sizePage}
	c.mu.Lock()
	p, known := c.pages[id]
	if !known {
		p = c.promise(id, nil)
	}
	c.touch(p)
	c.mu.Unlock()

	if known {
		select {
		case <-p.ready:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if p.err == nil {
			return &cachedFile{cache: c, cid: cid, size: p.size, sized: p}, nil
		}
	}
	var found File
	err := guard.Do(func() (err error) { // The promise must be settled even after a panic.
		found, err = c.Swarm.Find(ctx, cid)
		return err
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	if known {
		p = new(page) // The one that failed has left the cache.
	} else {
		defer c.settle(p, err)
	}
	if err != nil {
		return nil, err
	}
	// A found file holds what Find has read, which the cache does not count.
	p.size, p.found = found.Size(), found
	context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		p.found = nil
	})
	return &cachedFile{cache: c, cid: cid, size: p.size, sized: p}, nil
}

// cachedFile is one reader's view of a file.
type cachedFile struct {
	*cache
	cid    client.ContentID
	size   int64
	sized  *page   // its size page
	aboard *flight // the one that it last waited for
}

func (f *cachedFile) Size() int64 { return f.size }

func (f *cachedFile) CopyRange(ctx context.Context, w io.Writer, from, to int64) error {
	defer func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.board(nil)
	}()
	for to = min(to, f.size); from < to; {
		p := f.want(from/pageSize, to)
		n, err := p.copy(ctx, w, from%pageSize, to-from)
		f.mu.Lock()
		p.release()
		f.mu.Unlock()
		if from += int64(n); err != nil {
			return err
		}
	}
	return nil
}

// want returns a page, to be released. If nobody has promised it, a new flight
// does, which may go on up to the byte to.
func (f *cachedFile) want(number, to int64) *page {
	f.mu.Lock()
	defer f.mu.Unlock()
	p := f.pages[pageID{f.cid, number}]
	if p == nil {
		p = f.launch(number, to)
	}
	if p.flight != nil {
		f.board(p.flight)
	}
	if f.aboard != nil {
		f.aboard.want(number)
	}
	f.touch(p)
	p.users++
	return p
}

// copy waits for the page, and writes up to length bytes of it, from skip on.
func (p *page) copy(ctx context.Context, w io.Writer, skip, length int64) (int, error) {
	select {
	case <-p.ready:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if p.err != nil {
		return 0, p.err
	}
	return w.Write(p.data[skip:min(int64(len(p.data)), skip+length)])
}
