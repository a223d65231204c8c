package keeper_test

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAHostThatProvesToKeepersAloneCannotBlockAStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		f := s.put(ownGroup)
		h := s.awaitWhole(f)[0]

		// The host moves behind one that passes on its keeper's calls, and no operator's.
		h.stop()
		front, real := rpctest.StartOn(t, h.self, s.listen(h), rpc.ServerOptions{}), rpctest.Listen(t)
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error)
		go func() { done <- h.run(ctx, real) }()
		t.Cleanup(func() { cancel(); s.must(<-done) })
		keeper, behind := rpctest.Client(t, s.keeper.self), rpc.Peer{ID: h.self.ID(), Addr: real.Addr().String()}
		relay(front, api.Ping, keeper, behind)
		relay(front, api.Prove, keeper, behind)
		relay(front, api.OpenShelf, keeper, behind)

		entry, _ := s.encode(f.data)
		op := s.byHand(s.operator)
		if reply := op.offer(api.OfferRequest{Files: []slot.Entry{entry}}); !reply.Stored() || !slices.Contains(reply.Copies[0].Hosts, h.peer()) {
			t.Fatalf("the keeper does not count on that host: %+v", reply)
		}
		_, err := s.client.Put(t.Context(), bytes.NewReader(f.data), ownGroup)
		s.must(err)
		if reply := op.offer(api.OfferRequest{Files: []slot.Entry{entry}, Avoid: []identity.ID{h.self.ID()}, Insist: true}); !reply.Stored() || slices.Contains(reply.Copies[0].Hosts, h.peer()) {
			t.Errorf("the store was acknowledged with no copy that avoids the host: %+v", reply)
		}
	})
}

func relay[Req, Reply any](front *rpctest.Node, call rpc.Call[Req, Reply], as *rpc.Client, to rpc.Peer) {
	call.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req Req) (Reply, error) { return call.Do(ctx, as, to, req) })
}

func TestADuplicateWhoseSlotsAreSecretlyLostIsStoredAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		f := s.put(5000)
		entry, _ := s.encode(f.data)
		s.spoilSlots(entry)
		_, err := s.client.Put(t.Context(), bytes.NewReader(f.data), 5000)
		s.must(err)
		if reply := s.byHand(s.operator).offer(api.OfferRequest{Files: []slot.Entry{entry}}); !reply.Stored() {
			t.Errorf("the store was acknowledged, and the keeper can prove no copy: %+v", reply)
		}
	})
}
