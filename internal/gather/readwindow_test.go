package gather

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
)

// overFarLinks runs a test with a file of some size, 60 ms from its hosts.
func overFarLinks(t *testing.T, size int, test func(*testing.T, *swarm)) {
	simulateUnder(t, laneShapes, []int{size}, func(t *testing.T, s *swarm) {
		s.delay = 60 * time.Millisecond
		test(t, s)
		if s.readWindows.lent != 0 || len(s.readWindows.open) != 0 {
			t.Errorf("%d batches are still lent, and %d windows open", s.readWindows.lent, len(s.readWindows.open))
		}
	})
}

// fetchWatching fetches the file, and returns its bytes a second and the most batches that were lent meanwhile.
func (s *swarm) fetchWatching(ctx context.Context, eachWrite time.Duration) (rate float64, mostLent int) {
	left, began := s.files[0], time.Now()
	_, err := s.Fetch(ctx, api.Location{Place: s.places[0], Sources: s.sources()}, watcher(func(p []byte) {
		if !bytes.HasPrefix(left, p) {
			s.t.Error("wrong bytes")
		}
		left = left[len(p):]
		s.readWindows.mu.Lock()
		mostLent = max(mostLent, s.readWindows.lent)
		s.readWindows.mu.Unlock()
		time.Sleep(eachWrite)
	}), 0, int64(len(left)))
	if err != nil {
		s.t.Error(err)
	}
	return float64(len(s.files[0])) / time.Since(began).Seconds(), mostLent
}

type watcher func([]byte)

func (w watcher) Write(p []byte) (int, error) { w(p); return len(p), nil }

func TestAFetchFromFarHostsFollowsItsLink(t *testing.T) {
	overFarLinks(t, 64*mib, func(t *testing.T, s *swarm) {
		for _, c := range []struct {
			link, least float64
			mostLent    int
		}{{2 * mbit, 0.23e6, 0}, {100 * mbit, 11e6, 8}, {1000 * mbit, 70e6, maxBorrowedBatches}, {10000 * mbit, 85e6, maxBorrowedBatches}} {
			s.forget()
			s.down.rate = c.link
			rate, lent := s.fetchWatching(t.Context(), 0)
			sent := float64(s.sent(s.hosts...)) / float64(len(s.files[0]))
			if t.Logf("%v Mbit/s: %.2f MB/s, %d batches borrowed, %.2f bytes sent for each", c.link/mbit, rate/1e6, lent, sent); rate < c.least || lent > c.mostLent || sent > 1.1 {
				t.Errorf("want %.2f MB/s with at most %d", c.least/1e6, c.mostLent)
			}
		}
	})
}

func TestAFetchThatWaitsForItsWriterOrForOneSlowHostBorrowsLittle(t *testing.T) {
	overFarLinks(t, 32*mib, func(t *testing.T, s *swarm) {
		s.fetchWatching(t.Context(), 0) // The link is known to be fast.
		if _, lent := s.fetchWatching(t.Context(), time.Second); lent > 2*lookahead {
			t.Errorf("a fetch with a slow writer borrowed %d batches", lent)
		}
		s.hosts = s.hosts[:s.code.K]
		s.hosts[0].up.rate = mbit
		if _, lent := s.fetchWatching(t.Context(), 0); lent > 0 {
			t.Errorf("a fetch from a slow host borrowed %d batches", lent)
		}
	})
}

func TestManyFetchesBorrowWithinOneBudget(t *testing.T) {
	overFarLinks(t, 32*mib, func(t *testing.T, s *swarm) {
		s.down.rate = 10000 * mbit
		s.Gatherer = over(s, s.peers, Options{MaxReadAhead: 8})
		var fetches sync.WaitGroup
		for range 4 {
			fetches.Go(func() {
				if _, lent := s.fetchWatching(t.Context(), 0); lent == 0 || lent > maxBorrowedBatches {
					t.Errorf("%d batches were lent at once", lent)
				}
			})
		}
		fetches.Wait()
	})
}

func TestTheOldestFetchBorrowsFirst(t *testing.T) {
	const limit = 10
	var ws readWindows
	older, younger := ws.add(), ws.add()
	if !ws.borrow(older, 1, limit, limit) || ws.borrow(younger, 1, limit, limit) {
		t.Error("the younger fetch took what the older one wants")
	}
	if !ws.borrow(older, 2, 2, limit) || !ws.borrow(younger, 1, limit, limit) {
		t.Error("the younger fetch did not get what the older one has no use for")
	}
}
