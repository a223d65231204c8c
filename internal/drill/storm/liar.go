package storm

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
)

// corrupt moves one ordinary host to another port, and puts a liar at its
// address until stop is called. It tells the truth until the storm: caught in the
// calm, it would spoil that instead. This is the only part of a storm that knows
// the product's keys and protocol.
func (r *run) corrupt(ctx context.Context) (stop func(), err error) {
	ordinary := slices.DeleteFunc(r.swarm.Hosts(), func(h *swarm.Node) bool {
		return slices.Contains(r.victims, h) || slices.Contains(r.slow, h)
	})
	if len(ordinary) == 0 {
		return nil, errors.New("every host that stays is slow")
	}
	host := draw(r.rand(liarStream), ordinary, 1)[0]
	self, err := config.LoadKey(host.Dir)
	if err != nil {
		return nil, err
	}
	callers, err := r.callers()
	if err != nil {
		return nil, err
	}
	hidden := netip.AddrPortFrom(host.IP(), host.Addr.Port()+1).String()
	mask := liar.New(liar.Config{Self: self, Real: hidden, Callers: callers, Told: func(liar.Vice, group.ID) { r.lies.Add(1) }})
	r.beginLying = func() { mask.Behave(liar.Conduct{Vice: liar.Sabotage}) }

	if err := host.RestartAs(swarm.WithFlag(swarm.WithFlag(host.Argv, "--listen", hidden), "--advertise", host.Addr.String())); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", host.Addr.String())
	if err != nil {
		return nil, err
	}
	r.liar = host.ID
	r.log.Printf("%v will lie to rebuilders", host)
	ctx, cancel := context.WithCancel(ctx)
	var serving sync.WaitGroup
	serving.Go(func() { mask.Serve(ctx, listener) })
	return func() { cancel(); serving.Wait() }, nil
}

// callers returns the keys of those whom a host obeys.
func (r *run) callers() ([]*identity.Self, error) {
	operator, err := config.LoadClient(r.swarm.Config)
	if err != nil {
		return nil, err
	}
	callers := []*identity.Self{operator.Self}
	for _, keeper := range r.swarm.Keepers() {
		self, err := config.LoadKey(keeper.Dir)
		if err != nil {
			return nil, err
		}
		callers = append(callers, self)
	}
	return callers, nil
}
