package admin

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func TestOrdersToUntrashRiseThoughTheClockGoesBackAndTheCatalogIsLost(t *testing.T) {
	dir, listener := t.TempDir(), rpctest.Listen(t)
	n := must(Init(dir, config.DefaultSettings, []string{listener.Addr().String()}, 1))
	keeper := rpctest.StartOn(t, must(config.LoadKey(n.KeeperDir(0))), listener, rpc.ServerOptions{}).Server
	recorded, ordered := make(chan identity.Signed[api.UntrashOrder], 1), make(chan uint64, 1)
	api.LastUntrash.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (identity.Signed[api.UntrashOrder], error) {
		return <-recorded, nil
	})
	api.Untrash.Handle(keeper, func(_ context.Context, _ rpc.Caller, signed identity.Signed[api.UntrashOrder]) (rpc.None, error) {
		order, err := signed.Peek()
		ordered <- order.Number
		return rpc.None{}, err
	})

	last := uint64(time.Now().AddDate(1, 0, 0).UnixMilli())
	for _, inCatalog := range []identity.Signed[api.UntrashOrder]{identity.Sign(n.self, api.UntrashOrder{Number: last}), {}} {
		recorded <- inCatalog
		must(0, must(Open(dir)).Untrash(t.Context()))
		number := <-ordered
		if number <= last {
			t.Errorf("order %d came after %d", number, last)
		}
		last = number
	}
}
