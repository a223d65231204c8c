package promises

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Run starts a swarm of processes, drills it and stops it. An error means that
// the drill itself failed; whether the swarm did is for the verdict to say.
func Run(ctx context.Context, o Options) (err error) {
	o.Swarm.Keepers = cmp.Or(o.Swarm.Keepers, keepersFor(o.Seed, o.Faults))
	if o.Swarm.Code == "" && o.Seed%2 == 1 {
		o.mixCodes()
	}
	p := &processes{network: o.Network, ownMounts: o.OwnMounts}
	if err := p.start(ctx, o.Swarm); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.swarm.Close()) }()
	return drill(ctx, p, o)
}

// processes is a swarm that `holdfast dev` has started.
type processes struct {
	swarm     *swarm.Swarm
	network   *netns.Network
	ownMounts bool
	adminKey  *identity.Self
	all       []*node

	counters map[record.Meter]netns.Counter // in a storm
	asker    *client.Client                 // likewise
}

func (p *processes) start(ctx context.Context, o swarm.Options) (err error) {
	if p.swarm, err = swarm.Start(ctx, o); err != nil {
		return err
	}
	for _, sn := range p.swarm.Nodes {
		p.all = append(p.all, newProcessNode(sn))
	}
	return nil
}

func newProcessNode(sn *swarm.Node) *node {
	n := &node{machine: &process{Node: sn}, role: record.Role(sn.Role), label: sn.String(), addr: sn.Addr, region: sn.Region, folder: ledger.Dir(sn.DataDir())}
	if id, err := hex.DecodeString(sn.ID); err == nil && sn.Role != swarm.Gateway {
		n.name = record.Name(id)
	}
	return n
}

func (p *processes) readKeys() (err error) {
	p.adminKey, err = config.LoadKey(filepath.Join(p.swarm.Dir, "network"))
	for _, n := range p.all {
		if err == nil && n.role != record.Gateway {
			n.self, err = config.LoadKey(n.machine.(*process).Dir)
		}
	}
	return err
}

func (p *processes) nodes() []*node        { return p.all }
func (p *processes) admin() *identity.Self { return p.adminKey }
func (p *processes) config() string        { return p.swarm.Config }
func (p *processes) gateway() string       { return p.swarm.Gateway }
func (p *processes) dial() rpc.Dial        { return nil }

func (p *processes) listen() (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") }

func (p *processes) lacks(needs need) string {
	switch {
	case needs&cuts != 0 && p.network == nil:
		return "it takes a network namespace"
	case needs&mounts != 0 && !p.ownMounts:
		return "it takes root, on Linux"
	case needs&simulator != 0:
		return "only the simulator has it"
	}
	return ""
}

func (p *processes) cut(from, to []netip.Addr, bothWays bool) (heal func() error, err error) {
	var c *netns.Cut
	switch {
	case to == nil:
		c, err = p.network.Isolate(from...)
	case bothWays:
		c, err = p.network.Partition(from, to)
	default:
		c, err = p.network.OneWay(from, to)
	}
	return c.Heal, err
}

func (p *processes) startPut(ctx context.Context, file load.File) (kill func(), err error) {
	path := filepath.Join(p.swarm.Dir, file.CID)
	if err := file.WriteFile(path); err != nil {
		return nil, err
	}
	put := p.swarm.Command(ctx, "put", path)
	return func() {
		put.Process.Kill()
		put.Wait()
		os.Remove(path)
	}, put.Start()
}

func (p *processes) addHost(ctx context.Context) (_ *node, err error) {
	host := p.swarm.AddLike(p.swarm.Hosts()[0])
	n := newProcessNode(host)
	if err = n.start(ctx); err == nil {
		n.self, err = config.LoadKey(host.Dir)
	}
	return n, err
}

// copyKeepers also cuts the copies off from the originals, whose addresses their etcd remembers.
func (p *processes) copyKeepers(ctx context.Context) (start, stop func() error, _ error) {
	originals := p.swarm.Keepers()
	var copies []*swarm.Node
	var moves []string // each old address, and then the new
	for _, keeper := range originals {
		n := p.swarm.AddLike(keeper)
		copies, moves = append(copies, n), append(moves, keeper.IP().String()+":", n.IP().String()+":")
	}
	var nodes []*node
	for i, n := range copies {
		keeper, settings := originals[i], filepath.Join(n.Dir, "keeper.toml")
		if err := errors.Join(keeper.Pause(), command("cp", "-Rp", keeper.Dir, n.Dir), keeper.Resume()); err != nil {
			return nil, nil, err
		}
		text, err := os.ReadFile(settings)
		if err := errors.Join(err, os.WriteFile(settings, []byte(strings.NewReplacer(moves...).Replace(string(text))), 0o600)); err != nil {
			return nil, nil, err
		}
		nodes = append(nodes, &node{machine: &process{Node: n}})
	}
	_, err := p.network.Partition(swarm.IPs(originals...), swarm.IPs(copies...))
	return each(nodes, func(n *node) error { return n.start(ctx) }), each(nodes, (*node).Kill), err
}

func (p *processes) setCatalogFull(ctx context.Context, full bool) error {
	dir := p.swarm.Keepers()[0].Dir
	keeper, errSettings := config.LoadKeeper(dir)
	self, errKey := config.LoadKey(dir)
	if err := errors.Join(errSettings, errKey); err != nil {
		return err
	}
	cfg := quorum.Config{Self: self, Deadline: settings.Deadline(keeper.Settings.Deadline)}
	for _, m := range keeper.Members {
		cfg.Members = append(cfg.Members, quorum.Member{Peer: rpc.Peer{ID: m.ID, Addr: m.Addr}, ClientAddr: m.ClientAddr})
	}
	etcd, err := quorum.Dial(cfg, nil)
	if err != nil {
		return err
	}
	defer etcd.Close()
	alarm := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: 1}
	if full {
		alarm.Action = etcdserverpb.AlarmRequest_ACTIVATE
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(cfg.Deadline))
	defer cancel()
	for {
		if _, err := clientv3.RetryMaintenanceClient(etcd, etcd.ActiveConnection()).Alarm(ctx, alarm); err == nil || load.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}
