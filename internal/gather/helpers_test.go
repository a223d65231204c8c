package gather

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// standIns returns the most hosts that were asked, for any one stripe, for a share that is not one of their lanes.
func (s *swarm) standIns() (most int) {
	asked := map[[2]int64]int{}
	for _, req := range s.requests {
		if _, hasLane := s.code.Lane(req.Shelf.Index, req.Target); req.Form != api.Shares || hasLane {
			continue
		}
		for _, span := range req.Spans {
			for n := span.From; n < span.To; n++ {
				asked[[2]int64{span.Offset, n}]++
				most = max(most, asked[[2]int64{span.Offset, n}])
			}
		}
	}
	return most
}

func TestAnIdleHostStandsInOnlyForAHelperThatIsFarBusierThanTheRest(t *testing.T) {
	simulateUnder(t, laneShapes, []int{4 * mib}, func(t *testing.T, s *swarm) {
		for _, h := range s.hosts[s.code.N-s.code.D:] {
			h.load = 20
		}
		if s.wantGaps(s.rebuild(0), nil, nil); s.standIns() != 0 {
			t.Errorf("%d hosts stood in for helpers that were equally busy", s.standIns())
		}
		s.forget()
		s.hosts[12].load = 120
		if s.wantGaps(s.rebuild(0), nil, nil); s.standIns() != 1 {
			t.Errorf("%d hosts stood in for one crowded helper", s.standIns())
		}
	})
}

func TestNoHostStandsInForHelpersThatWaitForFullDisks(t *testing.T) {
	simulateUnder(t, laneShapes, []int{33 * mib}, func(t *testing.T, s *swarm) {
		for i, h := range s.hosts {
			h.up.rate, h.diskWait = 100*mbit, time.Duration(2+i%4)*time.Second
			if _, hasLane := s.code.Lane(i, 0); !hasLane {
				h.diskWait = standInSeeks * 4 * time.Second
			}
		}
		s.hosts[13].diskWait = 9 * time.Second
		s.hosts[12].Silent = true
		if s.wantGaps(s.rebuild(0), nil, nil); s.standIns() != 1 {
			t.Errorf("%d hosts stood in, though only one helper is gone", s.standIns())
		}
	})
}

func TestHelpersThatAnswerAndThenWithholdAreSoonLeftOut(t *testing.T) {
	simulateUnder(t, laneShapes, slices.Repeat([]int{9 * mib}, 8), func(t *testing.T, s *swarm) {
		for _, h := range s.hosts {
			h.up.rate, h.diskWait = 100*mbit, time.Second
		}
		usual := s.rebuild(0).took
		for _, bad := range []int{1, s.code.N - s.code.D - 1, s.code.N - s.code.K - 1} {
			s.forget()
			for _, h := range s.hosts[s.code.N-bad:] {
				h.diskWait = time.Hour
			}
			r := s.rebuild(0)
			if s.wantGaps(r, nil, nil); r.took > time.Duration(2+bad)*usual {
				t.Errorf("%d helpers that withhold made a rebuild of %v take %v", bad, usual, r.took)
			}
		}
	})
}

func TestHeadsAreSoonFoundThoughTheFirstHostsAllWithhold(t *testing.T) {
	simulateUnder(t, laneShapes, []int{64 * kib, 64 * kib}, func(t *testing.T, s *swarm) {
		for i, h := range s.hosts {
			if h.Doubtful = i <= s.code.K; !h.Doubtful { // The honest ones are asked last.
				h.diskWait = time.Hour
			}
		}
		r, err := s.newRun(group.ID{}, s.code, s.job(new(memShelf)).Sources)
		must(t, err)
		began := time.Now()
		if head := r.files(t.Context(), s.places)[0].head(); head == nil || time.Since(began) > silenceTimeout {
			t.Errorf("after %v, a head was found: %v", time.Since(began), head != nil)
		}
	})
}

func TestSharesAreAskedForInAlignedRuns(t *testing.T) {
	simulateUnder(t, laneShapes, []int{64 * kib, 13 * mib, 17 * mib, 1}, func(t *testing.T, s *swarm) {
		s.wantGaps(s.rebuild(0), nil, nil)
		var runs [][2]int64
		for _, req := range s.requests {
			for _, span := range req.Spans {
				if req.Form == api.Shares && req.Shelf.Index == 12 {
					runs = append(runs, [2]int64{span.From, span.To})
				}
			}
		}
		slices.SortFunc(runs, func(a, b [2]int64) int { return int(a[1] - b[1]) })
		if want := [][2]int64{{0, 1}, {0, 1}, {0, 52}, {0, 64}, {64, 68}}; !slices.Equal(runs, want) {
			t.Errorf("a helper was asked for the stripes %v, want %v", runs, want)
		}
	})
}
