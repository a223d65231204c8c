package host

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func TestARemovedKeepersKeyCanOrderNothing(t *testing.T) {
	r := newRig(t, time.Hour)
	current, removed := r.keeper, r.network.Keeper()
	r.keeper = removed
	sealed, open := r.stock(5000), r.open(5000)
	first := r.host.cfg.Self.Trust().Set()
	must(order(r, api.AdoptSet, r.network.Set(2, first.Code, first.Deadline, removed.ID())))
	r.restart()
	must(order(r, api.AdoptSet, r.set)) // an older set changes nothing

	r.want(rpc.Denied, errOf(api.Ping.Do(t.Context(), rpctest.Client(t, removed), r.peer, api.PingRequest{})))
	// Nor does what it signs count when a current keeper, or an operator, brings it.
	seal, list := sealed.Seal(9, 0)
	r.want(rpc.Denied, errOf(order(r, api.OpenShelf, sealed.SignedLabel(9))))
	r.want(rpc.Denied, errOf(order(r, api.SealShelf, api.SealOrder{Index: sealed.ID.Index, Seal: seal, List: list})))
	r.want(rpc.Denied, errOf(order(r, api.Rebuild, api.RebuildOrder{Label: sealed.SignedLabel(9), Seal: seal, List: list})))
	r.want(rpc.Denied, errOf(order(r, api.DropShelf, identity.Sign(removed, api.Drop{Label: open.Label(1)}))))
	r.want(rpc.Denied, r.put(open, open.Slots[0]))

	r.wantProofs(sealed, "++")
	for _, held := range must(order(r, api.Inventory, api.InventoryRequest{})) {
		if !held.Void {
			t.Errorf("the keepers are not asked to sign %v again", held.Shelf)
		}
	}
	// Its mark is kept for a recovery, until a current keeper sends one, however low.
	if r.reply().Mark == nil {
		t.Fatal("the removed keeper's mark is forgotten")
	}
	low := group.Mark{Generation: 1}
	must(order(r, api.Ping, api.PingRequest{News: &api.News{Mark: identity.Sign(current, low)}}))
	if got := must(openMark(*r.reply().Mark, current.Trust())); got != low {
		t.Errorf("the mark is %+v", got)
	}
}

func TestOnlyTheNetworksKeySetsAHostsDeadline(t *testing.T) {
	r := newRig(t, time.Hour)
	forged := r.host.cfg.Self.Trust().Set()
	forged.Number, forged.Deadline = 2, settings.Deadline(time.Second)
	r.want(rpc.Denied, errOf(order(r, api.AdoptSet, identity.SignSet(r.keeper, forged))))
	must(order(r, api.Ping, api.PingRequest{News: &api.News{Set: identity.SignSet(r.keeper, forged)}}))
	if d := r.host.deadline(); d != settings.Deadline(time.Hour) {
		t.Fatalf("a keeper made the deadline %v", time.Duration(d))
	}
	must(order(r, api.Ping, api.PingRequest{News: &api.News{Set: identity.SignSet(r.network.Admin, forged)}}))
	if r.restart(); r.host.deadline() != forged.Deadline {
		t.Errorf("the deadline is %v, and not the newer set's", time.Duration(r.host.deadline()))
	}
}
