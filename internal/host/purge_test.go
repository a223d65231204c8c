package host

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// signPurge has the admin sign for a shelf's unlisted slots, as the host shows them now.
func (r *rig) signPurge(s *shelftest.Shelf) api.PurgeOrder {
	d := must(order(r, api.Describe, s.ID))
	return api.PurgeOrder{Purge: identity.Sign(r.network.Admin, api.Purge{Label: must(d.Label.Peek()), Slots: d.Unlisted, Nonce: d.PurgeNonce})}
}

// The keeper that carries a purge can hold it back, or send it again, and it can take
// any slot off a shelf's packing list.
func TestAnOldPurgeFreesNoSlotThatHasBeenReliedOnSince(t *testing.T) {
	confirm := func(r *rig, s *shelftest.Shelf) {
		must(api.Confirm.Do(r.t.Context(), r.asOperator, r.peer, api.Confirmation{Shelf: s.ID, Places: s.List(1)}))
	}
	for name, since := range map[string]func(*rig, *shelftest.Shelf, api.PurgeOrder){
		"obeyed, and the slot copied back": func(r *rig, s *shelftest.Shelf, purge api.PurgeOrder) {
			must(order(r, api.PurgeShelf, purge))
			r.wantProofs(s, "+-!")
			sh := must(r.host.store.Get(s.ID))
			defer sh.Close()
			r.want("", sh.Restore(s.Slots[1].Place, s.Slots[1].Head, s.Slots[1].Write))
		},
		"held back, and a store acknowledged": func(r *rig, s *shelftest.Shelf, _ api.PurgeOrder) { confirm(r, s) },
		"held back, and the file listed for a while": func(r *rig, s *shelftest.Shelf, _ api.PurgeOrder) {
			r.want("", r.seal(s, 4, 0, 1))
			r.wantProofs(s, "+++")
			r.want("", r.seal(s, 5, 0))
		},
		"held back through a store and a restart": func(r *rig, s *shelftest.Shelf, _ api.PurgeOrder) {
			confirm(r, s)
			r.restart()
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			r := newRig(t, time.Hour)
			s := r.stock(5000, 6000)
			r.wantProofs(s, "+++")
			r.want("", r.seal(s, 3, 0))
			old := r.signPurge(s)
			since(r, s, old)

			r.want(rpc.Conflict, errOf(order(r, api.PurgeShelf, old)))
			r.signPurge(s) // Showing the slot again does not revive the old order.
			r.want(rpc.Conflict, errOf(order(r, api.PurgeShelf, old)))
			r.wantProofs(s, "++!")

			fresh := r.signPurge(s)
			must(order(r, api.Prove, api.Challenge{Shelf: s.ID, Offsets: []int64{s.Slots[0].Offset}}))
			r.signPurge(s) // as an inventory may
			must(order(r, api.PurgeShelf, fresh))
			r.wantProofs(s, "+-!")
		})
	}
}

func TestAnOldPurgeSendsNoStrayShelfToTheTrash(t *testing.T) {
	for name, since := range map[string]func(*rig, *shelftest.Shelf, api.PurgeOrder){
		"obeyed, and the shelf brought back": func(r *rig, _ *shelftest.Shelf, purge api.PurgeOrder) {
			must(order(r, api.PurgeShelf, purge))
			r.want("", r.untrash(r.network.Admin, 1))
		},
		"held back, and a store acknowledged": func(r *rig, s *shelftest.Shelf, _ api.PurgeOrder) {
			must(r.confirm(api.Confirmation{Shelf: s.ID, Places: s.List(0)}))
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			r := newRig(t, time.Hour)
			s := r.stock(5000)
			old := api.PurgeOrder{
				Purge: identity.Sign(r.network.Admin, api.Purge{Label: s.Label(1), Slots: s.List(0), Stray: true, Nonce: r.waiverNonce(s, 1)}),
				Drop:  new(identity.Sign(r.keeper, api.Drop{Label: s.Label(1)})),
			}
			since(r, s, old)
			r.waiverNonce(s, 1) // Showing the slot again does not revive the old order.
			r.want(rpc.Conflict, errOf(order(r, api.PurgeShelf, old)))
			r.wantProofs(s, "++")
		})
	}
}

func TestAPurgeOfAShelfThatHasItsSeatCanBeUndone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Hour)
		s := r.stock(5000, 6000)
		r.wantProofs(s, "+++")
		r.want("", r.seal(s, 3, 0))
		must(order(r, api.PurgeShelf, r.signPurge(s)))
		r.want("", r.untrash(r.network.Admin, 1))
		if len(must(order(r, api.Describe, s.ID)).Unlisted) == 0 {
			t.Error("untrash did not bring the purged slot back")
		}
		r.wantProofs(s, "++!") // The packing list still omits it.
	})
}
