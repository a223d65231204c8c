package admin

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// B2257
func TestAFormerMemberThatIsRestartingIsNotTakenForStopped(t *testing.T) {
	stopped, removed, restarting := rpctest.Listen(t), rpctest.Listen(t), rpctest.Listen(t)
	dir := t.TempDir()
	must(0, must(Init(dir, config.DefaultSettings, []string{stopped.Addr().String(), removed.Addr().String(), restarting.Addr().String()}, 3)).SetMembers(1))
	must(0, errors.Join(stopped.Close(), remove(dir, "keeper-2")))
	network := must(Open(dir))
	var asked atomic.Int32
	keeper := rpctest.StartOn(t, must(config.LoadKey(network.KeeperDir(1))), restarting, rpc.ServerOptions{}).Server
	api.Hello.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		if asked.Add(1) < 3 {
			return api.Welcome{}, errors.New("stopping")
		}
		return api.Welcome{Set: network.signedSet()}, nil
	})
	if err := network.CheckHandedOver(t.Context(), 1); rpc.CodeOf(err) != rpc.Unavailable {
		t.Errorf("its removal gave %v", err)
	}
}
