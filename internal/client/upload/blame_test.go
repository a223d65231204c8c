package upload_test

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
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
			s := NewSwarm(t, 1, N+1)
			s.Alone = true
			spoil(s.Hosts[0].Server)
			spoil(s.Hosts[1].Server)
			var abandoned atomic.Int32
			api.Abandon.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.AbandonRequest) (rpc.None, error) {
				if abandoned.Add(1); len(req.Failed) != 1 {
					t.Errorf("the keeper is told that the hosts in seats %v failed", req.Failed)
				}
				return s.Abandon(ctx, from, req)
			})
			_, err := Put(t.Context(), s.Client(Patient), RandomFile(Small))
			defer s.Lock()()
			if err == nil || abandoned.Load() == 0 || len(s.Offers) < 2 {
				t.Fatalf("after %d offers and %d abandoned tickets: %v", len(s.Offers), abandoned.Load(), err)
			}
			if slices.Contains(s.Offers[len(s.Offers)-1].Avoid, s.Hosts[N].Peer.ID) {
				t.Error("the client avoids the spare, to which it has sent nothing")
			}
		})
	}
}
