package trash

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/audit"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/handover"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/tagging"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// claim is this service, and a stray shelf.
type claim struct {
	*Service
	*keepertest.Claim
}

func newStray(t *testing.T) claim {
	c := keepertest.NewStray(t)
	auditing := audit.New(c.Base, c.Load, c.Groups, c.Members, tagging.New(c.Base, c.Load, c.Groups))
	return claim{New(c.Base, Deps{
		Groups: c.Groups, Members: c.Members, Handover: handover.New(c.Base, c.Groups, auditing, nil, &c.Above),
	}), c}
}

// A host frees whatever the admin has signed for, and the swarm may have changed since it was shown.
func TestAPurgeThatHasBecomeUnsafeIsNotPassedOn(t *testing.T) {
	for name, c := range map[string]struct {
		change func(claim, *api.Purge)
		passed bool
	}{
		"nothing has changed":       {func(claim, *api.Purge) {}, true},
		"its file has been listed":  {func(c claim, p *api.Purge) { p.Slots = c.Shelf.List(0) }, false},
		"its shelf has no seat now": {func(_ claim, p *api.Purge) { p.Stray = false }, false},
		"another seat has been lost": {func(c claim, _ *api.Purge) {
			c.Edit(func(rec *group.Record) { rec.Faults = []group.Fault{{Index: 3, Kind: group.Lost}} })
		}, false},
		"the admin's word is wanted": {func(c claim, _ *api.Purge) {
			c.Catalog.NewGeneration(context.Background(), true)
			c.setPhase(view.Complete)
		}, false},
		"it has its seat": {func(c claim, p *api.Purge) { c.seat(p) }, true},
		"it has its seat, and another is lost": {func(c claim, p *api.Purge) {
			c.seat(p)
			c.Edit(func(rec *group.Record) { rec.Faults = []group.Fault{{Index: 3, Kind: group.Lost}} })
		}, false},
		"k hosts keep the file, and it has no other copy": {func(c claim, p *api.Purge) {
			p.Slots[0].Entry.CID[0]++
			for _, h := range []catalog.Host{c.Host, c.Stray} {
				c.Catalog.SetUnlisted(context.Background(), h.Num, []catalog.Unlisted{{Shelf: c.Shelf.ID, Host: h.Num, Places: p.Slots}})
			}
		}, false},
		"it is from lost history, and its rescue has only begun": {func(c claim, p *api.Purge) {
			p.Slots[0].Entry.CID[0]++
			c.Catalog.SetUnlisted(context.Background(), c.Stray.Num, []catalog.Unlisted{{Shelf: c.Shelf.ID, Host: c.Stray.Num, Places: p.Slots, Forgotten: true}})
			code := p.Slots[0].Entry.Code
			rescue := &group.Record{ID: group.NewID(), Code: code, Stage: group.Sealed, Contents: p.Slots.Contents(), Seats: make([]group.Seat, code.N)}
			c.Catalog.CreateGroup(context.Background(), rescue, p.Slots)
		}, false},
		"the catalog had no room to record it": {func(c claim, p *api.Purge) { c.overflow(p, 2*group.MaxFiles) }, false},
		"it is the last that had room":         {func(c claim, p *api.Purge) { c.overflow(p, 2*group.MaxFiles-1) }, true},
		"it is of a lost file":                 {func(c claim, p *api.Purge) { p.Slots = c.loseFile(); c.admitsDamage() }, false},
		"it is of a lost file, and damaged":    {func(c claim, p *api.Purge) { p.Slots = c.loseFile(); c.admitsDamage(0) }, true},
		"it is damaged, and its seat has it":   {func(c claim, p *api.Purge) { p.Slots = c.Shelf.List(0); c.admitsDamage(0) }, false},
		"the catalog may lack files":           {func(c claim, _ *api.Purge) { c.setPhase(view.Waiting) }, false},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k := newStray(t)
			nodetest.Check(t, k.Catalog.AddList(k.Catalog.MissingLists()[0], keepertest.OneFile))
			nodetest.Check(t, k.Catalog.NewGeneration(t.Context(), false))
			nodetest.Check(t, k.Catalog.Found(t.Context(), k.Catalog.Generation().Number))
			k.setPhase(view.Complete)
			var passed atomic.Bool
			api.PurgeShelf.Handle(k.StrayServer, func(context.Context, rpc.Caller, api.PurgeOrder) (rpc.None, error) {
				passed.Store(true)
				return rpc.None{}, nil
			})
			unlisted := k.Shelf.Slots[0].Place
			unlisted.Offset = k.Rec.Contents.End
			p := api.Purge{Label: k.Shelf.Label(5), Slots: group.List{unlisted}, Stray: true}
			c.change(k, &p)
			if _, err := k.purge(t.Context(), rpc.Caller{}, identity.Sign(k.Network.Admin, p)); passed.Load() != c.passed {
				t.Errorf("passed on: %v (%v)", passed.Load(), err)
			}
		})
	}
}

func (c claim) setPhase(phase view.Phase) {
	v := *c.View()
	v.Session, v.Phase, v.Generation, v.Heard = 1, phase, c.Catalog.Generation(), time.Now()
	c.SetView(&v)
}

// seat gives the stray its seat, and makes the purge one of a shelf that has a seat.
func (c claim) seat(p *api.Purge) {
	p.Stray = false
	c.Edit(func(rec *group.Record) { rec.Seats[c.Shelf.ID.Index].Host = c.Stray.Num })
}

// loseFile gives every seat a hole for the first file, and returns its place.
func (c claim) loseFile() group.List {
	c.Edit(func(rec *group.Record) {
		for i := range rec.Seats {
			seats.AddHoles(rec, i, []int64{0}, 1)
		}
	})
	return c.Shelf.List(0)
}

func (c claim) admitsDamage(offsets ...int64) {
	api.ListDamage.Handle(c.StrayServer, func(context.Context, rpc.Caller, group.ShelfID) ([]int64, error) { return offsets, nil })
}

// overflow has the stray's host show more unlisted files than are recorded, with so many before the one to be purged.
func (c claim) overflow(p *api.Purge, before int) {
	junk := catalog.Unlisted{Shelf: group.ShelfID{Group: group.NewID()}, Host: c.Stray.Num, Places: slices.Repeat(keepertest.OneFile, before)}
	p.Slots[0].Entry.CID[0]++
	c.Catalog.SetUnlisted(context.Background(), c.Stray.Num, []catalog.Unlisted{junk, {Shelf: c.Shelf.ID, Host: c.Stray.Num, Places: p.Slots}, junk})
}
