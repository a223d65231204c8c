package link

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestALinkThatIsSlowerThanItsLimitKeepsNoQueue(t *testing.T) {
	simulate(t, 10*mbit, 10*mbit, func(t *testing.T, tr *sender) {
		l := newLine(tr, 10*mbit, 10*mbit)
		l.push(0, greedy)
		for _, rate := range []int64{2 * mbit, 20 * mbit, 1 * mbit} {
			l.modems[0].setRate(float64(rate))
			time.Sleep(time.Minute)
			rate = min(rate, 10*mbit)
			within(t, "the delay that a proof meets", l.meanDelay(20*time.Second), 0, mostQueue)
			within(t, "up", sharesOf(&tr.up, rate, 20*time.Second)[rpc.Repair], 0.88, 1.01)
			up, _ := tr.Rates()
			within(t, "the rate that keepers are told", float64(up)/float64(rate), 0.9, 1.08)
		}
	})
}

func TestARightLimitOutlastsSomebodyElsesQueue(t *testing.T) {
	for name, busy := range map[string]func(time.Duration) bool{
		"in bursts": func(age time.Duration) bool { return age%(3*time.Second) < time.Second },
		"for good":  func(time.Duration) bool { return true },
	} {
		simulate(t, 10*mbit, 10*mbit, func(t *testing.T, tr *sender) {
			newSharedLine(tr, 10*mbit, 10*mbit, busy).push(0, 1*mbit)
			time.Sleep(time.Minute)
			if up, _ := tr.Rates(); up != 10*mbit || tr.Link.up.limit.Load() != up {
				t.Errorf("with a queue %s, the host reports %d and keeps to %d", name, up, tr.Link.up.limit.Load())
			}
		})
	}
}
