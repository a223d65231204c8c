package names_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5160. A backup of the admin's folder may know nothing of the key but its ID.
func TestKeepersListTheHeadsThatASuccessorHasSigned(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("untouched"), rig.Contents{"a": "the owner's"})
		s.Write(s.OpenName("n"), rig.Contents{"a": "the owner's"})
		owner, heir := s.Operator.ID(), clientConfig(s, s.Network.Operator())
		heir.Succession = new(identity.PassNames(s.Network.Admin, owner, heir.Self.ID()))
		name, err := openClient(s, heir, rpctest.Dial(t)).OpenName("n")
		s.Must(err)
		version := s.Write(name, rig.Contents{"a": "the heir's"})

		headsOf := func(keys ...identity.ID) []identity.Checkpoint {
			heads, err := api.ListHeads.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), keys)
			s.Must(err)
			return heads
		}
		if heads := headsOf(heir.Self.ID()); len(heads) != 1 || heads[0].Number != version {
			t.Errorf("the heir's heads are %v", heads)
		}
		if heads := headsOf(heir.Self.ID(), owner); len(heads) != 2 {
			t.Errorf("with the owner's, they are %v", heads)
		}
	})
}
