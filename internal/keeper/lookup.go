package keeper

import (
	"cmp"
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// lookup answers from whatever this keeper knows, quorum or none, since a wrong
// hint costs only time. It is the word "never" that must be earned.
func (k *Keeper) lookup(ctx context.Context, _ wire.Caller, req wire.LookupRequest) ([]wire.Whereabouts, error) {
	if len(req.CIDs) > wire.MaxLookup {
		return nil, wire.Errorf(wire.Usage, "a look-up names at most %d files", wire.MaxLookup)
	}
	found := make([][]catalog.Found, len(req.CIDs))
	missed := false
	for i, cid := range req.CIDs {
		found[i] = k.catalog.Find(cid)
		missed = missed || len(found[i]) == 0
	}
	complete := (missed || req.Fresh) && k.knowsAll(ctx)

	v, reply := k.view.Load(), make([]wire.Whereabouts, len(req.CIDs))
	for i, cid := range req.CIDs {
		if req.Fresh || len(found[i]) == 0 {
			found[i] = k.catalog.Find(cid)
		}
		if req.Fresh && !complete {
			found[i] = append(found[i], k.glimpsed(cid)...)
		}
		reply[i].Never = complete && len(found[i]) == 0 && k.indexed()
		for _, c := range k.healthiestFirst(v, found[i]) {
			reply[i].Locations = append(reply[i].Locations, wire.Location{Group: c.record.ID, Place: c.place, Sources: k.sources(v, c.record)})
		}
	}
	return reply, nil
}

// copyOf is one stored copy of a file.
type copyOf struct {
	record *group.Record
	place  group.Place
	states []string // of its slots
}

// The states of a slot.
const (
	slotHeld    = "held"
	slotSuspect = "suspect"
	slotLost    = "lost"
)

func (c copyOf) count(state string) int {
	n := 0
	for _, s := range c.states {
		if s == state {
			n++
		}
	}
	return n
}

func (k *Keeper) healthiestFirst(v *view, found []catalog.Found) []copyOf {
	var copies []copyOf
	for _, f := range found {
		if rec, ok := k.catalog.Group(f.Group); ok {
			c := copyOf{record: rec, place: f.Place}
			for i := range rec.Seats {
				c.states = append(c.states, v.slotState(rec, i, f.Place.Offset))
			}
			copies = append(copies, c)
		}
	}
	slices.SortStableFunc(copies, func(a, b copyOf) int { return cmp.Compare(b.count(slotHeld), a.count(slotHeld)) })
	return copies
}

func (v *view) slotState(rec *group.Record, index int, offset int64) string {
	trouble, holder := repair.TroubleOf(rec, index), rec.Seats[index].Host
	switch {
	case trouble.Kind == group.Lost || repair.Lacks(rec, index, offset) || v.holder(holder).Presence == repair.Gone:
		return slotLost
	case trouble.Seed != slot.Seed{} || v.host(holder).standing() == wire.Silent:
		return slotSuspect
	}
	return slotHeld
}

// sources returns every host that may have some of a group's slots. Health is
// per stripe, so even a shelf that is given up for lost is worth a try.
func (k *Keeper) sources(v *view, rec *group.Record) []wire.Source {
	sources := make([]wire.Source, 0, len(rec.Seats))
	for i := range rec.Seats {
		for j, num := range repair.Holders(rec, i) {
			if h, ok := k.catalog.Host(num); ok {
				pulse := v.host(num).pulse.Standing
				troubled := v.host(num).feeble || len(h.Charges) > 0
				sound := j == 0 && repair.TroubleOf(rec, i).Kind == 0 && pulse == wire.Good && !troubled &&
					(h.Standing == wire.Good || h.Standing == wire.Leaving)
				silent := pulse == wire.Silent || h.Standing == wire.Gone
				sources = append(sources, wire.Source{Index: i, Peer: h.Peer, Doubtful: !sound, Silent: silent})
			}
		}
	}
	return sources
}
