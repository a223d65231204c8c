package host

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

// signPurge has the admin sign for a shelf's unlisted slots, as the host shows them now.
func (r *rig) signPurge(s *shelftest.Shelf) wire.PurgeOrder {
	d := must(order(r, wire.Describe, s.ID))
	return wire.PurgeOrder{Purge: identity.Sign(r.network.Admin, wire.Purge{Label: must(d.Label.Peek()), Slots: d.Unlisted, Nonce: d.PurgeNonce})}
}

// The keeper that carries a purge can hold it back, or send it again, and it can take
// any slot off a shelf's packing list.
func TestAnOldPurgeFreesNoSlotThatHasBeenReliedOnSince(t *testing.T) {
	confirm := func(r *rig, s *shelftest.Shelf) {
		must(wire.Confirm.Do(r.t.Context(), r.asOperator, r.peer, wire.Confirmation{Shelf: s.ID, Places: s.List(1)}))
	}
	for name, since := range map[string]func(*rig, *shelftest.Shelf, wire.PurgeOrder){
		"obeyed, and the slot copied back": func(r *rig, s *shelftest.Shelf, purge wire.PurgeOrder) {
			must(order(r, wire.PurgeShelf, purge))
			r.wantProofs(s, "+-!")
			sh := must(r.host.store.Get(s.ID))
			defer sh.Close()
			r.want("", sh.Restore(s.Slots[1].Place, s.Slots[1].Head, s.Slots[1].Write))
		},
		"held back, and a store acknowledged": func(r *rig, s *shelftest.Shelf, _ wire.PurgeOrder) { confirm(r, s) },
		"held back, and the file listed for a while": func(r *rig, s *shelftest.Shelf, _ wire.PurgeOrder) {
			r.want("", r.seal(s, 4, 0, 1))
			r.wantProofs(s, "+++")
			r.want("", r.seal(s, 5, 0))
		},
		"held back through a store and a restart": func(r *rig, s *shelftest.Shelf, _ wire.PurgeOrder) {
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

			r.want(wire.Conflict, errOf(order(r, wire.PurgeShelf, old)))
			r.signPurge(s) // Showing the slot again does not revive the old order.
			r.want(wire.Conflict, errOf(order(r, wire.PurgeShelf, old)))
			r.wantProofs(s, "++!")

			fresh := r.signPurge(s)
			must(order(r, wire.Prove, wire.Challenge{Shelf: s.ID, Offsets: []int64{s.Slots[0].Offset}}))
			r.signPurge(s) // as an inventory may
			must(order(r, wire.PurgeShelf, fresh))
			r.wantProofs(s, "+-!")
		})
	}
}
