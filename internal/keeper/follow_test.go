package keeper

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// growing is a rolled-up group of one file. The holders of its first k seats keep
// two more, which its list omits.
type growing struct {
	unindexed
	t       *testing.T
	extra   group.List
	holders []catalog.Host
	rotten  map[int64]bool // the slots that the last of them cannot prove
}

func newGrowing(t *testing.T) *growing {
	g := &growing{unindexed: newUnindexed(t), t: t, rotten: map[int64]bool{}}
	check(t, g.catalog.AddList(g.rec.ID, oneFile))
	disks := []inMemory{make(inMemory, 4*slot.Align), make(inMemory, 4*slot.Align)}
	for i, content := range []string{"one file", "another"} {
		var blocks [][]byte
		head, err := slot.Encode(twoOfFour, bytes.NewReader([]byte(content)), int64(len(content)), func(b [][]byte) error {
			blocks = [][]byte{bytes.Clone(b[0]), bytes.Clone(b[1])}
			return nil
		})
		check(t, err)
		g.extra = append(g.extra, group.Place{Offset: int64(1+i) * slot.Align, Entry: head.Entry})
		for index, disk := range disks {
			check(t, slot.Write(disk, g.extra[i].Offset, head, index, bytes.NewReader(blocks[index])))
		}
	}
	second, server := g.addHost(t)
	g.holders = []catalog.Host{g.host, second}
	g.serve(g.server, 0, bytes.NewReader(disks[0]))
	g.serve(server, 1, bytes.NewReader(disks[1]))
	var err error
	g.rec, err = g.catalog.UpdateGroup(t.Context(), g.rec.ID, func(rec *group.Record) error { rec.Seats[1].Host = second.Num; return nil })
	check(t, err)
	return g
}

func (g *growing) serve(s *wire.Server, index int, disk io.ReaderAt) {
	seal := identity.Sign(g.cfg.Self, group.Seal{Group: g.rec.ID, Contents: g.rec.Contents})
	d := wire.Description{Label: g.label(g.rec, index, g.holders[index]), Seal: &seal, Places: oneFile, Unlisted: g.extra}
	wire.Describe.Handle(s, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) { return d, nil })
	wire.Prove.Handle(s, func(_ context.Context, _ wire.Caller, q wire.Challenge) (a wire.Answer, _ error) {
		for _, offset := range q.Offsets {
			proof := []byte("no proof")
			if stored, err := slot.Open(disk, offset); err == nil && !(index == 1 && g.rotten[offset]) {
				proof, _ = stored.Prove(q.Seed, offset)
			}
			a.Proofs = append(a.Proofs, proof)
		}
		return a, nil
	})
}

// inventory has each holder show its shelf, and returns the list that comes of it.
func (g *growing) inventory() group.List {
	for index, h := range g.holders {
		held := wire.Holding{Shelf: group.ShelfID{Group: g.rec.ID, Index: index}, Sealed: true, List: g.rec.Contents.List, Unlisted: len(g.extra)}
		_, err := g.followShelves(g.t.Context(), h, []wire.Holding{held})
		check(g.t, err)
		g.chores.wait()
	}
	list, _ := g.catalog.Places(g.rec.ID)
	return list
}

func TestTheHostsWordStopsADenialAndOnlyTheirProofsListAFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		g.rotten[g.extra[0].Offset] = true
		if list := g.inventory(); !slices.Equal(list, group.List{oneFile[0], g.extra[1]}) {
			t.Errorf("the list has the offsets %v", list.Offsets())
		}
		check(t, g.catalog.NewGeneration(t.Context(), false))
		v := *g.look()
		v.Sure = true
		g.view.Store(&v)
		found, err := g.lookup(t.Context(), wire.Caller{}, wire.LookupRequest{CIDs: []slot.ContentID{g.extra[0].Entry.CID, {1}}})
		if check(t, err); found[0].Never || len(found[0].Locations) != 1 || !found[1].Never {
			t.Errorf("the unproved file and an unknown one are found as %+v", found)
		}
		if h, _ := g.catalog.Host(g.holders[1].Num); h.Strikes > 0 {
			t.Error("a host was blamed for a slot that it was never held to")
		}
	})
}

func TestAListGrowsThoughStrangersHaveFilledTheRoomForUnlistedFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		var junk group.List
		for i := range int64(group.MaxFiles) {
			junk = append(junk, group.Place{Offset: (100 + i) * slot.Align, Entry: oneFile[0].Entry})
		}
		for host := range group.HostNum(32) {
			_, err := g.catalog.SetUnlisted(t.Context(), 100+host, []catalog.Unlisted{{Shelf: group.ShelfID{Group: group.NewID()}, Host: 100 + host, Places: junk}})
			check(t, err)
		}
		// Only the allowance is left, and the first holder has more than that to show.
		g.extra = append(g.extra, junk[:catalog.UnlistedAllowance]...)
		seal := identity.Sign(g.cfg.Self, group.Seal{Group: g.rec.ID, Contents: g.rec.Contents})
		d := wire.Description{Label: g.label(g.rec, 0, g.host), Seal: &seal, Places: oneFile, Unlisted: g.extra}
		wire.Describe.Handle(g.server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) { return d, nil })
		g.holders = g.holders[:1]
		if list := g.inventory(); len(list) != 3 {
			t.Errorf("the list has the offsets %v", list.Offsets())
		}
	})
}

// With holes for those files it would not be challenged for them, and so never be found to stall.
func TestAHolderThatClaimsFilesAndGivesNoAnswerIsHeldToThem(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		staller, server := g.addHost(t)
		_, err := g.catalog.UpdateGroup(t.Context(), g.rec.ID, func(rec *group.Record) error { rec.Seats[2].Host = staller.Num; return nil })
		check(t, err)
		d := wire.Description{Label: g.label(g.rec, 2, staller), Places: g.extra[:1]}
		wire.Describe.Handle(server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) { return d, nil })
		wire.Prove.Handle(server, func(context.Context, wire.Caller, wire.Challenge) (wire.Answer, error) {
			return wire.Answer{}, wire.Errorf(wire.Unavailable, "not now")
		})
		g.inventory()
		if rec, _ := g.catalog.Group(g.rec.ID); !slices.Equal(repair.TroubleOf(rec, 2).Holes, g.extra[1:].Offsets()) {
			t.Errorf("its seat has %+v", repair.TroubleOf(rec, 2))
		}
	})
}

func TestAHostsWordOutlastsItByAWeek(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		g.holders = g.holders[:1]
		g.inventory()
		for _, days := range []time.Duration{6, 8} {
			_, err := g.catalog.UpdateHost(t.Context(), g.host.Num, func(h *catalog.Host) error {
				h.Standing, h.SinceMS = wire.Gone, time.Now().Add(-days*g.deadline.Day()).UnixMilli()
				return nil
			})
			check(t, errors.Join(err, g.expireUnlisted(t.Context())))
			if found := g.findAnywhere(g.extra[0].Entry.CID); (len(found) > 0) != (days < 7) {
				t.Errorf("after %d days, its unlisted file is found at %v", days, found)
			}
		}
	})
}

func TestNoShelfIsChallengedForFilesThatWereListedAfterItsRecordWasRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		g.inventory()
		if q, ok := g.questionFor(g.rec, 2, wire.Peer{}); ok {
			t.Errorf("by the old record, it is asked for the offsets %v", q.Places.Offsets())
		}
		rec, _ := g.catalog.Group(g.rec.ID)
		if q, ok := g.questionFor(rec, 2, wire.Peer{}); !ok || !slices.Equal(q.Places, oneFile) {
			t.Errorf("by the new one, it is asked for the offsets %v", q.Places.Offsets())
		}
	})
}

func TestAMoveThatAListOutgrewTakesItsSeatWithHoles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		to, server := g.addHost(t)
		wire.Rebuild.Handle(server, func(context.Context, wire.Caller, wire.RebuildOrder) (wire.None, error) { return wire.None{}, nil })
		v := g.view.Load()
		need, _ := v.NeedOf(g.rec, 2, v.Holder)
		mv := &move{Move: &repair.Move{Need: need, To: to.Num, Limits: v.Limits}, to: to}
		check(t, g.order(t.Context(), mv))
		g.inventory()
		g.swap(t.Context(), mv, g.rec.Seats[2], repair.Rebuilt{Index: 2, Host: to.Num, Order: mv.order})
		if rec, _ := g.catalog.Group(g.rec.ID); rec.Seats[2].Host != to.Num || !slices.Equal(repair.TroubleOf(rec, 2).Holes, g.extra.Offsets()) {
			t.Errorf("the seat is host %d's, with %+v", rec.Seats[2].Host, repair.TroubleOf(rec, 2))
		}
	})
}

// As a shelf whose host was off while the list grew, and that a lost catalog hears last.
func TestAShelfWithAShorterListTakesAVacantSeatWithHoles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newGrowing(t)
		g.inventory()
		late, _ := g.addHost(t)
		rec, _ := g.catalog.Group(g.rec.ID)
		shown := repair.Shown{Label: group.Label{Shelf: group.ShelfID{Group: rec.ID, Index: 2}}, Sealed: true, Places: oneFile, Unlisted: g.extra[:1]}
		check(t, g.restoreSeat(t.Context(), late, rec, shown))
		if rec, _ = g.catalog.Group(rec.ID); rec.Seats[2].Host != late.Num || !slices.Equal(repair.TroubleOf(rec, 2).Holes, g.extra[1:].Offsets()) {
			t.Errorf("the seat is host %d's, with %+v", rec.Seats[2].Host, repair.TroubleOf(rec, 2))
		}
	})
}
