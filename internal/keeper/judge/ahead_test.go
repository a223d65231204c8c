package judge

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// B1702
func TestAFullKeeperChallengesShelvesAheadOfTheirTurnOnlyForACause(t *testing.T) {
	held, period := shelves(600), network.ProofPeriod()
	for name, c := range map[string]struct {
		cause  func(*story)
		within time.Duration
	}{
		"new to the keeper": {func(*story) {}, period + 2*beat},
		"restarted":         {func(s *story) { s.host.Hurry() }, grace / 2},
		"came back":         {func(s *story) { s.host.Returned(s.now()) }, grace / 2},
		"lost a shelf":      {func(s *story) { s.host.Lost(s.now()) }, grace / 2},
	} {
		s, asked := newStory(), map[group.ID]bool{}
		pass := func(id group.ID) Outcome { asked[id] = true; return Passed }
		s.host.SetLink(Link{KeeperFull: true})
		if s.challenge(period/10, held, pass); len(asked) > len(held)/5 {
			t.Errorf("%d of %d shelves were asked in a tenth of a period", len(asked), len(held))
		}
		c.cause(s)
		if s.challenge(c.within, held, pass); len(asked) < len(held) || !s.host.Settled() {
			t.Errorf("%s: %d of %d shelves were asked in %v", name, len(asked), len(held), c.within)
		}
	}
}

func TestAFullKeeperRepeatsAChallengeThatCameToNothing(t *testing.T) {
	s, held, asked := newStory(), shelves(1), 0
	s.host.SetLink(Link{KeeperFull: true})
	for asked == 0 {
		s.challenge(beat, held, func(group.ID) Outcome { asked++; return Void })
	}
	if s.challenge(beat, held, func(group.ID) Outcome { asked++; return Passed }); asked != 2 {
		t.Errorf("the shelf was asked %d times", asked)
	}
}

func TestShelvesThatAHostGainsOneByOneEachKeepTheirOwnTimes(t *testing.T) {
	s, all, asked := newStory(), shelves(200), map[group.ID]time.Duration{}
	pass := func(id group.ID) Outcome { asked[id] = s.now().Real; return Passed }
	for held := range all {
		s.challenge(beat, all[:held+1], pass)
	}
	s.challenge(network.ProofPeriod()+beat, all, pass)
	for i, id := range all {
		if got := s.host.LastProof(id); got == 0 || got != asked[id] {
			t.Fatalf("shelf %d was last proved at %v, and asked at %v", i, got, asked[id])
		}
	}
}

// B1702: half a grace after a region froze, its overdue shelves made a busy keeper seem minutes behind, and stores waited.
func TestTheTurnsThatAFrozenHostHasMissedAreNotTheKeepersLag(t *testing.T) {
	s, held := newStory(), shelves(600)
	s.challenge(grace, held, pass)
	for end := s.now().Real + grace; s.now().Real < end; s.play(beat, silent, nil) {
		for _, id := range s.host.Due(s.now(), held) {
			if lag := s.now().Real - s.host.DueSince(id); lag > 2*beat {
				t.Fatalf("a challenge has waited for the keeper for %v", lag)
			}
		}
	}
}

// The window bounds the wait in a keeper's queue, so that wait alone never shows that it is far behind.
func TestTheTurnsThatAKeeperMissesWhileBehindAreItsLag(t *testing.T) {
	s, held := newStory(), shelves(1600)
	s.challenge(grace, held, pass)
	s.host.SetLink(Link{Storm: true, KeeperBehind: true})
	var queue []group.ID
	var most time.Duration
	for end := s.now().Real + period; s.now().Real < end; s.play(beat, calm, nil) {
		for _, id := range s.host.Due(s.now(), held) {
			queue, most = append(queue, id), max(most, s.now().Real-s.host.DueSince(id))
		}
		if len(queue) > 0 { // One in a beat, of the seven that fall due.
			s.host.Close(s.now(), queue[0], Passed)
			queue = queue[1:]
		}
	}
	if most < grace {
		t.Errorf("the keeper seemed only %v behind", most)
	}
}

func TestAKeeperThatIsBehindSeesHowOverdueItsNewHostsAre(t *testing.T) {
	s, held := newStory(), shelves(1600)
	s.host.Resume(s.now().Real - period)
	s.host.SetLink(Link{Storm: true, KeeperBehind: true})
	var most time.Duration
	for _, id := range s.host.Due(s.now(), held) {
		most = max(most, s.now().Real-s.host.DueSince(id))
	}
	var blind error
	if most < grace {
		blind = fmt.Errorf("its shelves are a period overdue, and the keeper seems %v behind", most)
	}
	knownbug.Shows(t, "B5453", blind)
}
