package gather

import (
	"bytes"
	"io"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/rpc/latency"
)

func TestFetchesWithSlowWritersHoldLittleBeyondTheFirstFew(t *testing.T) {
	const fetches, size = 6, 5 * mib
	simulate(t, []int{size}, func(t *testing.T, s *swarm) {
		s.Gatherer = over(s, new(latency.Tracker), Options{MaxReadAhead: 1})
		resume := make(chan struct{})
		var running sync.WaitGroup
		for range fetches {
			r, w := io.Pipe()
			running.Go(func() {
				_, err := s.Fetch(t.Context(), s.location(0), w, 0, size)
				w.CloseWithError(err)
			})
			running.Go(func() {
				<-resume
				if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, s.files[0]) {
					t.Errorf("got %d bytes, and %v", len(got), err)
				}
			})
			s.settle()
		}
		// Two stripes each, and a third for heads, padding and spares.
		if held, most := s.sent(s.hosts...), MaxMemory+fetches*3*erasure.StripeSize; held > most {
			t.Errorf("%d bytes were read for writers that took none, want at most %d", held, most)
		}
		close(resume)
		if running.Wait(); len(s.readAheads) != 0 {
			t.Error("a fetch that has ended still counts")
		}
	})
}
