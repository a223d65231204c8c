package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// Storm takes a region from a made-up swarm, and moves all of its shelves with
// the real planner, catalog and etcd, all inside the drill. Rebuilds take no
// time, and the drill makes each swap under the conditions that a keeper would.
type Storm struct {
	Size
	Members int
}

// Run returns how fast moves were planned and committed, and how far etcd grew.
func (p Storm) Run(ctx context.Context, b Bench) (figures []Figure, err error) {
	r, err := newRig(b, config.DefaultSettings, p.Members+1, p.Members)
	if err != nil {
		return nil, err
	}
	defer func() { err = r.close(err) }()
	for i := range p.Members {
		member, err := r.member(ctx, i)
		if err != nil {
			return nil, err
		}
		defer member.stop()
	}
	keeper, c, err := r.mirror(ctx, p.Members)
	if err != nil {
		return nil, err
	}
	defer keeper.stop()
	if err := r.populate(ctx, c, p.Size, keeper.Self.ID()); err != nil {
		return nil, err
	}
	calm, began, cpu := sizeOf(r.keepers[0].DataDir()), time.Now(), swarm.OwnCPU()

	m := newStormKeeper(r, c)
	lost, err := m.strike(ctx, "region-0")
	if err != nil {
		return nil, err
	}
	b.Log.Printf("moving %d shelves", lost)
	if err := m.heal(ctx, r, lost); err != nil {
		return nil, err
	}
	return []Figure{
		{"shelves moved", float64(lost), ""},
		{"moves", float64(lost) / time.Since(began).Seconds(), "a second"},
		{"moves", float64(lost) / (swarm.OwnCPU() - cpu).Seconds(), "per CPU-second of the planner, catalog and all members"},
		seconds("listing and ordering needs", m.listing), seconds("drawing hosts", m.drawing),
		mebibytes("a member's disk before", calm), mebibytes("a member's disk after", sizeOf(r.keepers[0].DataDir())),
	}, nil
}

// stormKeeper is a keeper's part in a storm, less all its talk with hosts.
type stormKeeper struct {
	catalog *catalog.Catalog
	planner *planner.Planner
	swarm   planner.Swarm

	moved            int
	listing, drawing time.Duration
}

func newStormKeeper(r *rig, c *catalog.Catalog) *stormKeeper {
	return &stormKeeper{catalog: c, planner: planner.New(r.settings.Deadline, load.NewRand(r.Seed+3, 0))}
}

// strike marks a region's hosts as gone, and returns how many shelves they held.
func (m *stormKeeper) strike(ctx context.Context, region string) (shelves int, err error) {
	victims := slices.DeleteFunc(m.catalog.Hosts(), func(h catalog.Host) bool { return h.Region != region })
	for _, h := range victims {
		shelves += m.catalog.ShelfCount(h.Num)
	}
	return shelves, load.Each(ctx, victims, 64, func(ctx context.Context, _ int, h catalog.Host) error {
		return persist(ctx, func() error {
			_, err := m.catalog.UpdateHost(ctx, h.Num, func(h *catalog.Host) error {
				h.Standing, h.SinceMS = api.Gone, time.Now().UnixMilli()
				return nil
			})
			return err
		})
	})
}

// countHosts gives every host that is left room for two rebuilds at a time.
func (m *stormKeeper) countHosts(r *rig) {
	hosts := m.catalog.Hosts()
	m.swarm = planner.Swarm{Hosts: make([]planner.Host, len(hosts)+1), Group: m.catalog.Group}
	var left []placement.Host
	for _, h := range hosts {
		if h.Standing == api.Good {
			left = append(left, placement.Host{Num: h.Num, Machine: h.Machine, Region: h.Region, Weight: 1})
			m.swarm.Hosts[h.Num] = planner.Host{Host: left[len(left)-1], Member: true, Reachable: true, Free: 1 << 40, Spare: 2, AsOf: time.Now()}
		}
	}
	m.swarm.Pool, m.swarm.Limits = placement.NewPool(left), placement.Tightest(r.settings.Code, left)
}

func (m *stormKeeper) holder(num group.HostNum) seats.Holder {
	if m.swarm.Hosts[num].Member {
		return seats.Holder{}
	}
	return seats.Holder{Presence: seats.Gone}
}

// heal ends when no group in the catalog needs anything, which must take one move
// for each lost shelf.
func (m *stormKeeper) heal(ctx context.Context, r *rig, lost int) error {
	for m.countHosts(r); ; {
		began := time.Now()
		var queue []seats.Need
		for rec := range m.catalog.Groups() {
			queue = append(queue, seats.Needs(rec, m.holder)...)
		}
		queue = m.planner.Queue(time.Now(), queue, false)
		if m.listing += time.Since(began); len(queue) == 0 {
			break
		}
		for len(queue) > 0 {
			var moves []*planner.Move
			began := time.Now()
			moves, queue = m.planner.Dispatch(began, m.swarm, queue)
			if m.drawing += time.Since(began); len(moves) == 0 {
				return fmt.Errorf("no host will take any of %d shelves", len(queue))
			}
			if err := m.commit(ctx, moves); err != nil {
				return err
			}
		}
	}
	if m.moved != lost {
		return fmt.Errorf("%d moves were made for %d lost shelves", m.moved, lost)
	}
	return nil
}

func (m *stormKeeper) commit(ctx context.Context, moves []*planner.Move) error {
	err := load.Each(ctx, moves, writers, func(ctx context.Context, _ int, mv *planner.Move) error {
		return persist(ctx, func() error { return m.swap(ctx, mv) })
	})
	for _, mv := range moves {
		m.planner.Release(time.Now(), mv, 2)
		m.planner.End(time.Now(), mv, planner.Healed)
	}
	m.moved += len(moves)
	return err
}

var errMoved = errors.New("an earlier try got through")

func (m *stormKeeper) swap(ctx context.Context, mv *planner.Move) error {
	from, _ := m.catalog.Host(mv.Holder)
	to, _ := m.catalog.Host(mv.To)
	_, err := m.catalog.UpdateGroup(ctx, mv.Shelf.Group, func(rec *group.Record) error {
		if rec.Seats[mv.Shelf.Index].Host == mv.To {
			return errMoved
		} else if !mv.Limits.Admits(m.swarm.Seated(rec, mv.Shelf.Index), m.swarm.Hosts[mv.To].Host) {
			return fmt.Errorf("the move of shelf %v breaks the placement limits", mv.Shelf)
		}
		_, err := seats.Swap(rec, seats.Rebuilt{Index: mv.Shelf.Index, Host: mv.To, Order: rec.Version - 1}, mv.Need)
		return err
	}, from, to)
	if err == errMoved {
		return nil
	}
	return err
}
