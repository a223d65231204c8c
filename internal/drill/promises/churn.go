package promises

import (
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/app/plan/outages"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// hostLeave leaves a host running if it still has a shelf after a deadline.
func hostLeave(s *strike) error {
	hosts, err := s.keepHost()
	if err != nil {
		return err
	}
	err = s.forGood(s.fault(hosts, record.Leaving), hosts[0].leave)
	if err != nil || !s.await(func() bool { return len(hosts[0].folder.Shelves()) == 0 }) {
		return err
	}
	return s.killForGood(hosts)
}

// churn replaces a host every grace or two, for a deadline.
func churn(s *strike) error {
	var departures errgroup.Group
	for until := time.Now().Add(s.deadline()); time.Now().Before(until) && s.ctx.Err() == nil; s.sleep(s.draw(length{0.5, 2})) {
		if err := s.addHost(); err != nil {
			return errors.Join(err, departures.Wait())
		}
		other, depart := s.fork(), pick(s.rng, []func(*strike) error{hostKill, hostKill, hostLeave})
		departures.Go(func() error { return other.carryOut(depart) })
	}
	return departures.Wait()
}

func (r *run) addHost() error {
	n, err := r.swarm.addHost(r.lasting)
	if err != nil {
		return err
	}
	r.enrol(n, record.Now())
	r.background.Go(func() error { return n.disk.Watch(r.lasting) })
	r.free.giveBack(0, n)
	return nil
}

// homesOutages plays half a day of a dozen homes' outages within a deadline and a half, so that some
// strike hosts that have just covered for others. None lasts for much over a deadline, or the run would.
func homesOutages(s *strike) error {
	const homes, lasts = 12, 1.5
	mix, err := outages.Named("home")
	if err != nil {
		return err
	}
	var away errgroup.Group
	deadline, began := s.clients.Settings().Deadline, time.Now()
	for _, e := range mix.Schedule(s.rng, homes, deadline, deadline.Day()/2) {
		s.sleep(time.Until(began.Add(time.Duration(float64(e.At) / float64(deadline.Day()/2) * lasts * float64(deadline)))))
		graces := min(float64(e.Kind.Length(deadline))/float64(s.grace()), 7)
		other, inject := s.fork(), hostOut(kill, length{graces, graces})
		switch e.Kind {
		case outages.LineDown:
			inject = hostOut(cut, length{graces, graces})
		case outages.Departure:
			if inject, err = hostKill, s.addHost(); err != nil {
				return errors.Join(err, away.Wait())
			}
		}
		away.Go(func() error { return other.carryOut(inject) })
	}
	return away.Wait()
}
