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
	wire.Revoked.Handle(keeper, func(context.Context, wire.Caller, wire.None) (lists []identity.Signed[identity.Revocations], _ error) {
		if list := self.Trust().Revocations(); list != nil {
			lists = append(lists, *list)
		}
		mu.Lock()
		if asked++; asked == len(ids) {
			close(allAsked)
		}
		mu.Unlock()
		<-allAsked
		return lists, nil
	})
	wire.Revoke.Handle(keeper, func(_ context.Context, _ wire.Caller, list identity.Signed[identity.Revocations]) (wire.None, error) {
		changed, err := self.Trust().Revoke(list)
		if err == nil && !changed {
			err = wire.Errorf(wire.Conflict, "overtaken")
		}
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
	list, _ := self.Trust().Revocations().Peek()
	for _, id := range ids {
		if !slices.Contains(list.Keys, id) {
			t.Errorf("%s is not in the last list", id.Short())
		}
	}
}
