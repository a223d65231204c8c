package judge

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// The host could answer any number of challenges at once, and takes two minutes over each.
func TestAHostThatAnswersLateCannotPutOffItsOtherChallenges(t *testing.T) {
	const delay = 2 * time.Minute
	s, held := newStory(), shelves(600)
	asked, open := map[group.ID]time.Duration{}, map[group.ID]bool{}
	s.challenge(period, held, func(id group.ID) Outcome { asked[id] = s.now().Real; return Passed })
	var longest time.Duration
	for end := s.now().Real + 8*period; s.now().Real < end; s.play(beat, calm, nil) {
		for _, id := range s.host.Due(s.now(), held) {
			longest, asked[id], open[id] = max(longest, s.now().Real-asked[id]), s.now().Real, true
		}
		for id := range open {
			if s.now().Real-asked[id] >= delay {
				s.host.Close(s.now(), id, Passed)
				delete(open, id)
			}
		}
	}
	var late error
	if longest > time.Duration(deadline)-grace {
		late = fmt.Errorf("a shelf went unchallenged for %v", longest)
	}
	knownbug.Shows(t, "B171", late)
}
