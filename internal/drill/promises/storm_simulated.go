package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/netip"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/unit"
	"github.com/ferrowood/holdfast/internal/sim"
)

// Simulate is [Storm.Run] in the simulator, inside a synctest bubble. The swarm's disks
// are in memory. p.Dir must exist, and gets the record.
func (p Storm) Simulate(ctx context.Context, trace io.Writer, log *log.Logger) (Figures, error) {
	network, err := p.settings().Network()
	if err := errors.Join(err, p.validate()); err != nil {
		return nil, err
	}
	if p.Aged {
		return nil, errors.New("--aged needs processes; leave out --sim")
	}
	shape := sim.Config{Settings: network, Keepers: p.Keepers, Members: 1, Hosts: p.Hosts, Regions: p.Regions, Link: perSecond(1000 * unit.Mbit), Log: trace}
	if p.Keepers >= 3 {
		shape.Members = 3
	}
	bed := new(simulatedStorm)
	if bed.simulated, err = startSimulated(ctx, p.Seed, shape, p.Dir); err != nil {
		return nil, err
	}
	defer bed.swarm.Close()
	if bed.asker, err = client.Open(bed.configPath, client.WithDialer(bed.dial())); err != nil {
		return nil, err
	}
	endpoint, _, err := bed.newOperator()
	if err != nil {
		return nil, err
	}
	archive := p.archive(log)
	if err := operator.Fill(ctx, endpoint, archive, fillAtOnce, p.Deadline, log); err != nil {
		return nil, fmt.Errorf("fill the swarm: %w", err)
	}
	figures, _, err := p.play(ctx, bed, archive, p.Dir, log)
	return figures, err
}

func perSecond(rate unit.Rate) int64 { return int64(rate.In(time.Second)) }

// simulatedStorm is a [stormbed] in memory.
type simulatedStorm struct {
	*simulated
	asker    *client.Client
	machines []netip.Addr // of the operators
	p        Storm        // once the links are capped
}

// addHost gives the new host the storm's usual link.
func (b *simulatedStorm) addHost(context.Context) (*node, error) {
	h := b.swarm.AddHost()
	h.Kill()
	b.setLink(h, b.p.Link)
	b.setDelay(h.Addr.Addr())
	h.Start()
	return b.node(h), nil
}

// setLink gives a host a link and its space, from its next start.
func (b *simulatedStorm) setLink(h *sim.Node, link unit.Rate) {
	if h.Space, h.Limit = int64(b.p.Space), perSecond(link); b.p.Unconfigured {
		h.Limit = 0
	} else if b.p.SlowUntold {
		h.Limit = perSecond(b.p.Link)
	}
	if b.p.Queue > 0 {
		h.Link = perSecond(link)
		b.swarm.Network.Cap(h.Addr.Addr(), h.Link)
	}
	b.swarm.Network.Count(h.Addr.Addr())
}

func (b *simulatedStorm) setDelay(ip netip.Addr) {
	b.swarm.Network.SetDelay(ip, max(b.p.roundTrip()/4, 50*time.Microsecond)) // A round trip passes the middle of the network twice.
}

// newOperator returns a client on a machine of its own.
func (b *simulatedStorm) newOperator() (operator.Endpoint, netip.Addr, error) {
	sockets := b.swarm.NewMachine()
	b.machines = append(b.machines, sockets.IP())
	endpoint, err := operator.OpenClient(b.configPath, client.WithDialer(sockets.Dial))
	return endpoint, sockets.IP(), err
}

// capLinks starts every node again, as a storm on processes does.
func (b *simulatedStorm) capLinks(_ context.Context, p Storm, slow []*node) (everyone operator.Endpoint, restores []operator.Endpoint, _ error) {
	network, nodes := b.swarm.Network, slices.Concat(b.swarm.Keepers, b.swarm.Hosts)
	for _, n := range nodes {
		n.Kill()
	}
	b.p = p
	for _, h := range b.swarm.Hosts {
		link := p.Link
		if slices.Contains(addrs(slow), h.Addr.Addr()) {
			link = p.slowLink()
		}
		b.setLink(h, link)
	}
	for range p.Restores {
		endpoint, ip, err := b.newOperator()
		if err != nil {
			return nil, nil, err
		}
		network.Cap(ip, perSecond(p.Link))
		restores = append(restores, endpoint)
	}
	everyone, _, err := b.newOperator()
	for _, ip := range append(b.machines, b.clients.IP()) {
		b.setDelay(ip)
	}
	for _, n := range nodes {
		b.setDelay(n.Addr.Addr())
		n.Start()
	}
	return everyone, restores, err
}

func (b *simulatedStorm) meters([]*node) (map[record.Meter]int64, error) {
	return map[record.Meter]int64{record.Wire: b.swarm.Network.Count()}, nil
}

func (b *simulatedStorm) stat(ctx context.Context, cids []string) ([]api.FileReport, error) {
	return statEach(ctx, cids, b.asker.Stat)
}

func (b *simulatedStorm) status(ctx context.Context) (api.SwarmReport, error) {
	return b.asker.Status(ctx)
}

func (b *simulatedStorm) inspect(_ context.Context, host *node) (intact []record.FileSlot, _ error) {
	err := ledger.NewDisk(host.name, host.folder, func(record.Sweep) {}).Alter(func(spots []ledger.Spot) error {
		for _, spot := range spots {
			intact = append(intact, record.FileSlot{CID: spot.Entry.CID.String(), Index: spot.Index})
		}
		return nil
	})
	return intact, err
}

func (*simulatedStorm) sample(context.Context, Storm, []*node, *record.Writer) error { return nil }
