package host

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/harddisk"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// queuedDisk serves requests in order, and seeks unless one follows the last. Unlike with [hardDisk], a prefetch does not wait.
type queuedDisk struct {
	disk.FS

	mu      sync.Mutex
	free    time.Time
	last    *queuedFile
	lastEnd int64
	seeks   int
	longest time.Duration // that its queue has been
}

func (d *queuedDisk) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return &queuedFile{File: f, disk: d, cachedAt: map[int64]time.Time{}}, nil
}

type queuedFile struct {
	disk.File
	disk     *queuedDisk
	cachedAt map[int64]time.Time // by page
}

// request returns when a range will be in the cache.
func (f *queuedFile) request(off, n int64) (ready time.Time) {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	var lacking []int64
	for page := off / slot.Align; page*slot.Align < off+n; page++ {
		if at, ok := f.cachedAt[page]; !ok {
			lacking = append(lacking, page)
		} else if at.After(ready) {
			ready = at
		}
	}
	if len(lacking) == 0 {
		return ready
	}
	seeks := 0
	if d.last != f || d.lastEnd != lacking[0] {
		seeks = 1
	}
	d.free = time.Now().Add(max(time.Until(d.free), 0) + harddisk.Usual.Time(float64(seeks), float64(len(lacking)*slot.Align)))
	d.last, d.lastEnd, d.seeks, d.longest = f, lacking[len(lacking)-1]+1, d.seeks+seeks, max(d.longest, time.Until(d.free))
	for _, page := range lacking {
		f.cachedAt[page] = d.free
	}
	return d.free
}

func (f *queuedFile) Prefetch(off, n int64) { f.request(off, n) }

func (f *queuedFile) ReadAt(p []byte, off int64) (int, error) {
	time.Sleep(time.Until(f.request(off, int64(len(p)))))
	return f.File.ReadAt(p, off)
}

func TestAStandInReadsATileInOneSweepAndNobodyWaitsBehindTwo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const rebuilders = 8
		r := newRig(t, 24*time.Hour)
		s := r.stockUnderLanes(32 << 20)
		d := &queuedDisk{FS: disk.Dir(r.cfg.DataDir)}
		r.restartOn(d)
		time.Sleep(time.Minute)
		permit := identity.Sign(r.keeper, api.SharePermit{Mark: s.Label(2).Mark, Group: s.ID.Group, Holder: r.operator.ID()})
		req := api.ReadRequest{Shelf: s.ID, Form: api.Shares, Target: shelftest.Index + 1, Spans: wholeSpans(s.Slots...), Permit: &permit}
		var seeks []int
		var waits []time.Duration
		for range 2 { // The routine scrub may fall into one try, but not into both.
			d.mu.Lock()
			d.seeks, d.longest = 0, 0
			d.mu.Unlock()
			var reading sync.WaitGroup
			for range rebuilders {
				reading.Go(func() {
					if sent, err := r.drain(rpc.WithClass(context.Background(), rpc.Repair), r.asOperator, req); err != nil || sent < 300_000 {
						t.Errorf("%d bytes, and %v", sent, err)
					}
				})
			}
			reading.Wait()
			d.mu.Lock()
			seeks, waits = append(seeks, d.seeks), append(waits, d.longest)
			d.mu.Unlock()
		}
		if least := slices.Min(seeks); least > 3*rebuilders { // the shelf's head, the slot's front, and the tile
			t.Errorf("%d tiles took %d seeks", rebuilders, least)
		}
		if wait := slices.Min(waits); wait > harddisk.Usual.Time(3, disk.Sweep+2*disk.LongRead) {
			t.Errorf("the disk's queue was %v long", wait)
		}
	})
}

func TestARebuilderIsToldOfTheReadsThatWaitForATurn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 24*time.Hour)
		s := r.stockUnderLanes(32 << 20)
		ctx, cancel := context.WithCancel(rpc.WithClass(context.Background(), rpc.Repair))
		var reading sync.WaitGroup
		defer reading.Wait()
		defer cancel()
		for range readTurns[rpc.Queue{Class: rpc.Repair}] + 1 {
			reading.Go(func() {
				if body, err := api.ReadShelf.Do(ctx, r.asOperator, r.peer, api.ReadRequest{Shelf: s.ID, Form: api.Blocks, Spans: wholeSpans(s.Slots...)}); err == nil {
					<-ctx.Done()
					body.Close()
				}
			})
		}
		time.Sleep(time.Second / 2)
		load, err := api.AskLoad.Do(t.Context(), r.asOperator, r.peer, rpc.None{})
		if served := int(r.host.helps.Load()); err != nil || served == 0 || load.Reads() <= served {
			t.Errorf("it told of %d reads while it served %d: %v", load.Reads(), served, err)
		}
	})
}
