package storm

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// capLinks caps the filled swarm's links, and starts the operators who restore.
// The hosts' addresses are known only once they run.
func (r *run) capLinks(ctx context.Context) (err error) {
	hosts := r.swarm.Hosts()
	r.slow = draw(r.rand(slowStream), hosts, r.shareOfHosts(r.SlowShare))
	var links []netns.Link
	for _, h := range hosts {
		rate := r.Link
		if slices.Contains(r.slow, h) {
			rate = r.slowLink()
		}
		links = append(links, netns.Link{Addr: h.IP(), Up: rate, Down: rate})
	}
	for i := range r.Restores {
		links = append(links, netns.Link{Addr: swarm.OperatorIP(i), Up: r.Link, Down: r.Link})
	}
	queue := time.Duration(ratio(r.Queue, r.Link.In(time.Second)) * float64(time.Second))
	if err := r.network.Cap(links, queue); err != nil {
		return err
	}
	if r.RoundTrip > 0 {
		if err := r.network.Delay(r.RoundTrip); err != nil {
			return err
		}
	}
	if r.betweenHosts, err = r.network.Count(swarm.IPs(hosts...), swarm.IPs(hosts...)); err != nil {
		return err
	}
	if !r.Unconfigured {
		for _, h := range r.slow {
			if err := h.RestartAs(swarm.WithFlag(h.Argv, "--link", r.slowLink().String())); err != nil {
				return err
			}
			if err := h.AwaitListening(ctx); err != nil {
				return fmt.Errorf("restart %v on a slow link: %w", h, err)
			}
		}
	}
	for i := range r.Restores {
		operator, err := r.swarm.StartGateway(ctx, swarm.OperatorIP(i))
		if err != nil {
			return fmt.Errorf("start an operator: %w", err)
		}
		r.restorers = append(r.restorers, load.NewGateway(operator.URL()))
	}
	return nil
}

// settle waits until the swarm is whole, and enters every file in the ledger.
func (r *run) settle(ctx context.Context) error {
	for start := time.Now(); ; {
		status, err := r.swarm.Status(ctx)
		there := len(status.Standing("good")) + len(status.Standing("slow"))
		if err == nil && there == r.Hosts && status.SlotsLost == 0 {
			break
		}
		if time.Since(start) > 2*r.Deadline {
			return errors.Join(err, fmt.Errorf("the swarm does not settle: %d of %d hosts are there, %d slots lost", there, r.Hosts, status.SlotsLost))
		}
		if err := load.Sleep(ctx, r.pollEvery()); err != nil {
			return err
		}
	}
	for _, f := range r.files {
		r.ledger.expect(f.CID)
	}
	return r.rollCall(ctx)
}

// chooseVictims passes over hosts with less than half the usual load, such as
// the victims of an earlier storm: losing them would be too easy.
func (r *run) chooseVictims() ([]*swarm.Node, error) {
	held, rng := r.ledger.held(), r.rand(victimStream)
	mean := func(hosts ...*swarm.Node) (bytes int64) {
		for _, h := range hosts {
			bytes += held[h.ID]
		}
		return bytes / int64(len(hosts))
	}
	least := mean(r.swarm.Hosts()...) / 2
	if r.Random > 0 {
		hosts := slices.DeleteFunc(r.swarm.Hosts(), func(h *swarm.Node) bool { return mean(h) < least })
		if len(hosts) < r.leaving() {
			return nil, fmt.Errorf("only %d hosts hold enough to be worth losing; fill a fresh swarm", len(hosts))
		}
		return draw(rng, hosts, r.leaving()), nil
	}
	// Some region is at least average, so one is always left.
	regions := slices.DeleteFunc(r.swarm.Regions(), func(hosts []*swarm.Node) bool { return mean(hosts...) < least })
	return regions[rng.IntN(len(regions))], nil
}

// leave takes the victims away, evenly spaced.
func (r *run) leave(ctx context.Context) error {
	if r.Over == 0 || len(r.victims) == 1 {
		return r.silence(r.victims...)
	}
	start, gap := time.Now(), r.deadlines(r.Over)/time.Duration(len(r.victims)-1)
	for i, victim := range r.victims {
		if err := load.Sleep(ctx, time.Until(start.Add(time.Duration(i)*gap))); err != nil {
			return err
		}
		if err := r.silence(victim); err != nil {
			return err
		}
	}
	return nil
}

// silence cuts hosts off before it kills them, so that no reset gives them away.
func (r *run) silence(hosts ...*swarm.Node) error {
	for _, h := range hosts {
		r.ledger.depart(h.ID, time.Now())
	}
	_, err := r.network.Isolate(swarm.IPs(hosts...)...)
	for _, h := range hosts {
		err = errors.Join(err, h.Kill())
	}
	r.log.Printf("gone: %v", hosts)
	return err
}

func draw(rng *rand.Rand, nodes []*swarm.Node, count int) []*swarm.Node {
	nodes = slices.Clone(nodes)
	rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:count]
}
