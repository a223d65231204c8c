package host

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func (r *rig) untrash(signer *identity.Self, number uint64) error {
	return errOf(order(r, api.RestoreTrash, identity.Sign(signer, api.UntrashOrder{Number: number})))
}

// waiverNonce orders a drop with no successor, as a keeper does to show a purge.
func (r *rig) waiverNonce(s *shelftest.Shelf, label uint32) uint64 {
	return must(order(r, api.DropShelf, identity.Sign(r.keeper, api.Drop{Label: s.Label(label)}))).PurgeNonce
}

func TestNoOtherShelfKeepsOneFromComingBack(t *testing.T) {
	r := newRig(t, time.Hour)
	namesake, sibling := r.stock(5000), r.stock(6000)
	r.wantDropped(namesake, r.successorOf(namesake, 0).peer)
	r.wantDropped(sibling, r.successorOf(sibling, 0).peer)
	other := *sibling
	other.ID.Index++
	must(order(r, api.OpenShelf, other.SignedLabel(5)))
	must(order(r, api.OpenShelf, namesake.SignedLabel(5)))

	r.restart()
	r.want("", r.untrash(r.network.Admin, 77))
	r.restart()
	r.wantProofs(namesake, "++")
	r.wantProofs(sibling, "++")
	if v := r.reply(); v.Untrashed != 77 || v.Trashed != 0 {
		t.Errorf("it has obeyed order %d, and has %d shelves in the trash", v.Untrashed, v.Trashed)
	}
}

func TestAPurgeNeedsTheNetworksKeyAndFreesOnlyWhatItNames(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(5000, 6000, 7000)
	r.furnish(s, 0, 1, 2)
	r.wantProofs(s, "+++-")
	r.want("", r.seal(s, 2, 0))
	wantSlots := func(want string) {
		t.Helper()
		if got := r.challenge(s)[:3]; got != want {
			t.Fatalf("the slots are %q, want %q", got, want)
		}
	}
	purge := func(signer *identity.Self, p api.Purge, label uint32) error {
		o := api.PurgeOrder{Purge: identity.Sign(signer, p)}
		if p.Stray {
			o.Drop = new(identity.Sign(r.keeper, api.Drop{Label: s.Label(label)}))
		}
		return errOf(order(r, api.PurgeShelf, o))
	}
	all := s.List(0, 1, 2)
	for _, stray := range []bool{false, true} {
		r.want(rpc.Denied, purge(r.keeper, api.Purge{Label: s.Label(1), Slots: all, Stray: stray}, 1))
	}
	must(order(r, api.OpenShelf, s.SignedLabel(3)))
	for _, stray := range []bool{false, true} { // replayed against a later shelf
		nonce := must(order(r, api.Describe, s.ID)).PurgeNonce
		r.want(rpc.Conflict, purge(r.network.Admin, api.Purge{Label: s.Label(1), Slots: all, Stray: stray, Nonce: nonce}, 3))
	}
	wantSlots("+++")

	nonce := must(order(r, api.Describe, s.ID)).PurgeNonce
	r.want("", purge(r.network.Admin, api.Purge{Label: s.Label(3), Slots: s.List(0, 1), Nonce: nonce}, 3))
	wantSlots("+-+") // The first is listed.
	r.want(rpc.Conflict, purge(r.network.Admin, api.Purge{Label: s.Label(3), Slots: s.List(2), Stray: true, Nonce: r.waiverNonce(s, 3)}, 3))
	wantSlots("+-+")
	r.want("", purge(r.network.Admin, api.Purge{Label: s.Label(3), Slots: s.List(0, 2), Stray: true, Nonce: r.waiverNonce(s, 3)}, 3))
	r.wantProofs(s, "not_found")
}

// Or one keeper's key could gather a whole group on one host, a shelf at a time.
func TestOnlyAFreshOrderOfTheAdminsBringsBackTheTrash(t *testing.T) {
	r := newRig(t, time.Hour)
	r.want("", r.untrash(r.network.Admin, 7))
	s := r.stock(5000)
	r.wantDropped(s, r.successorOf(s, 0).peer)
	r.restart()
	r.want(rpc.Denied, r.untrash(r.keeper, 8))
	r.want("", r.untrash(r.network.Admin, 7))
	r.want("", r.untrash(r.network.Admin, 6))
	r.wantProofs(s, "not_found")
	r.want("", r.untrash(r.network.Admin, 8))
	r.wantProofs(s, "++")
}

// The keeper's last answer is a minute old, and a seat has been lost since.
func TestTheKeepersAreAskedAgainBeforeTheTrashGivesUpRoom(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r, fsys := newRig(t, 30*time.Minute), disktest.New()
		r.cfg.Space = 1 << 20
		r.restartOn(fsys)
		old, next := r.stock(1200_000), r.open(1200_000)
		r.wantDropped(old, r.successorOf(old, 0).peer)
		r.ageTrash(fsys, 100_000*time.Second) // over a day

		for _, c := range []struct {
			need api.Need
			left int
		}{{api.Needed, 1}, {api.Useful, 0}} {
			r.need.Store(uint64(api.Unneeded))
			r.host.emptyTrash(t.Context())
			r.need.Store(uint64(c.need))
			time.Sleep(time.Minute)
			err := r.put(next, next.Slots[0])
			if left := len(r.host.store.InTrash()); left != c.left || (err == nil) != (left == 0) {
				t.Fatalf("at need %d the trash has %d shelves, and the upload got %v", c.need, left, err)
			}
		}
	})
}
