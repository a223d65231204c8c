package link

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// modem is one direction of a real link: a queue of up to 300 ms, which then
// holds its senders back, as TCP would.
type modem struct {
	mu   sync.Mutex
	rate float64
	free time.Time
	took float64 // bytes, ever
}

func (m *modem) carry(bytes float64) (queue time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	queue = max(0, time.Until(m.free))
	m.free = time.Now().Add(queue + time.Duration(bytes/m.rate*float64(time.Second)))
	m.took += bytes
	return queue
}

// totals returns the bytes that have gone in, and those that have come out.
func (m *modem) totals() (in, out int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return int64(m.took), int64(m.took - max(0, time.Until(m.free).Seconds())*m.rate)
}

func (m *modem) setRate(rate float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rate = rate
}

// line is a link whose limits the host was not told.
type line struct {
	*sender
	modems [2]*modem
}

func newLine(tr *sender, up, down float64) *line {
	return newSharedLine(tr, up, down, func(time.Duration) bool { return false })
}

// newSharedLine has somebody else's queue on the way up, at the ages that busy names.
func newSharedLine(tr *sender, up, down float64, busy func(age time.Duration) bool) *line {
	l, began := &line{tr, [2]*modem{{rate: up}, {rate: down}}}, time.Now()
	tr.streams.Go(func() {
		tr.FindLimits(tr.ctx, Gauges{
			Queues: func(context.Context) (up, down time.Duration, err error) {
				if busy(time.Since(began)) {
					up = 200 * time.Millisecond
				}
				return up + l.modems[0].carry(0), l.modems[1].carry(0), nil
			},
			Totals: func() (up, down int64) {
				up, _ = l.modems[0].totals()
				_, down = l.modems[1].totals()
				return up, down
			},
		})
	})
	return l
}

func (l *line) delay() time.Duration { return l.modems[0].carry(0) + l.modems[1].carry(0) }

// push moves up to demand bytes a second one way.
func (l *line) push(way int, demand float64) {
	d, counts := l.Link.up, &l.sender.up
	if way == 1 {
		d, counts = l.Link.down, &l.sender.down
	}
	l.streams.Go(func() {
		for l.ctx.Err() == nil {
			began, n := time.Now(), float64(min(d.piece(), 16<<10))
			if d.wait(l.ctx, repair, n) == nil {
				counts[rpc.Repair].Add(int64(n))
				time.Sleep(l.modems[way].carry(n) - 300*time.Millisecond)
				time.Sleep(time.Duration(n/demand*float64(time.Second)) - time.Since(began))
			}
		}
	})
}

// burst sends all that it can for a while.
func (l *line) burst(span time.Duration) {
	for end, n := time.Now().Add(span), float64(l.Link.up.piece()); time.Now().Before(end); {
		_ = l.Link.up.wait(l.ctx, repair, n) // The context outlives the story.
		time.Sleep(l.modems[0].carry(n) - 300*time.Millisecond)
	}
}

// fill is a long burst, whose pieces shrink to fit the rate that is found.
func (l *line) fill(span time.Duration) {
	for range span / time.Second {
		l.burst(time.Second)
	}
}

func (l *line) meanDelay(span time.Duration) (seconds float64) {
	for range 100 {
		time.Sleep(span / 100)
		seconds += l.delay().Seconds() / 100
	}
	return seconds
}

const greedy = 1e12

// mostQueue is the mean delay, in seconds, that finding the limits may cost.
const mostQueue = 0.040

func TestBothLimitsAreFound(t *testing.T) {
	for _, rates := range [][2]int64{{1 * mbit, 1 * mbit}, {2 * mbit, 40 * mbit}, {50 * mbit, 50 * mbit}} {
		t.Run(fmt.Sprint(rates), func(t *testing.T) {
			simulate(t, 0, 0, func(t *testing.T, tr *sender) {
				l := newLine(tr, float64(rates[0]), float64(rates[1]))
				l.push(0, greedy)
				l.push(1, greedy)
				time.Sleep(40 * time.Second)
				most := mostQueue
				if rates[1] == 1*mbit {
					// The delay includes the rest of the piece on the wire, which is no queue:
					// on average half of its two packets, and here that is 11.6 ms each way.
					most += 2 * 0.0116
				}
				within(t, "the delay", l.meanDelay(40*time.Second), 0, most)
				within(t, "up", sharesOf(&tr.up, rates[0], 20*time.Second)[rpc.Repair], 0.88, 1.01)
				within(t, "down", sharesOf(&tr.down, rates[1], 20*time.Second)[rpc.Repair], 0.88, 1.01)
				up, down := tr.Rates()
				within(t, "the rate found up", float64(up)/float64(rates[0]), 0.9, 1.08)
				within(t, "the rate found down", float64(down)/float64(rates[1]), 0.9, 1.08)
			})
		})
	}
}

func TestTheDirectionThatIsNotFullGoesFree(t *testing.T) {
	simulate(t, 0, 0, func(t *testing.T, tr *sender) {
		l := newLine(tr, 2*mbit, 50*mbit)
		l.push(0, greedy)
		l.push(1, 10*mbit)
		time.Sleep(30 * time.Second)
		within(t, "down", sharesOf(&tr.down, 10*mbit, time.Minute)[rpc.Repair], 0.97, 1.01)
		if _, down := tr.Rates(); down != 0 {
			t.Errorf("it claims a limit of %d", down)
		}
	})
}

func TestALimitThatChangesIsFollowed(t *testing.T) {
	simulate(t, 0, 10*mbit, func(t *testing.T, tr *sender) {
		l := newLine(tr, 8*mbit, 10*mbit)
		l.push(0, greedy)
		for _, rate := range []int64{8 * mbit, 1 * mbit, 20 * mbit} {
			l.modems[0].setRate(float64(rate))
			time.Sleep(time.Minute)
			within(t, "the delay", l.meanDelay(20*time.Second), 0, mostQueue)
			within(t, "up", sharesOf(&tr.up, rate, 20*time.Second)[rpc.Repair], 0.88, 1.01)
			up, down := tr.Rates()
			within(t, "the rate found", float64(up)/float64(rate), 0.9, 1.08)
			within(t, "the rate given", float64(down), 10*mbit, 10*mbit)
		}
	})
}

// Keepers admit stores by these rates, and bursts are all that a calm swarm sends.
func TestBurstsDoNotRaiseARateThatTheyNeverReach(t *testing.T) {
	simulate(t, 0, 0, func(t *testing.T, tr *sender) {
		l := newLine(tr, 2*mbit, 50*mbit)
		l.burst(3 * time.Second)
		for range 60 {
			time.Sleep(1500 * time.Millisecond)
			l.burst(500 * time.Millisecond)
			up, _ := tr.Rates()
			within(t, "the rate found", float64(up)/(2*mbit), 0.9, 1.08)
		}
	})
}

func TestAProbeEndsIfTheDelayCannotBeSampled(t *testing.T) {
	simulate(t, 0, 0, func(t *testing.T, tr *sender) {
		l, tried := &line{tr, [2]*modem{{rate: 2 * mbit}}}, false
		up := tr.Link.up
		tr.streams.Go(func() {
			tr.FindLimits(tr.ctx, Gauges{Totals: tr.Moved, Queues: func(context.Context) (time.Duration, time.Duration, error) {
				if tried = tried || up.limit.Load() > up.capacity.Load(); tried {
					return 0, 0, errSkipped
				}
				return l.modems[0].carry(0), 0, nil
			}})
		})
		l.push(0, greedy)
		time.Sleep(time.Minute)
		within(t, "the limit", float64(up.limit.Load())/(2*mbit), 0.9, 1.08)
		within(t, "the delay", l.modems[0].carry(0).Seconds(), 0, mostQueue)
	})
}

func TestALinkWithNoQueueIsNeverPaced(t *testing.T) {
	simulate(t, 0, 0, func(t *testing.T, tr *sender) {
		l := newLine(tr, 100*mbit, 100*mbit)
		l.push(0, 20*mbit)
		for range 10 {
			time.Sleep(5 * time.Second)
			l.modems[0].carry(100 * mbit / 5) // somebody else's burst
			if limit := tr.Link.up.limit.Load(); limit != 0 {
				t.Fatalf("paced to %d", limit)
			}
		}
	})
}

func TestSomebodyElsesQueueDoesNotChokeTheHost(t *testing.T) {
	simulate(t, 0, 0, func(t *testing.T, tr *sender) {
		began := time.Now()
		tr.streams.Go(func() {
			tr.FindLimits(tr.ctx, Gauges{Totals: tr.Moved, Queues: func(context.Context) (up, down time.Duration, err error) {
				if time.Since(began) < 5*time.Second {
					return 0, 0, nil
				}
				return 200 * time.Millisecond, 0, nil
			}})
		})
		(&line{tr, [2]*modem{{rate: greedy}}}).push(0, 10*mbit)
		time.Sleep(2 * time.Minute)
		within(t, "up", sharesOf(&tr.up, 10*mbit, time.Minute)[rpc.Repair], 0.4, 1)
	})
}

func TestLapsesDoNotLetSomebodyElsesQueueCutAgain(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct{ stands, lapses, pause time.Duration }{
		"the queue lapses briefly": {10 * second, second, 0},
		"it lapses often":          {2 * second, second, 0},
		"it lapses for long":       {10 * second, 5 * second, 0},
		"the host pauses":          {second, 0, second},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 0, 0, func(t *testing.T, tr *sender) {
				l := newSharedLine(tr, 10*mbit, 10*mbit, func(age time.Duration) bool {
					return age > time.Minute && age%(c.stands+c.lapses) < c.stands
				})
				for range 80 {
					l.burst(4 * second)
					time.Sleep(c.pause)
				}
				up, _ := tr.Rates()
				within(t, "the rate found", float64(up)/(10*mbit), 0.45, 1.08)
			})
		})
	}
}

// A calm host would report it to the keepers for ever, since it never needs more.
func TestATrickleBehindSomebodyElsesQueueIsForgotten(t *testing.T) {
	simulate(t, 0, 0, func(t *testing.T, tr *sender) {
		l := newSharedLine(tr, 10*mbit, 10*mbit, func(age time.Duration) bool { return age/(30*time.Second) == 3 })
		l.fill(time.Minute)
		l.push(0, 0.3*mbit)
		time.Sleep(2 * guessLife)
		if up, _ := tr.Rates(); up != 0 {
			within(t, "the rate found", float64(up)/(10*mbit), 0.9, 1.08)
		}
	})
}

func TestAFalseLimitEndsSoonAfterMoreIsWanted(t *testing.T) {
	simulate(t, 0, 0, func(t *testing.T, tr *sender) {
		l := newSharedLine(tr, 100*mbit, 100*mbit, func(age time.Duration) bool { return age < 10*time.Second })
		l.push(0, 3*mbit)
		time.Sleep(10 * time.Second)
		up, _ := tr.Rates()
		within(t, "the false limit", float64(up)/mbit, 1, 3.5)
		l.push(0, greedy)
		time.Sleep(4 * time.Second)
		within(t, "up", sharesOf(&tr.up, 100*mbit, 5*time.Second)[rpc.Repair], 0.85, 1.1)
	})
}

func TestAConfirmedRateOutlastsAnIdleLink(t *testing.T) {
	simulate(t, 0, 0, func(t *testing.T, tr *sender) {
		newLine(tr, 10*mbit, 10*mbit).fill(time.Minute)
		time.Sleep(2 * guessLife)
		up, _ := tr.Rates()
		within(t, "the rate found", float64(up)/(10*mbit), 0.9, 1.08)
	})
}

func TestALinkThatShrinksByStepsIsFollowedBelowHalf(t *testing.T) {
	simulate(t, 0, 0, func(t *testing.T, tr *sender) {
		l := newLine(tr, 10*mbit, 10*mbit)
		l.push(0, greedy)
		for rate := 10.0 * mbit; rate > 3*mbit; rate *= 0.85 {
			l.modems[0].setRate(rate)
			time.Sleep(30 * time.Second)
			within(t, "the delay", l.meanDelay(20*time.Second), 0, mostQueue)
			up, _ := tr.Rates()
			within(t, "the rate found", float64(up)/rate, 0.9, 1.08)
		}
	})
}

func only(p rpc.Peer) func() (rpc.Peer, bool) { return func() (rpc.Peer, bool) { return p, true } }

// tellTime answers after a wait, by a clock that is an hour slow.
func tellTime(wait time.Duration) func(context.Context, rpc.Caller, rpc.None) (int64, error) {
	return func(context.Context, rpc.Caller, rpc.None) (int64, error) {
		time.Sleep(wait)
		return time.Now().Add(-time.Hour).UnixNano(), nil
	}
}

func TestABusyKeeperIsNotTakenForAFullLink(t *testing.T) {
	keys := rpctest.NewNetwork()
	far := rpctest.Start(t, keys.Keeper())
	meter := NewDelayMeter(rpctest.Client(t, keys.Anyone()), netip.Addr{}, nil, only(far.Peer))
	for _, wait := range []time.Duration{0, time.Second} {
		api.Clock.Handle(far.Server, tellTime(wait))
		if up, down, err := meter.Queues(t.Context()); err != nil || up+down > time.Second/2 {
			t.Errorf("queues of %v and %v: %v", up, down, err)
		}
	}
}

func TestABusyKeeperIsLeftAloneForAWhile(t *testing.T) {
	keys := rpctest.NewNetwork()
	busy, other := rpctest.Start(t, keys.Keeper()), rpctest.Start(t, keys.Keeper())
	api.Clock.Handle(busy.Server, tellTime(0))
	api.Clock.Handle(other.Server, tellTime(0))
	target := busy.Peer
	meter := NewDelayMeter(rpctest.Client(t, keys.Anyone()), netip.Addr{}, nil, func() (rpc.Peer, bool) { return target, true })
	sound := func() error {
		_, _, err := meter.Queues(t.Context())
		return err
	}
	if err := sound(); err != nil {
		t.Fatal(err)
	}
	api.Clock.Handle(busy.Server, tellTime(time.Second))
	for tries := 1; sound() != errSkipped; tries++ { // On a busy machine even a handshake can seem to have queued.
		if tries == 10 {
			t.Fatal("it is called as often as ever")
		}
	}
	if target = other.Peer; sound() != nil {
		t.Error("another keeper is not sounded")
	}
}
