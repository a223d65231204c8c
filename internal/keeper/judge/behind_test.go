package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// lateHost could answer any number of challenges at once, and takes some time over each. Its surplus moves at once.
type lateHost struct {
	*story
	held  []group.ID
	asked map[group.ID]time.Duration
	open  map[group.ID]bool
}

func newLateHost() *lateHost {
	l := &lateHost{newStory(), shelves(600), map[group.ID]time.Duration{}, map[group.ID]bool{}}
	l.challenge(period, l.held, func(id group.ID) Outcome { l.asked[id] = l.now().Real; return Passed })
	return l
}

// run returns the longest that a shelf went unchallenged.
func (l *lateHost) run(length, delay time.Duration, excused bool) (longest time.Duration) {
	for end := l.now().Real + length; l.now().Real < end; l.play(beat, calm, nil) {
		now := l.now()
		for _, id := range l.host.Due(now, l.held) {
			longest, l.asked[id], l.open[id] = max(longest, now.Real-l.asked[id]), now.Real, true
		}
		l.host.MeasureCapacity(now, l.held, excused)
		for id := range l.open {
			if now.Real-l.asked[id] >= delay {
				l.host.Close(now, id, Passed)
				delete(l.open, id)
			}
		}
		surplus, _ := l.host.Surplus()
		l.held = slices.DeleteFunc(l.held, surplus.Takes)
	}
	return longest
}

// B171: its shelves were challenged every 104 minutes, for ever.
func TestAHostThatAnswersLateKeepsOnlyTheShelvesThatItCanProveInAPeriod(t *testing.T) {
	for delay, keeps := range map[time.Duration]int{40 * time.Second: 250, 2 * time.Minute: 95, 4 * time.Minute: 75} {
		l := newLateHost()
		t.Log(l.run(8*period, delay, false), len(l.held))
		if longest := l.run(4*period, delay, false); longest > time.Duration(deadline)-grace || len(l.held) < keeps {
			t.Errorf("with answers after %v it keeps %d shelves, and one went unchallenged for %v", delay, len(l.held), longest)
		}
		l.run(period+grace, 0, false)
		if _, limited := l.host.Surplus(); limited {
			t.Error("it is still limited after a period of prompt answers")
		}
	}
}

func TestAHostKeepsItsShelvesIfItKeepsUpOrIsBehindOnlyBrieflyOrWithAnExcuse(t *testing.T) {
	for name, play := range map[string]func(*lateHost){
		"it nearly keeps up": func(l *lateHost) { l.run(8*period, 25*time.Second, false) },
		"it is excused":      func(l *lateHost) { l.run(8*period, 2*time.Minute, true) },
		"for an hour": func(l *lateHost) {
			l.run(time.Hour, 2*time.Minute, false)
			l.run(period, 0, false)
		},
	} {
		l := newLateHost()
		if play(l); len(l.held) != 600 {
			t.Errorf("%s: it keeps %d shelves", name, len(l.held))
		}
	}
}
