package judge

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

const deadline = settings.DefaultDeadline

var (
	network = settings.Network{Deadline: deadline}
	grace   = deadline.Grace()
	beat    = deadline.Beat()
	period  = network.ProofPeriod()
)

// story plays a keeper with one host, a second at a time.
type story struct {
	clock *Clock
	host  *Host
}

// scene is how things stand for a while.
type scene struct {
	answers bool        // the host answers pings
	probers ProbeResult // what they say when it does not
	unfit   bool        // the keeper has no quorum
}

var (
	calm   = scene{answers: true}
	silent = scene{probers: Missed}
)

func newStory() *story {
	s := &story{NewClock(deadline, 57*365*24*time.Hour), NewHost(7, network)}
	s.play(time.Minute, calm, nil)
	return s
}

func (s *story) now() Time { return s.clock.Now() }

// play runs a scene for d, or until stop, and returns how long it ran.
func (s *story) play(d time.Duration, sc scene, stop func() bool) time.Duration {
	for elapsed := time.Duration(0); elapsed < d; elapsed += time.Second {
		if s.clock.Tick(s.now().Real+time.Second, !sc.unfit) {
			s.host.Excuse(s.now())
		}
		if pinged := s.host.Ping(s.now()); pinged && sc.answers {
			s.host.Heard(s.now(), s.now())
		} else if pinged {
			s.host.PingFailed(s.now())
		}
		if s.host.Silent(s.now()) && !sc.answers {
			s.host.NoteProbe(s.now(), sc.probers)
		}
		if stop != nil && stop() {
			return elapsed
		}
	}
	return d
}

func (s *story) gone() bool { return s.host.Gone(s.now()) }

func between(t *testing.T, what string, got, least, most time.Duration) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s after %v, want %v to %v", what, got, least, most)
	}
}

func TestSilenceMovesShelvesOnlyAfterTheGrace(t *testing.T) {
	s := newStory()
	between(t, "gone", s.play(time.Hour, silent, s.gone), grace, grace+3*beat)
}

func TestShortSilencesDoNotAddUpForAHostThatAnswersHalfTheTime(t *testing.T) {
	s := newStory()
	for range 100 {
		if s.play(grace-time.Second, silent, s.gone)+s.play(grace+2*beat, calm, s.gone) < 2*grace+2*beat-time.Second {
			t.Fatal("gone, though it was never silent for a grace")
		}
	}
}

func TestAHostThatIsMostlyDownIsGoneUntilItStays(t *testing.T) {
	s := newStory()
	for began := s.now(); !s.gone(); {
		s.play(time.Minute, calm, nil)
		s.play(grace-time.Second, silent, s.gone)
		if took := s.now().Real - began.Real; s.gone() || took > time.Hour {
			between(t, "gone", took, 3*grace, 4*grace)
			break
		}
	}
	s.play(3*beat, calm, nil)
	s.play(grace-time.Second, silent, nil)
	between(t, "good again", s.play(time.Hour, calm, func() bool { return !s.gone() }), grace/4, grace)
}

// Nobody probes a host that is gone.
func TestAHostThatIsGoneCannotWorkOffItsDowntimeInBriefReturns(t *testing.T) {
	s := newStory()
	s.host.ResumeDowntime(deadline.DowntimeLimit(), 0, true)
	for range 20 {
		s.play(grace-time.Minute, scene{}, func() bool { s.host.StillGone(s.now()); return false })
		if s.play(time.Minute, calm, nil); !s.gone() {
			t.Fatalf("it is good again, with a downtime of %v", s.host.Downtime())
		}
	}
}

func TestASlowHostIsNeverDown(t *testing.T) {
	s := newStory()
	for range 100 {
		asked := s.now()
		for s.now().Real-asked.Real < grace-beat {
			s.clock.Tick(s.now().Real+beat, true)
			s.host.Ping(s.now())
			s.host.NoteProbe(s.now(), Missed)
		}
		if s.host.Heard(s.now(), asked); s.host.Downtime() > 0 {
			t.Fatalf("it has been down for %v", s.host.Downtime())
		}
	}
}

func TestAKeeperWithoutProbersJudgesNobody(t *testing.T) {
	s := newStory()
	if s.play(time.Hour, scene{probers: NoProber}, s.gone) < time.Hour {
		t.Fatal("gone on one keeper's word")
	}
}

func TestAHostThatHidesFromItsKeeperGetsTwoGraces(t *testing.T) {
	s := newStory()
	between(t, "gone", s.play(time.Hour, scene{probers: Reached}, s.gone), 2*grace, 2*grace+4*beat)
}

// Until then the fault was the keeper's, and the host may only be restarting.
func TestAHostHasAGraceFromWhenProbersLastReachedIt(t *testing.T) {
	for reached, left := range map[time.Duration]time.Duration{grace / 2: grace, 3 * grace / 2: grace / 2} {
		s := newStory()
		s.play(reached, scene{probers: Reached}, nil)
		between(t, "gone", s.play(time.Hour, silent, s.gone), left-2*beat, left+4*beat)
	}
}

func TestTheKeepersOwnProblemCountsAgainstNobody(t *testing.T) {
	for name, problem := range map[string]func(*story){
		"no quorum": func(s *story) { s.play(time.Hour, scene{probers: Missed, unfit: true}, nil) },
		"paused":    func(s *story) { s.clock.Tick(s.now().Real+time.Hour, true) },
	} {
		s := newStory()
		s.play(grace*9/10, silent, nil)
		problem(s)
		if s.gone() {
			t.Errorf("%s: the host is gone", name)
		}
		between(t, name+": gone", s.play(time.Hour, silent, s.gone), grace, grace+3*beat)
	}
}

func TestAStallIsALossOnlyFromAHostThatIsThere(t *testing.T) {
	s := newStory()
	c := s.host.Open(s.now())
	expired := func() bool { return s.host.Expired(s.now(), c) }
	between(t, "expired", s.play(time.Hour, calm, expired), grace, grace+4*beat)

	c = s.host.Open(s.now())
	s.play(grace*9/10, silent, expired)
	between(t, "expired, having been away,", s.play(time.Hour, calm, expired), grace, grace*5/4)
}

func TestAHostCannotBlinkItsWayOutOfAChallenge(t *testing.T) {
	s := newStory()
	c, opened := s.host.Open(s.now()), s.now()
	for !s.host.Expired(s.now(), c) && s.now().Real-opened.Real < time.Hour {
		s.play(grace/2, silent, nil)
		s.play(time.Minute, calm, func() bool { return !s.host.Silent(s.now()) })
	}
	between(t, "expired", s.now().Real-opened.Real, 2*grace, 3*grace)
}

func shelves(n int) []group.ID {
	ids, source := make([]group.ID, n), rand.NewChaCha8([32]byte{})
	for i := range ids {
		source.Read(ids[i][:])
	}
	return ids
}

// challenge plays for d, ending each challenge as outcome says.
func (s *story) challenge(d time.Duration, held []group.ID, outcome func(group.ID) Outcome) {
	for end := s.now().Real + d; s.now().Real < end; s.play(beat, calm, nil) {
		for _, id := range s.host.Due(s.now(), held) {
			s.host.Close(s.now(), id, outcome(id))
		}
	}
}

func TestEveryShelfIsChallengedOnTakeoverAndThenOnceAPeriod(t *testing.T) {
	s, held, asked := newStory(), shelves(600), map[group.ID][]time.Duration{}
	pass := func(id group.ID) Outcome {
		asked[id] = append(asked[id], s.now().Real)
		return Passed
	}
	s.challenge(grace/2+beat, held, pass)
	if len(asked) != len(held) || !s.host.Settled() {
		t.Fatalf("%d of %d shelves were asked in half a grace", len(asked), len(held))
	}
	clear(asked)
	s.challenge(3*period, held, pass)
	for _, id := range held {
		if len(asked[id]) != 3 {
			t.Fatalf("asked %d times in three periods", len(asked[id]))
		}
		between(t, "asked again", asked[id][1]-asked[id][0], period-beat, period+beat)
	}
}

func TestOneLossHasTheOtherShelvesCheckedEarly(t *testing.T) {
	s, held := newStory(), shelves(100)
	s.challenge(period, held, func(group.ID) Outcome { return Passed })
	s.host.Lost(s.now())
	asked := map[group.ID]bool{}
	s.challenge(grace/2, held, func(id group.ID) Outcome { asked[id] = true; return Passed })
	if len(asked) != len(held) || s.host.Slow(s.now()) {
		t.Fatalf("%d of %d were asked; shunned for one loss: %v", len(asked), len(held), s.host.Slow(s.now()))
	}
}

func TestAHostThatStallsOnEverythingIsAsGoodAsSilent(t *testing.T) {
	s := newStory()
	s.challenge(beat, shelves(600), func(group.ID) Outcome { return Stalled })
	if !s.gone() || !s.host.Slow(s.now()) {
		t.Fatal("it is still in good standing")
	}
}

func TestOnlySeatsCanBlindAKeeper(t *testing.T) {
	var r Reach
	r.Count(40, false, NotAsked)
	for range 100 {
		r.Count(0, true, Reached)
	}
	if r.Count(10, true, Missed); r.Blind() || r.Wide() {
		t.Fatal("it doubts itself, though it misses one seat in five")
	}
	if r.Count(30, true, NoProber); r.Blind() || !r.Wide() {
		t.Fatalf("with half the seats silent, and one host in doubt: blind %v, wide %v", r.Blind(), r.Wide())
	}
	if r.Count(1, true, Reached); !r.Blind() {
		t.Fatal("not blind, though nobody confirms the silence of 31 seats in 81")
	}
}

// slowLink plays three periods on a host whose proofs would take some part of its
// link, which its answers share evenly. It returns how many were answered.
func slowLink(t *testing.T, held []group.ID, part float64, size func(n int) float64) (answered int) {
	s, asked := newStory(), 0
	perBeat := float64(len(held)) * float64(beat) / float64(period) / part
	left, timers := map[group.ID]float64{}, map[group.ID]Challenge{}
	for range 3 * period / beat {
		for _, id := range s.host.Due(s.now(), held) {
			left[id], timers[id] = size(asked), s.host.Open(s.now())
			asked++
		}
		s.play(beat, calm, nil)
		share := perBeat / float64(len(left))
		for id := range left {
			if left[id] -= share; s.host.Again(s.now(), timers[id], timers[id].opened.Real) {
				t.Fatal("a challenge waited so long that it was asked again")
			} else if left[id] <= 0 {
				s.host.Close(s.now(), id, Passed)
				delete(left, id)
				answered++
			}
		}
	}
	return answered
}

func TestASlowLinkIsNotOverloadedIntoStalling(t *testing.T) {
	held := shelves(280)
	if answered := slowLink(t, held, 0.6, func(int) float64 { return 1 }); answered < 3*len(held) {
		t.Fatalf("%d proofs of %d shelves in three periods", answered, len(held))
	}
}

func TestALinkThatCannotKeepUpStillAnswersForItsFullestShelves(t *testing.T) {
	slowLink(t, shelves(560), 1.1, func(n int) float64 {
		if n%50 == 49 {
			return 5
		}
		return 1
	})
}

func TestAStallOpensTheOtherChallengesOnlyIfAnswersHaveBeenPrompt(t *testing.T) {
	for _, took := range []time.Duration{0, grace / 2} {
		s, held := newStory(), shelves(120)
		first := s.host.Due(s.now(), held)
		s.play(took, calm, nil)
		for _, id := range first[1:] {
			s.host.Close(s.now(), id, Passed)
		}
		s.play(grace+3*beat-took, calm, nil)
		s.host.Close(s.now(), first[0], Stalled)
		if asked := len(s.host.Due(s.now(), held)); (asked == maxOpen) != (took == 0) {
			t.Errorf("its other answers took %v, and after a stall it is asked %d at once", took, asked)
		}
	}
}

func TestOneLateAnswerDoesNotShieldAHostThatIsPromptAgain(t *testing.T) {
	s, held := newStory(), shelves(120)
	first := s.host.Due(s.now(), held)
	s.play(grace/4, calm, nil)
	for _, id := range first[1:] {
		s.host.Close(s.now(), id, Passed)
	}
	s.play(grace, calm, nil)
	for _, id := range s.host.Due(s.now(), held) {
		s.host.Close(s.now(), id, Passed)
	}
	s.host.Close(s.now(), first[0], Stalled)
	if asked := len(s.host.Due(s.now(), held)); asked != maxOpen {
		t.Errorf("after a stall it is asked %d at once", asked)
	}
}

func TestAShelfWithNothingToProveDoesNotWaitForItsNextTurn(t *testing.T) {
	s, held := newStory(), []group.ID{{1}}
	asked := func() bool { return len(s.host.Due(s.now(), held)) > 0 }
	s.play(period, calm, asked)
	s.host.Close(s.now(), held[0], Passed)
	s.play(2*period, calm, asked) // its turn
	s.host.Close(s.now(), held[0], Excused)
	if !s.host.Settled() {
		t.Error("a host that returns would wait for it")
	}
	between(t, "asked again", s.play(period, calm, asked), grace/2, grace/2+beat)
}

// At this deadline a period has 80 beats, in which 64 challenges at a time reach 5,120 shelves.
func TestEveryShelfIsChallengedOnceAPeriodHoweverManyAHostHas(t *testing.T) {
	network := settings.Network{Deadline: settings.Deadline(time.Minute)}
	period, beat := network.ProofPeriod(), network.Deadline.Beat()
	h, held, last := NewHost(1, network), shelves(8000), map[group.ID]time.Duration{}
	for at := time.Hour; at < time.Hour+2*period; at += beat {
		now := Time{Real: at, Fair: at}
		for _, id := range h.Due(now, held) {
			if before, ok := last[id]; ok && at-before > period+2*beat {
				t.Fatalf("a shelf was asked again after %v, in a period of %v", at-before, period)
			}
			last[id] = at
			h.Close(now, id, Passed)
		}
	}
	if len(last) != len(held) {
		t.Errorf("%d of %d shelves were asked", len(last), len(held))
	}
}

func TestOnlyTheKeepersOwnTroubleStopsTheWaitForAnAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		scene scene
		want  group.Overdue
	}{
		"the host answers pings":   {calm, group.Replace},
		"it is silent":             {silent, group.Replace},
		"it answers only probers":  {scene{probers: Reached}, group.Replace},
		"no prober answers":        {scene{probers: NoProber}, 0},
		"the keeper has no quorum": {scene{probers: Missed, unfit: true}, 0},
	} {
		s := newStory()
		timer := s.host.Open(s.now())
		overdue := func() group.Overdue { _, o := s.host.Unanswered(s.now(), timer, 0); return o }
		if s.play(grace-beat, c.scene, nil); overdue() != 0 {
			t.Errorf("%s: it is overdue inside the grace", name)
		}
		if s.play(5*beat, c.scene, nil); overdue() != min(c.want, group.Rebuild) {
			t.Errorf("%s: after the grace, overdue is %d", name, overdue())
		}
		if s.play(grace/2, c.scene, nil); overdue() != c.want {
			t.Errorf("%s: in the end, overdue is %d", name, overdue())
		}
	}
}
