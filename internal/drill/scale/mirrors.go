package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
)

// Mirrors has three members of etcd, each a process, feed many real catalogs in the drill. Those swap seats at a steady
// rate, and every swap leaves a standby, as when a region leaves politely. Meanwhile it times what a store asks of the catalog.
type Mirrors struct {
	Size
	Keepers int
	Rates   []float64 // of moves a second, one for each step
	For     time.Duration
	// Cores is empty, or has a list for taskset for each member. Each step is then repeated while other programs fill those.
	Cores []string
	// MemberArgv is the command that runs [RunMember], without its folder.
	MemberArgv []string
}

// Run returns each step's rate, its waits and its cost to the busiest member.
func (p Mirrors) Run(ctx context.Context, b Bench) (figures []Figure, err error) {
	if p.Keepers < 1 || p.Hosts < 100 || p.Groups < 1 || len(p.Cores) != 0 && len(p.Cores) != members {
		return nil, errors.New("there must be a keeper, a group and 100 hosts, and cores for three members or for none")
	}
	r, err := newRig(b, config.DefaultSettings, members+p.Keepers, members)
	if err != nil {
		return nil, err
	}
	defer func() { err = r.close(err) }()
	for i, member := range r.keepers[:members] {
		member.Argv = p.pinned(i, slices.Concat(p.MemberArgv, []string{"--dir", member.Dir})...)
	}
	if err := start(r.keepers[:members]...); err != nil {
		return nil, err
	}
	keepers, catalogs := make([]*standIn, p.Keepers), make([]*catalog.Catalog, p.Keepers)
	defer func() {
		for _, keeper := range keepers {
			if keeper != nil {
				keeper.stop()
			}
		}
	}()
	open := func(_ context.Context, _, i int) (err error) {
		keepers[i], catalogs[i], err = r.mirror(ctx, members+i)
		return err
	}
	// One keeper makes the catalog, and the others load it whole, which is quicker than following.
	if err := open(ctx, 0, 0); err != nil {
		return nil, err
	} else if err := r.populate(ctx, catalogs[0], p.Size, keepers[0].Self.ID()); err != nil {
		return nil, err
	}
	began := time.Now()
	if err := load.Each(ctx, consecutive(1, p.Keepers-1), p.Keepers, open); err != nil {
		return nil, err
	}
	figures = []Figure{seconds("all mirrors have loaded after", time.Since(began))}
	for _, rate := range p.Rates {
		figures = append(figures, p.step(ctx, r, catalogs, fmt.Sprintf("%.0f moves: ", rate), rate)...)
	}
	if len(p.Cores) > 0 {
		if err := p.fillCores(r); err != nil {
			return figures, err
		}
		for _, rate := range p.Rates {
			figures = append(figures, p.step(ctx, r, catalogs, fmt.Sprintf("%.0f moves, busy: ", rate), rate)...)
		}
	}
	return append(figures, mebibytes("a member's memory", r.keepers[0].Memory()), mebibytes("a member's disk", sizeOf(r.keepers[0].DataDir()))), ctx.Err()
}

func (p Mirrors) pinned(member int, argv ...string) []string {
	if len(p.Cores) == 0 {
		return argv
	}
	return append([]string{"taskset", "-c", p.Cores[member]}, argv...)
}

// fillCores starts as many programs that never wait as a member's machine has cores at the target. They stand for a worker on that machine.
func (p Mirrors) fillCores(r *rig) error {
	const coresOfAMember = 4
	for i := range members * coresOfAMember {
		r.hosts = append(r.hosts, &swarm.Node{Dir: r.dir, Argv: p.pinned(i%members, "sha256sum", "/dev/zero")})
	}
	return start(r.hosts...)
}

func (p Mirrors) step(ctx context.Context, r *rig, catalogs []*catalog.Catalog, name string, rate float64) []Figure {
	const storesASecond = 20
	r.Log.Print(name, "begun")
	arriving, stop := context.WithTimeout(ctx, p.For)
	defer stop()
	cpu, own, began := make([]time.Duration, members), swarm.OwnCPU(), time.Now()
	for i := range cpu {
		cpu[i] = r.keepers[i].CPU()
	}
	times, rng := &requestTimes{out: io.Discard}, load.NewRand(rand.Uint64(), 0)
	var stores sync.WaitGroup
	stores.Go(func() {
		load.Arrive(arriving, load.NewRand(r.Seed+7, 0), storesASecond, func() func() {
			return func() {
				began := time.Now()
				times.add("a store's calls", began, p.callAsAStore(ctx, catalogs))
			}
		})
	})
	var moved atomic.Int64
	load.Arrive(arriving, rng, rate, func() func() {
		number := rng.IntN(p.Groups)
		return func() {
			began := time.Now()
			err := p.swap(ctx, catalogs[number%len(catalogs)], r.groupID(number))
			if times.add("a swap", began, err); err == nil {
				moved.Add(1)
			}
		}
	})
	stores.Wait()
	took := time.Since(began).Seconds()
	for i := range cpu {
		cpu[i] = r.keepers[i].CPU() - cpu[i]
	}
	figures := append(times.figures(),
		Figure{"made", float64(moved.Load()) / took, "a second"}, Figure{"the busiest member", slices.Max(cpu).Seconds() / took, "cores"},
		Figure{"each mirror", (swarm.OwnCPU() - own).Seconds() / took / float64(len(catalogs)), "cores"})
	for i := range figures {
		figures[i].Name = name + figures[i].Name
	}
	return figures
}

// swap gives a random seat to a random host, under the conditions that a keeper would.
func (p Mirrors) swap(ctx context.Context, c *catalog.Catalog, id group.ID) error {
	rec, known := c.Group(id)
	if !known {
		return fmt.Errorf("a mirror lacks group %v", id)
	}
	index := rand.IntN(len(rec.Seats))
	from, _ := c.Host(rec.Seats[index].Host)
	to, _ := c.Host(1 + rand.N(group.HostNum(p.Hosts)))
	_, err := c.UpdateShelves(ctx, id, func(rec *group.Record) error {
		if rec.IndexOf(to.Num) < 0 {
			rec.Seats[index] = group.Seat{Host: to.Num, Since: rec.Version}
		}
		return nil
	}, func(t shelves.Table) shelves.Table {
		return t.Swapped(index, from.Num, to.Num, true).Shown(index, from.Num, true)
	}, from, to)
	return err
}

// callAsAStore syncs as an offer does, writes as a commit does, and syncs on the keeper that confirms it.
func (p Mirrors) callAsAStore(ctx context.Context, catalogs []*catalog.Catalog) error {
	c := catalogs[rand.IntN(len(catalogs))]
	if err := c.Sync(ctx); err != nil {
		return err
	}
	_, err := c.UpdateHost(ctx, 1+rand.N(group.HostNum(p.Hosts)), func(h *catalog.Host) error { h.FailedReadMS++; return nil })
	return errors.Join(err, catalogs[rand.IntN(len(catalogs))].Sync(ctx))
}

// RunMember runs the member of etcd in a keeper's folder until ctx ends. The network must have the default settings.
func RunMember(ctx context.Context, dir string) (err error) {
	node := &swarm.Node{Role: swarm.Keeper, Dir: dir}
	key, err := config.LoadKey(dir)
	if err != nil {
		return err
	}
	r := &rig{keepers: []*swarm.Node{node}, keys: []*identity.Self{key}}
	if r.settings, err = config.DefaultSettings.Network(); err != nil {
		return err
	}
	all, err := r.members()
	own := slices.IndexFunc(all, func(m quorum.Member) bool { return m.Peer.ID == key.ID() })
	if err != nil || own < 0 {
		return errors.Join(err, fmt.Errorf("%s is not a member's folder", dir))
	} else if node.Addr, err = netip.ParseAddrPort(all[own].Peer.Addr); err != nil {
		return err
	}
	member, err := r.member(ctx, 0)
	if err != nil {
		return err
	}
	defer member.stop()
	if <-member.ctx.Done(); ctx.Err() != nil {
		return nil
	}
	return context.Cause(member.ctx)
}
