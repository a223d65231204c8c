package host

import (
	"io"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestASingleLaneGoesOnlyToTheHolderOfAFreshPermit(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const deadline = time.Minute
		r := newRig(t, deadline)
		s := shelftest.New(r.keeper, r.peer.ID)
		s.Code = must(erasure.NewCode(erasure.Lanes, 2, 4))
		s.Add(slot.Entry{}, 100_000)
		r.want("", errOf(order(r, api.OpenShelf, s.SignedLabel(1))))
		r.want("", r.put(s, s.Slots[0]))

		reader := r.network.Anyone()
		client, spans := rpctest.Client(t, reader), []api.Span{{Root: [8]byte(s.Slots[0].Entry.Root[:]), To: 1}}
		served := func(target int, permit *api.SignedPermit) bool {
			reply := must(api.ReadShelf.Do(t.Context(), client, r.peer, api.ReadRequest{Shelf: s.ID, Form: api.Shares, Target: target, Spans: spans, Permit: permit}))
			defer reply.Close()
			return len(must(io.ReadAll(reply))) > 1000
		}
		twin, good := (s.ID.Index+2)%4, api.SharePermit{Mark: s.Label(1).Mark, Group: s.ID.Group, Holder: reader.ID()}
		signed := new(identity.Sign(r.keeper, good))
		if !served(twin, signed) || !served(s.ID.Index, nil) {
			t.Fatal("the holder of a permit, or one who copies, was not served")
		}
		for name, permit := range map[string]*api.SignedPermit{
			"none":            nil,
			"its own":         new(identity.Sign(reader, good)),
			"another key's":   new(identity.Sign(r.keeper, api.SharePermit{Mark: good.Mark, Group: good.Group, Holder: r.peer.ID})),
			"another group's": new(identity.Sign(r.keeper, api.SharePermit{Mark: good.Mark, Group: group.NewID(), Holder: good.Holder})),
		} {
			if served(twin, permit) {
				t.Errorf("served with a permit that is %s", name)
			}
		}

		r.want("", errOf(order(r, api.OpenShelf, s.SignedLabel(2)))) // which has a later mark
		if time.Sleep(deadline - time.Second); !served(twin, signed) {
			t.Error("the permit did not last a deadline")
		}
		if time.Sleep(deadline + 2*time.Second); served(twin, signed) {
			t.Error("the permit has lasted two deadlines")
		}
	})
}

// B1563: the removed key's mark stayed as the line of expiry, so a permit lasted only until the next mark.
func TestARemovedKeysMarkExpiresNoPermit(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const deadline = time.Minute
		r := newRig(t, deadline)
		send := func(signer *identity.Self, mark group.Mark) {
			must(order(r, api.Ping, api.PingRequest{News: &api.News{Mark: identity.Sign(signer, mark)}}))
		}
		thief := r.network.Keeper()
		send(thief, group.Mark{Generation: 9})
		time.Sleep(2*deadline + time.Second)
		must(order(r, api.AdoptSet, r.setWithout(thief)))
		send(r.keeper, group.Mark{Generation: 1, Revision: 2})
		if r.host.hasExpired(api.SharePermit{Mark: group.Mark{Generation: 1, Revision: 1}}) {
			t.Error("a permit has expired as soon as the host saw a later mark")
		}
	})
}
