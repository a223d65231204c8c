package link

import (
	"context"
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

func TestALimitThatWasLoweredByMistakeComesBack(t *testing.T) {
	for name, afterwards := range map[string]error{"answers promptly": nil, "cannot be measured": errSkipped} {
		simulate(t, 10*mbit, 10*mbit, func(t *testing.T, tr *sender) {
			l, delayEnds := &line{tr, [2]*modem{{rate: 10 * mbit}}}, time.Now().Add(10*time.Second)
			tr.streams.Go(func() {
				tr.FindLimits(tr.ctx, Gauges{Totals: tr.Moved, Queues: func(context.Context) (time.Duration, time.Duration, error) {
					if time.Now().Before(delayEnds) {
						return time.Second, 0, nil
					}
					return l.modems[0].carry(0), 0, afterwards
				}})
			})
			l.push(0, 1*mbit)
			if time.Sleep(time.Until(delayEnds)); tr.Link.up.limit.Load() > 2*mbit {
				t.Fatal("the keeper's delay did not lower the limit")
			}
			l.push(0, greedy)
			if time.Sleep(40 * time.Second); tr.Link.up.limit.Load() != 10*mbit {
				t.Errorf("the keeper %s, and the limit is still %d", name, tr.Link.up.limit.Load())
			}
		})
	}
}
