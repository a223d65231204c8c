package client

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Two hosts fail, and the keeper has a spare for only one of them.
func TestAHostIsNotBlamedForTheOneThatItReplaced(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*rpc.Server){
		"at the challenge": func(host *rpc.Server) {
			api.Confirm.Handle(host, func(context.Context, rpc.Caller, api.Confirmation) (api.Answer, error) { return api.Answer{}, nil })
		},
		"at the upload": func(host *rpc.Server) {
			api.PutSlot.Handle(host, func(context.Context, rpc.Caller, api.SlotUpload, io.Reader) (rpc.None, error) {
				return rpc.None{}, rpc.Errorf(rpc.Unavailable, "no")
			})
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t, 1, testN+1)
			s.alone = true
			spoil(s.hosts[0].Server)
			spoil(s.hosts[1].Server)
			var abandoned atomic.Int32
			api.Abandon.Handle(s.keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.AbandonRequest) (rpc.None, error) {
				if abandoned.Add(1); len(req.Failed) != 1 {
					t.Errorf("the keeper is told that the hosts in seats %v failed", req.Failed)
				}
				return s.abandon(ctx, from, req)
			})
			_, err := put(t.Context(), s.client(patient), randomFile(small))
			defer s.lock()()
			if err == nil || abandoned.Load() == 0 || len(s.offers) < 2 {
				t.Fatalf("after %d offers and %d abandoned tickets: %v", len(s.offers), abandoned.Load(), err)
			}
			if slices.Contains(s.offers[len(s.offers)-1].Avoid, s.hosts[testN].Peer.ID) {
				t.Error("the client avoids the spare, to which it has sent nothing")
			}
		})
	}
}
