package admin

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

func TestConcurrentRevocationsAllHold(t *testing.T) {
	listener := wiretest.Listen(t)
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
	keeper := wiretest.StartOn(t, self, listener, wire.ServerOptions{}).Server
	var mu sync.Mutex
	asked, allAsked := 0, make(chan struct{})
	wire.Revoked.Handle(keeper, func(context.Context, wire.Caller, wire.None) (identity.Revoked, error) {
		lists := self.Trust().Revocations()
		mu.Lock()
		if asked++; asked == len(ids) {
			close(allAsked)
		}
		mu.Unlock()
		<-allAsked
		return lists, nil
	})
	wire.Revoke.Handle(keeper, func(_ context.Context, _ wire.Caller, list identity.Signed[identity.Revocations]) (wire.None, error) {
		_, err := self.Trust().Revoke(list)
		return wire.None{}, err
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
