package judge

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// linkFor returns a link of which the proofs of some shelves take a part.
func linkFor(shelves, slots int, part float64) Link {
	return Link{Up: int64(float64(api.ProofBytes(shelves*slots)) / period.Seconds() / part), Slots: func(group.ID) int { return slots }}
}

// answerLate plays a host that could answer any number of challenges at once, and takes some time over the nth.
// It returns an error if a shelf went unchallenged for too long to be repaired in time.
func answerLate(link Link, delay func(n int) time.Duration) error {
	s, held := newStory(), shelves(600)
	asked, answerAt := map[group.ID]time.Duration{}, map[group.ID]time.Duration{}
	s.challenge(period, held, func(id group.ID) Outcome { asked[id] = s.now().Real; return Passed })
	s.host.SetLink(link)
	longest, n := time.Duration(0), 0
	for end := s.now().Real + 8*period; s.now().Real < end; s.play(beat, calm, nil) {
		for _, id := range s.host.Due(s.now(), held) {
			longest, asked[id], answerAt[id] = max(longest, s.now().Real-asked[id]), s.now().Real, s.now().Real+delay(n)
			n++
		}
		for id, at := range answerAt {
			if s.now().Real >= at {
				s.host.Close(s.now(), id, Passed)
				delete(answerAt, id)
			}
		}
	}
	if longest > time.Duration(deadline)-grace {
		return fmt.Errorf("a shelf went unchallenged for %v", longest)
	}
	return nil
}

func TestAHostThatAnswersLateCannotPutOffItsOtherChallenges(t *testing.T) {
	for name, link := range map[string]Link{
		"unknown": {Slots: func(group.ID) int { return 60 }}, "ample": linkFor(600, 60, 0.01), "just enough": linkFor(600, 60, 0.9),
	} {
		for _, delay := range []time.Duration{40 * time.Second, 2 * time.Minute, grace - beat} {
			if err := answerLate(link, func(int) time.Duration { return delay }); err != nil {
				t.Errorf("its link is %s, and it answers after %v: %v", name, delay, err)
			}
		}
	}
}

func TestAHostThatFeignsAFullLinkCannotPutOffItsOtherChallenges(t *testing.T) {
	knownbug.Shows(t, "B171", answerLate(Link{}, func(n int) time.Duration { return min(time.Duration(n+3)*beat, 2*time.Minute) }))
}

func TestAFewLargeShelvesAreChallengedNoFasterThanTheLinkCanAnswer(t *testing.T) {
	const slots, part = 4000, 0.36
	s, held := newStory(), shelves(4)
	link := linkFor(len(held), slots, part)
	s.host.SetLink(link)
	left, timers, answered := map[group.ID]float64{}, map[group.ID]Challenge{}, 0
	for range period / 2 / beat { // A new history owes every proof, as after a restart.
		for _, id := range s.host.Due(s.now(), held) {
			left[id], timers[id] = float64(api.ProofBytes(slots)), s.host.Open(s.now())
		}
		s.play(beat, calm, nil)
		share := float64(link.Up) * beat.Seconds() / float64(len(left))
		for id := range left {
			if left[id] -= share; s.host.Expired(s.now(), timers[id]) {
				t.Fatalf("a challenge expired, with %d open", len(left))
			} else if left[id] <= 0 {
				s.host.Close(s.now(), id, Passed)
				delete(left, id)
				answered++
			}
		}
	}
	if !s.host.Settled() {
		t.Errorf("some shelves are still owed, after %d answers", answered)
	}
}

// B1623: a keeper with one host does not suspect itself.
func TestAChallengeDoesNotExpireInASilenceThatNoProberCouldTest(t *testing.T) {
	s := newStory()
	timer := s.host.Open(s.now())
	weigh := func() bool { s.host.WeighDoubt(s.now(), false, false); return false }
	s.play(time.Hour, scene{probers: NoProber}, weigh)
	between(t, "expired", s.play(time.Hour, calm, func() bool { return weigh() || s.host.Expired(s.now(), timer) }), grace-beat, 2*grace+4*beat)
}

// B1624: probers wait two beats, so they miss a slow host.
func TestDoubtCoversASlowHost(t *testing.T) {
	s := newStory()
	s.host.AnsweredLate(s.now())
	gone := func() bool { s.host.WeighDoubt(s.now(), true, false); return s.gone() }
	between(t, "cut off with many others, gone", s.play(time.Hour, silent, gone), deadline.DoubtLimit(), deadline.DoubtLimit()+6*beat)

	s.host = NewHost(7, network)
	s.host.SetDoubt(deadline.DoubtLimit())
	between(t, "under a new keeper, gone", s.play(time.Hour, silent, s.gone), grace, grace+3*beat)
}
