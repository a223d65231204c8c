package host

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func TestAKeepersKeyCannotHandAnInvitedSeatToAGuestOrToAnotherSide(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(5000)
	r.wantProofs(s, "++")
	next := r.successorOf(s, 0)
	first := r.host.cfg.Self.Trust().Set()
	r.network.Closed, r.network.RevokedInvitations = true, []identity.InvitationID{r.network.InvitationID("leaked")}
	r.network.Sides = r.network.SidesOf("good") // The shelf has an odd index.
	must(order(r, api.AdoptSet, r.network.Set(2, first.Code, first.Deadline)))
	must(order(r, api.AdoptSet, r.set)) // The open set is older, and changes nothing.

	drop := func(v identity.Voucher) error {
		return errOf(order(r, api.DropShelf, identity.Sign(r.keeper, api.Drop{Label: s.Label(1), Successor: &next.peer, Voucher: v})))
	}
	for _, voucher := range []identity.Voucher{
		nil,
		r.network.Voucher("leaked", next.peer.ID),
		r.network.Voucher("other", next.peer.ID),
		r.network.Voucher("good", r.peer.ID),
		rpctest.NewNetwork().Voucher("good", next.peer.ID),
	} {
		r.want(rpc.Denied, drop(voucher))
		r.wantProofs(s, "++")
	}
	// Those refusals have not used up the shelf's one challenge in a period.
	r.want("", drop(r.network.Voucher("good", next.peer.ID)))
	r.wantProofs(s, "not_found")
}
