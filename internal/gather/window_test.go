package gather

import (
	"io"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

type lender struct {
	mu   sync.Mutex
	free int64
}

func (l *lender) Borrow(want int64) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	granted := min(want, l.free)
	l.free -= granted
	return granted
}

func (l *lender) Repay(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free += bytes
}

const tile = 128 // stripes

// runsAsked returns the lengths of the runs of shares that one helper has been asked for.
func (s *swarm) runsAsked(index int) (lengths []int64) {
	for _, req := range s.requests {
		for _, span := range req.Spans {
			if req.Form == api.Shares && req.Shelf.Index == index {
				lengths = append(lengths, span.To-span.From)
			}
		}
	}
	return lengths
}

func TestARebuildsBatchesGoByItsLink(t *testing.T) {
	simulateUnder(t, laneShapes, []int{32 * mib}, func(t *testing.T, s *swarm) {
		s.places = slices.Repeat(s.places, 8)
		rebuild := func() (took time.Duration) {
			job := s.job(&memShelf{})
			job.Shelf = checkingShelf{}
			for range 2 { // The first measures the link.
				s.recount()
				began := time.Now()
				if gaps, err := s.Rebuild(t.Context(), job); err != nil || gaps.Holes != nil {
					t.Fatalf("%+v, %v", gaps, err)
				}
				took = time.Since(began)
			}
			return took
		}
		const diskWait = 2 * time.Second
		for _, h := range s.hosts {
			h.diskWait = diskWait
		}
		if took := rebuild(); took > 3*diskWait || !slices.Equal(s.runsAsked(12), slices.Repeat([]int64{tile}, 8)) {
			t.Errorf("on a quick link, 8 tiles took %v, in runs of %v stripes", took, s.runsAsked(12))
		}
		s.down.rate = 4 * mbit
		if rebuild(); !slices.Equal(s.runsAsked(12), slices.Repeat([]int64{tile / 2}, 16)) {
			t.Errorf("on a slow link, they came in runs of %v stripes", s.runsAsked(12))
		}
	})
}

// stuckShelf takes no block until it is released.
type stuckShelf struct {
	checkingShelf
	released chan struct{}
}

func (s stuckShelf) Restore(p group.Place, head slot.Head, write func(io.Writer) error) error {
	<-s.released
	return s.checkingShelf.Restore(p, head, write)
}

// It is not parallel, as it reads the heap.
func TestRebuildsHoldNoMoreThanTheyHaveAndBorrow(t *testing.T) {
	for _, c := range []struct {
		name string
		lent int64
		dead int
	}{
		{"with nothing lent", 0, 0},
		{"with all that may be", MaxBorrowed, 0},
		{"from patch shares", MaxBorrowed, 10},
		{"from whole blocks", MaxBorrowed, 15},
	} {
		simulateAlone(t, laneShapes[0], []int{32 * mib}, func(t *testing.T, s *swarm) {
			const rebuilds = 3
			s.rebuild(0)
			s.places = slices.Repeat(s.places, 6)
			for _, h := range s.hosts[s.code.N-c.dead:] {
				h.dead = true
			}
			lent := &lender{free: c.lent}
			s.options.Lender = lent
			before, shelf := settledHeap(), stuckShelf{released: make(chan struct{})}
			var running sync.WaitGroup
			for range rebuilds {
				running.Go(func() {
					job := s.job(&memShelf{})
					job.Shelf = shelf
					if gaps, err := s.Rebuild(t.Context(), job); err != nil || gaps.Holes != nil {
						t.Errorf("%s: %+v, %v", c.name, gaps, err)
					}
				})
			}
			time.Sleep(time.Minute)
			held, most := settledHeap()-before, rebuilds*RebuildMemory+c.lent
			if t.Logf("%s: %.1f MiB", c.name, float64(held)/mib); held > most {
				t.Errorf("%s: they hold %d bytes, want at most %d", c.name, held, most)
			}
			close(shelf.released)
			if running.Wait(); lent.free != c.lent {
				t.Errorf("%s: %d bytes were not repaid", c.name, c.lent-lent.free)
			}
		})
	}
}

func settledHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestWholeBlocksAreReadInShortParts(t *testing.T) {
	simulateUnder(t, laneShapes, []int{32 * mib}, func(t *testing.T, s *swarm) {
		s.rebuild(0)
		for _, h := range s.hosts[s.code.K+1:] {
			h.dead = true
		}
		s.recount()
		s.wantGaps(s.rebuild(0), nil, nil)
		for _, req := range s.requests {
			if stripes := req.Spans[0].To - req.Spans[0].From; req.Form == api.Blocks && int(stripes)*s.code.K*s.code.Block() > maxLaneBatch {
				t.Fatalf("one race asked for the blocks of %d stripes", stripes)
			}
		}
	})
}
