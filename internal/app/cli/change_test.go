package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// B790, B791: the first run has saved the record, and got no further than the invitation.
func TestAnyLaterCommandFinishesAChangeOfKeepersThatWasCutOff(t *testing.T) {
	t.Parallel()
	remove := func(i int) func(*admin.Network) error {
		return func(n *admin.Network) error { return n.RemoveKeeper(i) }
	}
	for _, c := range []struct {
		first func(*admin.Network) error
		later string
		steps bool
	}{
		{remove(3), "keeper remove keeper-4", false},
		{remove(1), "keeper remove keeper-2", true},
		{remove(1), "keeper announce", true},
		{remove(1), "keeper members", true},
		{remove(1), "keeper add 127.0.0.1:40", true},
		{remove(1), "operator add another", true},
		{func(n *admin.Network) error { return n.SetMembers(1) }, "keeper members 1", true},
		{func(n *admin.Network) error { _, err := n.AddKeeper("127.0.0.1:50"); return err }, "keeper add 127.0.0.1:50", false},
	} {
		t.Run(c.later, func(t *testing.T) {
			must := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			dir, listener := t.TempDir(), rpctest.Listen(t)
			network, err := admin.Init(dir, config.DefaultSettings, []string{listener.Addr().String(), "127.0.0.1:2", "127.0.0.1:10", "127.0.0.1:30"}, 3)
			must(err)
			self, err := config.LoadKey(network.KeeperDir(0))
			must(err)
			before, keeper := network.Invitation(), rpctest.StartOn(t, self, listener, rpc.ServerOptions{}).Server
			api.Hello.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
				return api.Welcome{Set: before.Set}, nil
			})
			api.AnnounceSet.Handle(keeper, func(_ context.Context, _ rpc.Caller, set identity.SignedSet) (rpc.None, error) {
				_, err := self.Trust().Adopt(set)
				return rpc.None{}, err
			})
			invitation, aside := network.InvitationFile(), filepath.Join(dir, "aside")
			must(errors.Join(os.Rename(invitation, aside), os.Mkdir(invitation, 0o700)))
			if c.first(network) == nil {
				t.Fatal("the invitation was written")
			}
			must(errors.Join(os.Remove(invitation), os.Rename(aside, invitation)))

			printsSteps := func(command string) bool {
				var out strings.Builder
				root := newRoot()
				root.SetOut(&out)
				root.SetErr(&out)
				root.SetArgs(append(strings.Fields(command), "--dir", dir))
				must(root.ExecuteContext(t.Context()))
				return strings.Contains(out.String(), reseating)
			}
			if printed := printsSteps(c.later); printed != c.steps {
				t.Errorf("the steps for new members were printed: %v", printed)
			}
			network, err = admin.Open(dir)
			must(err)
			written, _, err := config.LoadInvitation(invitation)
			must(err)
			if set := network.Invitation().Set; !self.Trust().SignedSet().Equal(set) || !written.Set.Equal(set) {
				t.Errorf("the swarm has the new set: %v; the invitation has it: %v", self.Trust().SignedSet().Equal(set), written.Set.Equal(set))
			}
			if printsSteps("keeper members") {
				t.Error("the steps were printed again after the change was finished")
			}
		})
	}
}
