package fetch

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/system/guard"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// aheadInterval is how often a read considers fetching one more part ahead.
const aheadInterval = 100 * time.Millisecond

// aheadChoices is how many of the nearest parts a read draws the next from. If all took the very nearest,
// a crowd would move from group to group together, and leave the other hosts idle.
const aheadChoices = 6

// spoolAhead implements [partsAhead.reserve].
func (r *Fetcher) spoolAhead() (release func()) {
	if r.core.Throttle.Down != nil || !r.core.Gatherer.HostsAreFull() || !r.spareSpools.TryAcquire(1) {
		return nil
	}
	return func() { r.spareSpools.Release(1) }
}

// partsAhead fetches the later parts of one read into temporary files.
type partsAhead struct {
	// fetch writes what the read wants of part i, or the start of that.
	fetch func(ctx context.Context, w io.Writer, i int64)
	// reserve returns nil, or what to call once a temporary file is no longer needed.
	reserve func() (release func())
	// draw returns a random number in [0, n).
	draw func(n int) int

	mu    sync.Mutex
	next  int64 // the first part that the read has not reached
	begun map[int64]*earlyPart
}

// start begins to fetch parts in [from, to). Stop returns once all that has ended.
func (a *partsAhead) start(ctx context.Context, from, to int64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	a.next, a.begun = from, map[int64]*earlyPart{}
	var running guard.Group
	running.Go(func() {
		for pause.For(ctx, aheadInterval) && a.beginNext(ctx, &running, to) {
		}
	})
	return func() {
		cancel()
		running.Wait()
		for _, part := range a.begun {
			part.discard()
		}
	}
}

// beginNext may begin one more part. It reports whether it is worth calling again.
func (a *partsAhead) beginNext(ctx context.Context, running *guard.Group, end int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	var choices []int64
	for i := a.next; i < end && len(choices) < aheadChoices; i++ {
		if a.begun[i] == nil {
			choices = append(choices, i)
		}
	}
	if len(choices) == 0 {
		return false
	}
	release := a.reserve()
	if release == nil {
		return true
	}
	file, err := streams.CreateSpool()
	if err != nil { // The read goes on without.
		release()
		return false
	}
	part := &earlyPart{file: file, release: release, to: file, ended: make(chan struct{})}
	i := choices[a.draw(len(choices))]
	a.begun[i] = part
	running.Go(func() {
		defer close(part.ended)
		a.fetch(ctx, part, i)
	})
	return true
}

// take writes to w all that is fetched ahead of part i, which may be any of it.
func (a *partsAhead) take(w io.Writer, i int64) (written int64) {
	a.mu.Lock()
	part := a.begun[i]
	delete(a.begun, i)
	a.next = i + 1
	a.mu.Unlock()
	if part == nil {
		return 0
	}
	part.redirect(w)
	<-part.ended
	return part.written
}

// earlyPart takes a part's bytes: into a temporary file at first, and for the reader once its turn has come.
type earlyPart struct {
	file    *os.File
	release func()
	ended   chan struct{}

	mu      pause.Mutex
	to      io.Writer
	written int64 // to that
	err     error // the first, after which there would be a gap
	spooled []spooledPiece
}

// spooledPiece is one write to a temporary file. A reader must get only checked bytes, and the disk may give back others.
type spooledPiece struct {
	size int
	sum  [merkle.HashSize]byte
}

var errSpoolDamaged = errors.New("a temporary file has changed")

func (p *earlyPart) Write(b []byte) (n int, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.err == nil {
		n, p.err = p.to.Write(b)
		if p.written += int64(n); p.to == p.file {
			p.spooled = append(p.spooled, spooledPiece{n, merkle.Sum(b[:n])})
		}
	}
	return n, p.err
}

// redirect gives w what the file has, and all that comes later.
func (p *earlyPart) redirect(w io.Writer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.discard()
	n, err := p.copySpooled(w)
	p.to, p.written, p.err = w, n, cmp.Or(p.err, err)
}

func (p *earlyPart) copySpooled(w io.Writer) (written int64, _ error) {
	var buf []byte
	for _, piece := range p.spooled {
		buf = slices.Grow(buf[:0], piece.size)[:piece.size]
		if _, err := p.file.ReadAt(buf, written); err != nil || merkle.Sum(buf) != piece.sum {
			return written, cmp.Or(err, errSpoolDamaged)
		}
		n, err := w.Write(buf)
		if written += int64(n); err != nil {
			return written, err
		}
	}
	return written, nil
}

func (p *earlyPart) discard() {
	streams.CloseSpool(p.file)
	p.release()
}
