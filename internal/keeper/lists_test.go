package keeper

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/examine"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

var (
	twoOfFour, _ = erasure.NewCode(erasure.ReedSolomon, 2, 4)
	oneFile      = group.List{{Entry: slot.Entry{Size: 1000, Code: twoOfFour}}}
)

// unindexed is a keeper that has yet to get a group's packing list, and the
// group's one host, which has it.
type unindexed struct {
	*Keeper
	server  *wire.Server
	host    catalog.Host
	rec     *group.Record
	network wiretest.Network
}

func newUnindexed(t *testing.T) unindexed {
	simtest.Parallel(t)
	k, network := bareKeeper(t)
	node := wiretest.Start(t, network.Anyone())
	wire.Describe.Handle(node.Server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) {
		return wire.Description{Places: oneFile}, nil
	})
	h, err := k.catalog.AddHost(t.Context(), catalog.Host{Peer: node.Peer, Standing: wire.Good})
	check(t, err)
	rec := &group.Record{ID: group.NewID(), Code: twoOfFour, Stage: group.RolledUp, Contents: oneFile.Contents(), Seats: make([]group.Seat, twoOfFour.N)}
	rec.Seats[0].Host = h.Num
	check(t, k.catalog.CreateGroup(t.Context(), rec, nil))
	k.roster.hosts[h.Num].pulse.Standing = wire.Good
	k.look()
	return unindexed{k, node.Server, h, rec, network}
}

// addHost enrols one more host, which has no seat.
func (k unindexed) addHost(t *testing.T) (catalog.Host, *wire.Server) {
	node := wiretest.Start(t, k.network.Anyone())
	h, err := k.catalog.AddHost(t.Context(), catalog.Host{Peer: node.Peer, Standing: wire.Good})
	check(t, err)
	k.roster.hosts[h.Num].pulse.Standing = wire.Good
	k.recount()
	return h, node.Server
}

// recount renews the view's hosts, however lately they were counted.
func (k unindexed) recount() {
	v := *k.view.Load()
	k.count(&v, k.view.Load(), k.roster.clock.Now())
	k.view.Store(&v)
}

func TestAChallengeDoesNotWaitForTheIndexToFill(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		wire.Prove.Handle(k.server, func(context.Context, wire.Caller, wire.Challenge) (wire.Answer, error) {
			return wire.Answer{}, wire.Errorf(wire.NotFound, "deleted")
		})
		if got := k.challenge(t.Context(), &hearing{}, k.host, k.roster.hosts[k.host.Num].watch, k.rec.ID); got != judge.Admitted {
			t.Errorf("the challenge of a deleted shelf was %v", got)
		}
	})
}

// A host that was gone is good again only once it has proved its shelves, and that takes their lists.
func TestAListIsFetchedFromAnyHostInReach(t *testing.T) {
	for name, standing := range map[string]struct{ inCatalog, byPings wire.Standing }{
		"back from being gone": {wire.Gone, wire.Good},
		"slow":                 {wire.Good, wire.Slow},
		"leaving":              {wire.Leaving, wire.Good},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k := newUnindexed(t)
			_, err := k.catalog.UpdateHost(t.Context(), k.host.Num, func(h *catalog.Host) error {
				h.Standing = standing.inCatalog
				return nil
			})
			check(t, err)
			k.roster.hosts[k.host.Num].pulse.Standing = standing.byPings
			k.look()
			k.recount()
			check(t, k.fetchLists(t.Context()))
		})
	}
}

// Its seats owe nothing, so no shelf need have its list, and its files are found elsewhere.
func TestTheIndexIsCompleteWithoutTheListOfAGroupThatIsAllRetired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		retired := group.WriteOffs{{Cause: group.Retired, Slots: group.AllIndexes(twoOfFour.N)}}
		miscoded := group.WriteOffs{{Cause: group.Miscoded, Slots: group.AllIndexes(1)}}
		for _, offs := range []group.WriteOffs{miscoded, retired, nil} {
			_, err := k.catalog.UpdateGroup(t.Context(), k.rec.ID, func(rec *group.Record) error { rec.WriteOffs = offs; return nil })
			check(t, err)
			if got := k.catalog.Indexed(); got != (offs != nil && offs[0].Cause == group.Retired) || !k.catalog.Lacks(k.rec.ID) {
				t.Errorf("with write-offs %v, complete: %v, and the list is wanted: %v", offs, got, k.catalog.Lacks(k.rec.ID))
			}
		}
	})
}

func TestAListIsTakenFromALeftoverShelfThatAnInventoryFinds(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		k.roster.hosts[k.host.Num].pulse.Standing = wire.Silent
		other, server := k.addHost(t)
		wire.Describe.Handle(server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) {
			return wire.Description{Label: k.label(k.rec, 1, other), Places: oneFile}, nil
		})
		_, err := k.followShelves(t.Context(), other, []wire.Holding{{Shelf: group.ShelfID{Group: k.rec.ID, Index: 1}}})
		if err != nil || !k.catalog.Indexed() {
			t.Errorf("the index is complete: %v (%v)", k.catalog.Indexed(), err)
		}
	})
}

func TestAMoveDoesNotWaitForTheIndexToFill(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		wire.Rebuild.Handle(k.server, func(context.Context, wire.Caller, wire.RebuildOrder) (wire.None, error) { return wire.None{}, nil })
		need, _ := k.view.Load().NeedOf(k.rec, 1, k.view.Load().Holder)
		check(t, k.order(t.Context(), &move{Move: &repair.Move{Need: need, To: k.host.Num}, to: k.host}))
	})
}

func TestAChargeIsNotDroppedForWantOfItsList(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		charge := catalog.Charge{Group: k.rec.ID}
		check(t, k.charge(t.Context(), k.host, charge))
		k.withWatch(k.host.Num, nil, func(h *host, _ judge.Time) { h.watch = nil }) // so no trial can be judged
		err := k.try(t.Context(), k.host, charge, nil)
		if h, _ := k.catalog.Host(k.host.Num); !slices.Contains(h.Charges, charge) {
			t.Errorf("the charge was withdrawn untried (%v)", err)
		}
	})
}

func TestAnAnswerFarLongerThanItsQuestionAllowsIsNotRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		wire.Prove.Handle(k.server, func(context.Context, wire.Caller, wire.Challenge) (wire.Answer, error) {
			return wire.Answer{Proofs: [][]byte{make([]byte, 1<<20)}}, nil
		})
		if a, err := k.examiner.Ask(t.Context(), k.client, examine.NewQuestion(k.host.Peer, group.ShelfID{Group: k.rec.ID}, oneFile)); err == nil {
			t.Errorf("a mebibyte was read for one proof, and judged: %v", a.Slots)
		}
	})
}

func TestAChallengeIsPassedBeforeAMissingListIsPutBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		check(t, k.catalog.AddList(k.rec.ID, oneFile))
		wire.Prove.Handle(k.server, func(context.Context, wire.Caller, wire.Challenge) (wire.Answer, error) { return wire.Answer{}, nil })
		sent := make(chan struct{})
		wire.SealShelf.Handle(k.server, func(ctx context.Context, _ wire.Caller, _ wire.SealOrder) (wire.None, error) {
			close(sent)
			<-ctx.Done()
			return wire.None{}, ctx.Err()
		})
		held, _ := holdingOf(k.rec, k.host.Num)
		q := examine.NewQuestion(k.host.Peer, held.shelf, nil)
		q.List = &k.rec.Contents
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if got := k.attempt(ctx, held, q).Slots; got != judge.Passed || ctx.Err() != nil {
			t.Fatalf("the challenge was %v (%v)", got, ctx.Err())
		}
		select {
		case <-sent:
		case <-ctx.Done():
			t.Fatal("the list was never sent")
		}
	})
}
