package promises

import (
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
	"golang.org/x/sync/errgroup"
)

// which picks the keepers that a fault strikes.
type which func(*strike) []*node

func one(s *strike) []*node { return shuffled(s.rng, s.keepers)[:1] }
func all(s *strike) []*node { return s.keepers }

// anyLength may or may not outlast a keeper's lease.
var anyLength = length{0.3, 4}

func keeperOut(how outage) func(*strike) error {
	return func(s *strike) error { return s.silence(one(s), how, anyLength) }
}

func keeperRestartAll(s *strike) error { return s.refit(s.keepers, s.misdate()) }

func keeperOldDisk(pick which) func(*strike) error {
	return func(s *strike) error { return s.goBack(pick(s)) }
}

// keeperEmptyDisk needs no step but the restart: recovery is the same command.
func keeperEmptyDisk(pick which) func(*strike) error {
	return func(s *strike) error { return s.refit(pick(s), (*node).emptyDisk, record.Forgets) }
}

func keeperMinority(s *strike) error {
	keepers := shuffled(s.rng, s.keepers)
	most := keepers[1:]
	stop, start := kill(s, most)
	restartLast := func() error { return s.silence(keepers[:1], kill, moment) }
	return s.during(s.fault(most, record.Down), stop, s.wait(length{1, 1.5}), restartLast, s.wait(length{2, 2.5}), start)
}

func keeperIsolate(pick which) func(*strike) error {
	return func(s *strike) error {
		alone := pick(s)
		var begins, ends []func() error
		for _, keeper := range alone {
			begin, end := s.sever([]*node{keeper}, without(s.keepers, keeper), true)
			begins, ends = append(begins, begin), append(ends, end)
		}
		return s.during(s.fault(alone, record.Isolated), append(append(begins, s.wait(long)), ends...)...)
	}
}

func without(nodes []*node, left *node) (rest []*node) {
	for _, n := range nodes {
		if n != left {
			rest = append(rest, n)
		}
	}
	return rest
}

// blind cuts one keeper, or all, off from three quarters of the hosts.
func (s *strike) blind(bothWays bool) error {
	keepers, hosts := pick(s.rng, []which{one, one, all})(s), shuffled(s.rng, s.hosts())[:len(s.hosts())*3/4]
	from, to := keepers, hosts
	if s.rng.IntN(2) == 0 {
		from, to = to, from
	}
	begin, end := s.sever(from, to, bothWays)
	return s.during(s.fault(keepers, record.Blind), begin, s.wait(long), end)
}

func keeperBlind(s *strike) error  { return s.blind(true) }
func keeperOneWay(s *strike) error { return s.blind(false) }

// keepersBlindForHours outlasts the keepers' doubt, so the hosts that they miss may lose their seats.
func keepersBlindForHours(s *strike) error {
	hosts := shuffled(s.rng, s.hosts())[:len(s.hosts())*3/4]
	begin, end := s.sever(s.keepers, hosts, true)
	cut := func() error { return s.during(s.fault(s.keepers, record.Blind), begin, s.wait(length{24, 36}), end) }
	return s.during(s.fault(hosts, record.Unreached), cut)
}

// keepersWrongDates has no effect on record, so it excuses nothing (P74). The last dates stay wrong.
func keepersWrongDates(s *strike) error {
	const year = 365 * 24 * time.Hour
	return s.misdeed(func() error {
		for until := time.Now().Add(3 * s.deadline()); time.Now().Before(until) && s.ctx.Err() == nil; s.sleep(s.draw(length{0, 3})) {
			keeper, most := one(s)[0], pick(s.rng, []time.Duration{0, s.deadline(), 100 * s.deadline(), 25 * year})
			by := time.Duration((2*s.rng.Float64() - 1) * float64(most))
			s.Log.Info("setting a clock", "node", keeper.label, "wrong_by", by)
			keeper.simulated().SetDateError(by)
		}
		return nil
	})
}

// pastDeadline is long enough for a loss to become overdue while a keeper is broken.
var pastDeadline = length{8, 10}

// withHostLoss has a host die soon after a fault of the keepers has begun, so that
// they have a repair to make, or to warn of, while it lasts.
func withHostLoss(inject func(*strike) error) func(*strike) error {
	return func(s *strike) error {
		var losing errgroup.Group
		other := s.fork()
		losing.Go(func() error {
			if other.sleep(other.draw(length{0, 2})); !other.hasSpareHost() {
				return nil
			}
			return other.carryOut(hostKill)
		})
		return errors.Join(inject(s), losing.Wait())
	}
}

// keeperRestartLoop is one fault from the first kill to the last start, as the
// keeper is never up for long enough to be counted on.
func keeperRestartLoop(s *strike) error {
	keeper, up := one(s), pick(s.rng, []length{{0.01, 0.1}, {0.1, 0.9}})
	return s.during(s.fault(keeper, record.Down), func() error {
		for until := time.Now().Add(s.draw(pastDeadline)); ; s.sleep(s.draw(up)) {
			stop, start := kill(s, keeper)
			if err := errors.Join(stop(), s.wait(length{0, 0.05})(), start()); err != nil || time.Now().After(until) || s.ctx.Err() != nil {
				return err
			}
		}
	})
}

// keepersRestartInTurn lets no keeper run for a whole grace. It takes one at a time, so three keep their quorum.
func keepersRestartInTurn(s *strike) error {
	turn := s.draw(length{0.5, 0.9}) / time.Duration(len(s.keepers))
	return s.during(s.fault(s.keepers, record.Restarts), func() error {
		for i, until := 0, time.Now().Add(s.draw(pastDeadline)); time.Now().Before(until) && s.ctx.Err() == nil; i++ {
			stop, start := kill(s, []*node{s.keepers[i%len(s.keepers)]})
			if err := errors.Join(stop(), s.wait(length{0, 0.01})(), start()); err != nil {
				return err
			}
			s.sleep(turn)
		}
		return nil
	})
}
