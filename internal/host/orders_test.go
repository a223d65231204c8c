package host

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func TestAShelfsLifeWithPowerLostAfterEachConfirmation(t *testing.T) {
	r, fsys := newRig(t, time.Hour), disktest.New()
	r.restartOn(fsys)
	cutPower := func() {
		fsys = fsys.Crash(nil)
		r.restartOn(fsys)
	}
	wantShelf := func(s *shelftest.Shelf, sealed bool, slots ...int) {
		t.Helper()
		d, err := order(r, api.Describe, s.ID)
		if err != nil || (d.Seal != nil) != sealed || !slices.Equal(d.Places, s.List(slots...)) {
			t.Fatalf("described with %d places and seal %v: %v", len(d.Places), d.Seal != nil, err)
		}
		want := []api.Holding{{Shelf: s.ID, Sealed: sealed, Generation: 1}}
		if sealed {
			want[0].List = d.Places.Contents().List
		}
		if got, err := order(r, api.Inventory, api.InventoryRequest{}); !slices.Equal(got, want) {
			t.Fatalf("inventory: %v, %v", got, err)
		}
	}

	s := r.open(0, 70_000, 900_000)
	cutPower()
	wantShelf(s, false)
	r.want("", r.put(s, s.Slots[2]))
	r.want("", r.put(s, s.Slots[0]))
	cutPower()
	wantShelf(s, false, 0, 2)
	r.wantProofs(s, "+-+-")

	r.want("", r.put(s, s.Slots[1]))
	r.want("", r.seal(s, 2, 0, 1, 2))
	cutPower()
	wantShelf(s, true, 0, 1, 2)
	r.wantProofs(s, "++++")
	r.want(rpc.Conflict, r.put(s, s.Slots[1]))

	r.wantDropped(s, r.successorOf(s, 0, 1, 2).peer)
	cutPower()
	r.wantProofs(s, "not_found")
	r.want(rpc.NotFound, r.seal(s, 2, 0, 1, 2))
	r.want(rpc.Conflict, r.put(s, s.Slots[1]))
}

func TestOrdersNeedOurKeepersSignatureAndOurName(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(5000)
	for _, signer := range []*identity.Self{r.operator, r.network.Anyone(), rpctest.NewNetwork().Keeper()} {
		forged := *s
		forged.Keeper = signer
		r.want(rpc.Denied, errOf(order(r, api.OpenShelf, forged.SignedLabel(9))))
		r.want(rpc.Denied, r.seal(&forged, 9))
		r.want(rpc.Denied, errOf(order(r, api.DropShelf, identity.Sign(signer, api.Drop{Label: s.Label(1)}))))
	}
	others := *s
	others.Host = r.operator.ID()
	r.want(rpc.Denied, errOf(order(r, api.OpenShelf, others.SignedLabel(5))))
	r.want(rpc.Denied, errOf(order(r, api.DropShelf, identity.Sign(r.keeper, api.Drop{Label: others.Label(1)}))))

	r.wantProofs(s, "++")
	if mark := must(openMark(*r.reply().Mark, r.keeper.Trust())); mark.Revision != 5 {
		t.Errorf("the mark is %+v, not the highest that a keeper signed", mark)
	}
}

func TestAShelfOutlivesTheRevocationOfItsSigner(t *testing.T) {
	r := newRig(t, time.Hour)
	honest := r.keeper
	r.keeper = r.network.Keeper()
	s := r.stock(5000)
	revoked := identity.Sign(r.network.Admin, identity.Revocations{Keys: []identity.ID{r.keeper.ID()}})
	r.keeper = honest
	must(order(r, api.Ping, api.PingRequest{News: &api.News{Revoked: identity.Revoked{revoked}}}))
	r.restart()

	r.wantProofs(s, "++")
	r.want(rpc.Denied, errOf(order(r, api.OpenShelf, s.SignedLabel(9))))
	if v := r.reply(); v.Mark != nil || v.Revoked == nil {
		t.Errorf("mark %v, revocations %v", v.Mark, v.Revoked)
	}
	s.Keeper = honest
	r.wantDropped(s, r.successorOf(s, 0).peer)
	r.wantProofs(s, "not_found")
}

func TestAnInventoryComesInPages(t *testing.T) {
	r := newRig(t, time.Hour)
	r.restartOn(disktest.New())
	label := r.open().Label(0)
	for range api.InventoryPage {
		label.Shelf.Group = group.NewID()
		must(order(r, api.OpenShelf, identity.Sign(r.keeper, label)))
	}
	first := must(order(r, api.Inventory, api.InventoryRequest{}))
	next := api.InventoryRequest{After: &first[len(first)-1].Shelf}
	second := must(order(r, api.Inventory, next))
	if len(first) != api.InventoryPage || len(second) != 1 || !next.Includes(second[0].Shelf) {
		t.Errorf("pages of %d and %d shelves", len(first), len(second))
	}
}
