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

func TestAShortQueueDoesNotMakeUpForASlowLink(t *testing.T) {
	simulateUnder(t, laneShapes, []int{4 * mib}, func(t *testing.T, s *swarm) {
		for _, h := range s.hosts {
			h.load, h.saidUp = 40, 100*mbit
		}
		const standIn, helper = 3, 12
		for _, i := range []int{standIn, helper} {
			s.hosts[i].load, s.hosts[i].saidUp = 0, 20*mbit
		}
		s.wantGaps(s.rebuild(0), nil, nil)
		if s.runsAsked(standIn) != nil || s.runsAsked(helper) != nil {
			t.Errorf("the slow hosts were asked for %v and %v stripes", s.runsAsked(standIn), s.runsAsked(helper))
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

func TestNoHostStandsInForHelpersThatKeepRequestsQueuedForAWhile(t *testing.T) {
	simulateUnder(t, laneShapes, []int{33 * mib}, func(t *testing.T, s *swarm) {
		for i, h := range s.hosts {
			h.diskWait, h.turnWait = time.Second, time.Duration(i%4/3)*time.Second
		}
		for range 2 { // The second knows its link.
			s.recount()
			if s.wantGaps(s.rebuild(0), nil, nil); s.standIns() != 0 {
				t.Errorf("%d hosts stood in", s.standIns())
			}
		}
	})
}

// queueLies are what a host can say of its queue. The honest ones of these tests say that they have 20 reads.
var queueLies = map[string]func(*host){
	"that it is like the rest": func(*host) {},
	"that it is idle":          func(h *host) { h.load, h.saidUp = 0, 1<<40 },
	"that it is crowded":       func(h *host) { h.load, h.full = 127, true },
	"that the read is queued":  func(h *host) { h.turnWait = h.diskWait },
}

// rebuildAmong returns how long a rebuild takes if the last few hosts misbehave.
func (s *swarm) rebuildAmong(bad int, grace time.Duration, faults ...func(*host)) time.Duration {
	s.forget()
	for i, h := range s.hosts {
		h.load, h.saidUp, h.full, h.turnWait, h.diskWait, h.up.rate = 20, 100*mbit, false, 0, 100*time.Millisecond, 100*mbit
		for _, fault := range faults {
			if i >= s.code.N-bad {
				fault(h)
			}
		}
	}
	job, began := s.job(new(memShelf)), time.Now()
	job.Shelf, job.Grace = checkingShelf{}, grace
	if gaps, err := s.Rebuild(s.t.Context(), job); err != nil || gaps.Holes != nil {
		s.t.Fatalf("%+v, %v", gaps, err)
	}
	return time.Since(began)
}

func withhold(h *host) { h.diskWait = time.Hour }

func TestAHelperThatWithholdsGainsNoTimeByWhatItSaysOfItsQueue(t *testing.T) {
	simulateUnder(t, laneShapes, []int{9 * mib}, func(t *testing.T, s *swarm) {
		for bad, most := range map[int]time.Duration{1: 5 * time.Second, s.code.N - s.code.K - 1: 15 * time.Second} {
			for name, lie := range queueLies {
				if took := s.rebuildAmong(bad, 0, withhold, lie); took > most {
					t.Errorf("%d helpers that each said %s made a rebuild take %v", bad, name, took)
				}
			}
		}
	})
}

// The shelf is a sixteenth of the target's, and so is the time that it may take, which is half of the default deadline.
func TestAllButKHelpersCannotMakeARebuildLate(t *testing.T) {
	const most = 15 * time.Minute / 16
	simulateUnder(t, laneShapes, []int{32 * mib}, func(t *testing.T, s *swarm) {
		s.places, s.delay, s.down.rate = slices.Repeat(s.places, 3), 60*time.Millisecond, 100*mbit
		for conduct, fault := range map[string]func(*host){
			"withheld":            withhold,
			"answered in 5 s":     func(h *host) { h.diskWait = 5 * time.Second },
			"sent 40 KB a second": func(h *host) { h.up.rate = 40e3 },
		} {
			for name, lie := range queueLies {
				if took := s.rebuildAmong(s.code.N-s.code.K-1, 5*time.Minute, fault, lie); took > most {
					t.Errorf("helpers that %s, and each said %s, made a rebuild take %v", conduct, name, took)
				}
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
