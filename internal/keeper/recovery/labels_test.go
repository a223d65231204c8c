package recovery

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// line returns a host's line for a shelf of the rig's group, with a label that change has edited.
func (k rig) line(h catalog.Host, signer *identity.Self, change func(*group.Label)) api.Holding {
	label := group.Label{Shelf: group.ShelfID{Group: k.Rec.ID, Index: 1}, Code: k.Rec.Code, Host: h.Peer.ID, Order: 1, Assigned: true}
	held := api.Holding{Shelf: label.Shelf, Assigned: true, Sealed: true, List: k.Rec.Contents.List}
	change(&label)
	held.Label = new(identity.Sign(signer, label))
	return held
}

func TestOnlyAKeepersLabelForThatShelfAndHostMakesAClaim(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		h, _ := k.AddHost()
		asIs := func(*group.Label) {}
		edited := func(change func(*api.Holding)) api.Holding {
			held := k.line(h, k.Self, asIs)
			change(&held)
			return held
		}
		if _, ok := k.claimByLabel(t.Context(), h, k.line(h, k.Self, asIs)); !ok {
			t.Error("a true label made no claim")
		}
		for name, held := range map[string]api.Holding{
			"another network's":     k.line(h, identity.NewNetwork().Issue(identity.Keeper, identity.Grant{}), asIs),
			"another host's":        k.line(k.Host, k.Self, asIs),
			"another seat's":        k.line(h, k.Self, func(l *group.Label) { l.Shelf.Index++ }),
			"a mere order's":        k.line(h, k.Self, func(l *group.Label) { l.Assigned = false }),
			"a forgotten chooser's": k.line(h, k.Self, func(l *group.Label) { l.ChosenBy[0] = 1 }),
			"a spoiled":             edited(func(held *api.Holding) { held.Label.Sig[0]++ }),
			"another list's":        edited(func(held *api.Holding) { held.List[0]++ }),
			"a void seal's":         edited(func(held *api.Holding) { held.Void = true }),
			"a missing":             edited(func(held *api.Holding) { held.Label = nil }),
		} {
			if _, ok := k.claimByLabel(t.Context(), h, held); ok {
				t.Errorf("%s label made a claim", name)
			}
		}
	})
}

func TestAnUnprovedSeatCountsForNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		var hosts []catalog.Host
		for range 4 {
			h, _ := k.AddHost()
			hosts = append(hosts, h)
		}
		stray := hosts[3].Num
		rec := k.write(t, k.claimBy(hosts[0], 1, 1, labelled), k.claimBy(hosts[1], 2, 1, sampled), k.claimBy(hosts[2], 3, 1, sampled))
		v := k.View()
		relied := func() []bool {
			return []bool{
				seats.Whole(rec, v.Holder), seats.HoldAll(rec, 0, v.Holder), v.SlotState(rec, 1, 0) == view.Held,
				!v.CountsOn(stray, rec, 1), !v.CountsOnTrashed(stray, rec, 1),
			}
		}
		if rec.Unproved.Count() != 1 || slices.Contains(relied(), true) || len(seats.Needs(rec, v.Holder)) > 0 {
			t.Errorf("with the seats %08b unproved, these rely on one: %v", rec.Unproved, relied())
		}
		rec = rec.Clone()
		if seats.MarkProved(rec, 1); slices.Contains(relied(), false) {
			t.Errorf("after its proof: %v", relied())
		}
	})
}

func TestALabelThatFailsItsProofKeepsNoEarlierHolderOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		honest, _ := k.AddHost()
		liar, _ := k.AddHost()
		rec := k.write(t, k.claimBy(honest, 1, 1, labelled), k.claimBy(liar, 1, 1000, labelled)).Clone()
		if rec.Seats[1].Host != liar.Num {
			t.Fatalf("the later assignment did not get the seat: %v", rec.Seats)
		}
		rec.RecoveredMS = 5
		if seats.Lose(rec, 1, 9); seats.FaultOf(rec, 1).UnixMS != 5 {
			t.Error("the loss is dated after the recovery")
		}
		held := k.line(honest, k.Self, func(*group.Label) {})
		label, _ := held.Label.Peek()
		rec, _ = Reconcile(rec, Evidence{Host: honest, Held: held, Shelf: &seats.Shown{Label: label}, Proved: true})
		if rec.Seats[1].Host != honest.Num || seats.InDoubt(rec, 1) {
			t.Errorf("the seats are %v, and %08b are unproved", rec.Seats, rec.Unproved)
		}
	})
}

func TestTheTrashIsRecordedByItsLabelsAndNeverDescribed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		k.Groups.FetchList(t.Context(), k.Rec.ID)
		h, _ := k.AddHost() // It answers no call.
		held := k.line(h, k.Self, func(*group.Label) {})
		held.Trashed, held.Assigned = true, false
		k.claims.add(hostClaims{k.Catalog.Generation().Number, h.Peer.ID, k.claimsOfTrash(h, []api.Holding{held})}, 1)
		check(t, k.writeQueuedClaims(t.Context(), 0))
		if rec, _ := k.Catalog.Group(k.Rec.ID); rec.IndexOf(h.Num) >= 0 || k.Catalog.SparesIn(k.Rec.ID).StateOf(1, h.Num) != shelves.Stray {
			t.Errorf("the seats are %v, and the spares %v", rec.Seats, k.Catalog.SparesIn(k.Rec.ID))
		}
		if spare, err := k.isSpare(t.Context(), h, held); !spare || err != nil {
			t.Errorf("the next inventory takes it for no spare: %v", err)
		}
		check(t, k.compareOne(t.Context(), h, held))
	})
}

func TestTheQueueOfClaimsGoesByTheKeepersShare(t *testing.T) {
	one := hostClaims{Seats: make([]seatClaim, 1)}
	q := claimQueue{claims: allClaims / 8}
	if q.add(one, 8) || !q.add(one, 5) {
		t.Error("one of five keepers has no more room than one of eight")
	}
	if q.claims = maxQueuedClaims; q.add(one, 1) {
		t.Error("a lone keeper's queue has no bound")
	}
}
