package gather

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// simulateFast runs a test with a reader that has found its link to be very fast. File 0 is what it found that with.
func simulateFast(t *testing.T, sizes []int, test func(*testing.T, *swarm)) {
	simulateUnder(t, laneShapes, append([]int{2 * mib}, sizes...), func(t *testing.T, s *swarm) {
		s.delay, s.down.rate = 100*time.Microsecond, 40_000*mbit
		for _, h := range s.hosts {
			h.up.rate = 4_000 * mbit
		}
		for s.inflow.rate() < 10*fastRate {
			s.fetch(0)
		}
		s.recount()
		s.forgetHosts()
		test(t, s)
	})
}

func TestAFastReaderTakesOnlyDataLanes(t *testing.T) {
	const stripe = erasure.StripeSize
	simulateFast(t, []int{1, 64 * kib, stripe + 1, 9*mib + 17}, func(t *testing.T, s *swarm) {
		for file := range s.files {
			s.fetch(file)
		}
		s.recount()
		_, err := s.tryFetch(4, 777, 4*mib+5)
		must(t, err)
		if slices.ContainsFunc(s.requests, func(r api.ReadRequest) bool { return r.Form == api.Blocks && !r.Data }) {
			t.Errorf("asked for whole blocks: %+v", s.requests)
		}
		if sent := s.sent(s.hosts...); sent > 17*stripe*101/100 {
			t.Errorf("hosts sent %d bytes for 17 stripes", sent)
		}
	})
}

func TestAFastReaderGetsPastABadHostAndReportsIt(t *testing.T) {
	t.Parallel()
	findings := map[string]api.Finding{"withholding": api.Withheld, "emptied": api.Withheld, "hanging": api.Withheld, "sly": api.Wrong, "lying": api.Wrong}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			simulateFast(t, []int{64 * kib}, func(t *testing.T, s *swarm) {
				fault(s.hosts[5])
				for range 3 {
					if took := s.fetch(1) + s.fetch(0); took > time.Second {
						t.Errorf("took %v", took)
					}
				}
				if want, ok := findings[name]; ok && !slices.Equal(s.accused(want), []int{5}) {
					t.Errorf("complaints: %+v", s.complaints)
				}
			})
		})
	}
}

func TestOnlyTheFirstKHostsHaveDataLanes(t *testing.T) {
	simulateUnder(t, slices.Concat(flatShapes[:1], laneShapes), []int{9 * mib}, func(t *testing.T, s *swarm) {
		r, err := s.newRun([16]byte{}, s.code, s.sources)
		must(t, err)
		all := slices.Collect(newFile(s.places[0]).stripes(0, 36))
		for _, stripes := range [][]stripe{all, all[3:], slices.Concat(all[:2], all[4:5], all[7:10])} { // in windows of 32 and 4; 32 and 1; 2, 1 and 3
			for _, h := range s.hosts[s.code.K-1 : s.code.K+1] {
				q := dataLanes(s.code)
				q.need, q.admits = 1, func(source api.Source) bool { return source == h.Source }
				for _, w := range r.race(t.Context(), q, stripes) {
					at, has := int(w.number+1)*erasure.StripeSize, s.code.Kind == erasure.Lanes && h.Index < s.code.K
					piece := w.pieces[h.Index] // The last host's lanes end a stripe, and then have its padding.
					padding := s.code.Padded(erasure.StripeSize) - erasure.StripeSize
					if has != (piece != nil) || has && !slices.Equal(piece[:len(piece)-padding], s.files[0][at+padding-len(piece):at]) {
						t.Fatalf("host %d sent %d wrong bytes for stripe %d", h.Index, len(piece), w.number)
					}
				}
			}
		}
	})
}
