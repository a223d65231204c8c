package host

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestOneKeeperCannotAtOnceEraseAnothersPage(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Minute)
		thief := r.network.Keeper()
		give := func(signer, caller *identity.Self, want rpc.Code) api.PageDigest {
			t.Helper()
			page := api.RosterPage{Hosts: []rpc.Peer{{ID: r.network.Anyone().ID(), Addr: "192.0.2.1:7500"}}}
			r.want(want, errOf(api.SaveRoster.Do(t.Context(), rpctest.Client(t, caller), r.peer, identity.Sign(signer, page))))
			return page.Digest()
		}
		wantPages := func(want ...api.PageDigest) {
			t.Helper()
			if got := must(order(r, api.Locate, api.LocateRequest{})).Pages; !slices.Equal(got, want) || r.reply().Roster != want[0] {
				t.Fatalf("the host has pages %v, want %v", got, want)
			}
		}
		give(r.keeper, r.keeper, "")
		honest := give(r.keeper, r.keeper, "")
		give(r.operator, r.operator, rpc.Denied)
		give(r.keeper, thief, rpc.Denied)
		wantPages(honest)

		give(thief, thief, "")
		latest := give(thief, thief, "")
		r.restart()
		wantPages(latest, honest)
		if page := must(must(order(r, api.ShowRoster, api.RosterRequest{Page: honest})).Page.Peek()); page.Digest() != honest {
			t.Error("the host showed another page")
		}

		time.Sleep(r.host.deadline().Day() + time.Second)
		wantPages(give(thief, thief, ""))
	})
}
