package keeper

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// claim is a seat, its honest holder, and a stray with a later order. The catalog
// has forgotten both orders, and both shelves show the seal.
type claim struct {
	unindexed
	t       *testing.T
	shelf   *shelftest.Shelf
	stray   catalog.Host
	strays  *wire.Server
	dropped *atomic.Bool
}

func newClaim(t *testing.T) claim {
	k := newUnindexed(t)
	c := claim{unindexed: k, t: t, shelf: shelftest.New(k.cfg.Self, identity.ID{}, 1000, 2000), dropped: new(atomic.Bool)}
	c.stray, c.strays = k.addHost(t)
	list := c.shelf.List(0, 1)
	c.rec = &group.Record{ID: c.shelf.ID.Group, Code: twoOfFour, Stage: group.RolledUp, Contents: list.Contents(), Seats: make([]group.Seat, twoOfFour.N)}
	c.rec.Seats[shelftest.Index].Host = k.host.Num
	check(t, k.catalog.CreateGroup(t.Context(), c.rec, list))
	c.furnish(c.server, c.host, 1)
	c.furnish(c.strays, c.stray, 5)
	return c
}

// furnish gives a host the whole shelf.
func (c claim) furnish(s *wire.Server, h catalog.Host, order uint32) {
	c.shelf.Host = h.Peer.ID
	seal, _ := c.shelf.Seal(0, 0, 1)
	d := wire.Description{Label: c.shelf.SignedLabel(order), Seal: &seal, Places: c.shelf.List(0, 1)}
	wire.Describe.Handle(s, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) { return d, nil })
	wire.DropShelf.Handle(s, func(context.Context, wire.Caller, identity.Signed[wire.Drop]) (wire.DropReply, error) {
		c.dropped.Store(true)
		return wire.DropReply{}, nil
	})
	c.proves(s, func([][]byte) error { return nil })
}

type inMemory []byte

func (m inMemory) WriteAt(p []byte, at int64) (int, error) { return copy(m[at:], p), nil }

// proves has a host answer challenges with what spoil leaves of the true proofs.
func (c claim) proves(s *wire.Server, spoil func(proofs [][]byte) error) {
	disk, list := make(inMemory, c.rec.Contents.End), c.shelf.List(0, 1).Encode()
	for _, s := range c.shelf.Slots {
		check(c.t, slot.Write(disk, s.Offset, s.Head, shelftest.Index, s.Reader()))
	}
	wire.Prove.Handle(s, func(_ context.Context, _ wire.Caller, q wire.Challenge) (wire.Answer, error) {
		a := wire.Answer{List: group.ProveList(list, q.Seed)}
		for _, offset := range q.Offsets {
			stored, _ := slot.Open(bytes.NewReader(disk), offset)
			proof, _ := stored.Prove(q.Seed, offset)
			a.Proofs = append(a.Proofs, proof)
		}
		return a, spoil(a.Proofs)
	})
}

func (c claim) edit(change func(*group.Record)) {
	_, err := c.catalog.UpdateGroup(c.t.Context(), c.rec.ID, func(rec *group.Record) error { change(rec); return nil })
	check(c.t, err)
}

// find has an inventory find the stray, during the survey or after it.
func (c claim) find(sure bool) {
	v := *c.view.Load()
	v.Surveyed = sure
	c.view.Store(&v)
	c.settle(c.t.Context(), c.stray, wire.Holding{Shelf: c.shelf.ID, Sealed: true})
}

// want checks the seat's trouble, and who is a source for it, its holder first.
func (c claim) want(trouble group.TroubleKind, hosts ...catalog.Host) {
	c.t.Helper()
	rec, _ := c.catalog.Group(c.rec.ID)
	sources := c.sources(c.view.Load(), rec, true)
	if !slices.EqualFunc(sources, hosts, func(s wire.Source, h catalog.Host) bool { return s.Peer == h.Peer }) ||
		repair.TroubleOf(rec, shelftest.Index).Kind != trouble || c.dropped.Load() {
		c.t.Errorf("the seat is host %d's, with troubles %+v; a shelf was dropped: %v", rec.Seats[shelftest.Index].Host, rec.Troubles, c.dropped.Load())
	}
}

func forge(proofs [][]byte) error { proofs[1][0]++; return nil }

func lose(rec *group.Record) { repair.Lose(rec, shelftest.Index, 1) }

// A liar that kept only the order for a rebuild looks like an honest host whose
// shelf is damaged, and that may be one of its group's last k.
func TestAStrayIsASourceOnItsWordButTakesASeatOnlyOnAProof(t *testing.T) {
	for name, seat := range map[string]struct {
		prepare func(claim)
		sure    bool
		trouble group.TroubleKind
	}{
		"a sealed holder, in the survey": {func(claim) {}, false, group.Holed},
		"a lost shelf":                   {func(c claim) { c.edit(lose) }, true, group.Lost},
		"a holder that does not answer": {func(c claim) {
			wire.Describe.Handle(c.server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) {
				return wire.Description{}, wire.Errorf(wire.Unavailable, "not now")
			})
		}, true, group.Holed},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			c := newClaim(t)
			seat.prepare(c)
			for _, spoil := range []func([][]byte) error{
				func([][]byte) error { return wire.Errorf(wire.NotFound, "no slots at all") },
				func([][]byte) error { return wire.Errorf(wire.Unavailable, "not now") },
				func(proofs [][]byte) error { proofs[1] = nil; return nil }, // a hole, or rot
				forge,
			} {
				c.proves(c.strays, spoil)
				c.find(seat.sure)
				c.chores.wait()
				c.want(seat.trouble, c.host, c.stray)
				c.chores.failed = recent[choreKey]{} // so that it is asked again at once
			}
			c.proves(c.strays, func([][]byte) error { return nil })
			c.find(seat.sure)
			c.chores.wait()
			c.want(0, c.stray)
		})
	}
}

func TestASlowStrayIsASourceWhileItsProofIsAwaited(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c, answer := newClaim(t), make(chan struct{})
		c.proves(c.strays, func([][]byte) error { <-answer; return nil })
		c.find(false)
		c.want(group.Holed, c.host, c.stray)
		close(answer)
		c.chores.wait()
		c.want(0, c.stray)
	})
}

// After the survey its claim is no longer the better one.
func TestAStrayThatFailedItsProofIsKeptUntilTheSeatIsMended(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		c.proves(c.strays, func(proofs [][]byte) error { proofs[1] = nil; return nil })
		c.find(false)
		c.chores.wait()
		c.find(true)
		c.want(group.Holed, c.host, c.stray)

		c.edit(func(rec *group.Record) {
			repair.Swap(rec, repair.Rebuilt{Index: shelftest.Index, Host: c.host.Num, Order: rec.Version}, repair.Need{Reason: repair.Holed})
		})
		c.fillSeats()
		if c.find(true); !c.dropped.Load() {
			t.Error("it outlasts the mend")
		}
	})
}

// As when a liar was first to show a seal, and had the seat while it was vacant.
func TestAStrayThatWasFencedOutIsASourceOnceItsSeatIsLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		c.edit(func(rec *group.Record) { repair.Fence(rec, shelftest.Index, 9); lose(rec) })
		c.find(true)
		c.want(group.Lost, c.host, c.stray)
	})
}

func TestAClaimIsHeardInTheSurveyThoughStallersFillTheRoom(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		for i := range claimChore.limit {
			c.do(claimChore, i, func(ctx context.Context) error { <-ctx.Done(); return nil })
		}
		c.find(false)
		c.want(0, c.stray)
	})
}

func TestAForgedClaimEarnsOneStrike(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		c.proves(c.strays, forge)
		for range 3 {
			c.find(false)
			c.chores.wait()
			c.chores.failed = recent[choreKey]{}
		}
		if h, _ := c.catalog.Host(c.stray.Num); h.Strikes != 1 {
			t.Errorf("it has %d strikes", h.Strikes)
		}
	})
}

func TestAStrayThatWasFencedOutIsASourceOnceItsSeatsHolderIsGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		c.edit(func(rec *group.Record) { repair.Fence(rec, shelftest.Index, 9) })
		_, err := c.catalog.UpdateHost(t.Context(), c.host.Num, func(h *catalog.Host) error { h.Standing = wire.Gone; return nil })
		check(t, err)
		c.look()
		c.find(true)
		if rec, _ := c.catalog.Group(c.rec.ID); !slices.Contains(repair.Holders(rec, shelftest.Index), c.stray.Num) || c.dropped.Load() {
			t.Errorf("troubles: %+v; it was dropped: %v", rec.Troubles, c.dropped.Load())
		}
	})
}

func TestASeatThatWasHealedMeanwhileIsNotDisputed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		successor, _ := c.addHost(t)
		seen, _ := c.catalog.Group(c.rec.ID)
		c.edit(func(rec *group.Record) {
			repair.Swap(rec, repair.Rebuilt{Index: shelftest.Index, Host: successor.Num, Order: rec.Version}, repair.Need{Reason: repair.Lost})
		})
		c.dispute(t.Context(), c.stray, seen, shelftest.Index)
		c.want(0, successor)
	})
}
