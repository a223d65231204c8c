package realtime_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// This runs in real time, for the errors of real TCP and of a real etcd's port.
func TestAJoinTellsNothingOfWhatIsAtAnAddress(t *testing.T) {
	s := rig.NewSwarm(t)
	c, closed := rpctest.Client(t, s.Network.Anyone()), rpctest.Listen(t)
	closed.Close()
	answers := map[string]bool{}
	for _, addr := range []string{closed.Addr().String(), s.Hosts[0].Addr, s.Members[0].ClientAddr} {
		var err error
		s.Await("a call back", func() bool {
			_, err = api.Join.Do(t.Context(), c, s.Keeper.Peer(), api.JoinRequest{Addr: addr})
			return errors.Is(err, api.ErrNoCallBack)
		})
		answers[strings.ReplaceAll(err.Error(), addr, "")] = true
	}
	if len(answers) != 1 {
		t.Fatalf("the answers differ: %v", answers)
	}
}
