package admin

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func TestConcurrentRevocationsAllHold(t *testing.T) {
	listener := rpctest.Listen(t)
	network, err := Init(t.TempDir(), config.DefaultSettings, []string{listener.Addr().String()}, 0)
	if err != nil {
		t.Fatal(err)
	}
	self, err := config.LoadKey(network.KeeperDir(0))
	if err != nil {
		t.Fatal(err)
	}
	ids := []identity.ID{{1}, {2}, {3}}

	// This keeper holds its first answers back until all have asked, so that
	// the rivals are sure to extend the same list.
	keeper := rpctest.StartOn(t, self, listener, rpc.ServerOptions{}).Server
	api.Hello.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		return api.Welcome{Set: network.signedSet()}, nil
	})
	var mu sync.Mutex
	asked, allAsked := 0, make(chan struct{})
	api.Revoked.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (identity.Revoked, error) {
		lists := self.Trust().Revocations()
		mu.Lock()
		if asked++; asked == len(ids) {
			close(allAsked)
		}
		mu.Unlock()
		<-allAsked
		return lists, nil
	})
	api.ListHeads.Handle(keeper, func(context.Context, rpc.Caller, []identity.ID) ([]identity.Checkpoint, error) { return nil, nil })
	api.Revoke.Handle(keeper, func(_ context.Context, _ rpc.Caller, list identity.Signed[identity.Revocations]) (rpc.None, error) {
		_, err := self.Trust().Revoke(list)
		return rpc.None{}, err
	})

	var rivals sync.WaitGroup
	for _, id := range ids {
		rivals.Go(func() {
			if err := network.Revoke(t.Context(), id); err != nil {
				t.Error(err)
			}
		})
	}
	rivals.Wait()
	if err := network.Revoke(t.Context(), identity.ID{4}); err != nil {
		t.Fatal(err)
	}
	lists := self.Trust().Revocations()
	if len(lists) != 1 {
		t.Fatalf("the next revocation left %d lists", len(lists))
	}
	list, _ := lists[0].Peek()
	for _, id := range ids {
		if !slices.Contains(list.Keys, id) {
			t.Errorf("%s is not in the last list", id.Short())
		}
	}
}
