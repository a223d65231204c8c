package judge

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// prove plays a keeper that ends every challenge as outcome says, and returns
// the most that the host's proofs were overdue after the first few beats.
func (s *story) prove(d time.Duration, held []group.ID, outcome func(group.ID) Outcome) (most time.Duration) {
	for elapsed := time.Duration(0); elapsed < d; elapsed += beat {
		s.play(beat, calm, nil)
		for _, id := range s.host.Due(s.now(), held) {
			s.host.Close(s.now(), id, outcome(id))
		}
		if elapsed > 6*beat {
			most = max(most, s.now().Real-s.host.ProvedThrough())
		}
	}
	return most
}

func manyGroups() (held []group.ID) {
	for i := range 600 {
		held = append(held, group.ID{byte(i), byte(i >> 8), byte(i * 7), byte(i * 13), byte(i * 29), byte(i * 53)})
	}
	return held
}

func pass(group.ID) Outcome { return Passed }

func TestOneShelfThatIsNeverProvedHoldsBackItsHost(t *testing.T) {
	s, held := newStory(), manyGroups()
	between(t, "in a calm, proved", s.prove(2*period, held, pass), 0, beat)
	overdue := s.prove(2*period, held, func(id group.ID) Outcome {
		if id == held[5] {
			return Void
		}
		return Passed
	})
	between(t, "with one void, proved", overdue, period-beat, 2*period)
	between(t, "once it passes, proved", s.prove(period, held, pass), 0, beat)
}

func TestANewKeeperCarriesOnFromWhereTheLastOneStopped(t *testing.T) {
	s, held := newStory(), manyGroups()
	s.prove(period, held, pass)
	stopped := s.host.ProvedThrough()
	s.play(grace, calm, nil)
	s.host = NewHost(7, network)
	s.host.Resume(stopped)

	first := s.host.Due(s.now(), held)
	if late := s.now().Real - s.host.ProvedThrough(); late < grace-10*beat {
		t.Errorf("nothing has been proved for a grace, and proofs are %v overdue", late)
	}
	for _, id := range first {
		if sound := s.host.LastSound(id); sound > s.now().Real-period || sound < stopped-period-beat {
			t.Errorf("a shelf that missed its turn was last sound %v ago", s.now().Real-sound)
		}
		s.host.Close(s.now(), id, Passed)
	}
	// The missed turns go first, though all 600 shelves are owed a proof.
	between(t, "proved", s.prove(grace, held, pass), 0, beat)
}

func TestASilenceIsTimedOnlyWhileTheKeeperListens(t *testing.T) {
	s := newStory()
	timer := NewSilence(s.now())
	past := func() bool { return timer.PastGrace(deadline, s.now()) }
	s.play(grace*9/10, silent, past)
	s.play(grace/2, scene{unfit: true}, past)
	between(t, "past the grace", s.play(time.Hour, silent, past), grace, grace+2*beat)
}

func TestAKeeperRestsWhileItsWorkMostlyFails(t *testing.T) {
	f, now := NewFitness(deadline), time.Hour
	// until fails so many seconds in ten, and returns how long it took to be unfit, or fit.
	until := func(unfit bool, failing time.Duration) (took time.Duration) {
		for ; f.Unfit() != unfit && took < time.Hour; took += time.Second {
			now += time.Second
			f.Observe(now, time.Second, took/time.Second%10 < failing)
		}
		return took
	}
	between(t, "failing now and then, unfit", until(true, 4), time.Hour, time.Hour)
	between(t, "failing always, unfit", until(true, 10), grace/2-beat, grace/2)
	between(t, "still failing, fit", until(false, 10), time.Hour, time.Hour)
	between(t, "fixed, fit", until(false, 0), grace/2, grace/2)
	between(t, "failing mostly, unfit", until(true, 8), grace/2, grace)
	between(t, "after a relapse, fit", until(false, 0), time.Duration(deadline), time.Duration(deadline))
}

// A keeper that starts knows only how far the slowest host of all has been proved.
func TestLaterWordOfAHostsProofsReplacesAnOldGuess(t *testing.T) {
	s, held := newStory(), manyGroups()
	s.host.Resume(s.now().Real - 3*period)
	for _, id := range s.host.Due(s.now(), held) {
		if waited := s.now().Real - s.host.DueSince(id); waited > 0 {
			t.Fatalf("this keeper has only just come, and is %v behind", waited)
		}
		s.host.Close(s.now(), id, Passed)
	}
	s.host.Resume(s.now().Real - beat)
	s.host.Due(s.now(), held)
	between(t, "proved", s.now().Real-s.host.ProvedThrough(), 0, beat)
}

func TestTheTurnsThatWereMissedFirstAreAskedFirst(t *testing.T) {
	s, held := newStory(), manyGroups()
	s.host.Resume(s.now().Real - period)
	for _, id := range s.host.Due(s.now(), held) {
		s.host.Close(s.now(), id, Passed)
	}
	s.host.Due(s.now(), held)
	between(t, "after a twelfth of the shelves, proved", s.now().Real-s.host.ProvedThrough(), period*5/6, period*23/24)
}
