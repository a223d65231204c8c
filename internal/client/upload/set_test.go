package upload_test

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAKeeperCannotChooseTheCode(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		weak, err := erasure.NewCode(erasure.ReedSolomon, 1, 2)
		if err != nil {
			t.Fatal(err)
		}
		api.Hello.Handle(s.Keepers[0].Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
			set := identity.Set{Number: 9, Keepers: []identity.ID{s.Keepers[0].Peer.ID}, Code: weak, Deadline: settings.Deadline(time.Second)}
			return api.Welcome{Set: identity.SignSet(s.Signer, set), Settings: settings.Network{Code: weak, Deadline: set.Deadline}}, nil
		})
		_, err = Put(t.Context(), s.Client(Patient), RandomFile(Small))
		defer s.Lock()()
		if got := s.Offers[0].Files[0].Code; got != s.Code || err != nil {
			t.Errorf("the file was offered as %v, want %v: %v", got, s.Code, err)
		}
	})
}
