package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func TestCommandsThatChangeANetworksFolderLockIt(t *testing.T) {
	for _, line := range []string{"keeper add 127.0.0.1:9", "keeper remove --timeout 1ms keeper-2", "keeper announce --timeout 1ms", "keeper members 1", "operator add alice"} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			if _, err := admin.Init(dir, config.DefaultSettings, []string{"127.0.0.1:1", "127.0.0.1:4"}, 0); err != nil {
				t.Fatal(err)
			}
			unlock, err := config.Lock(dir)
			if err != nil {
				t.Fatal(err)
			}
			defer unlock()
			before, _ := os.ReadFile(filepath.Join(dir, "network.toml"))
			root := newRoot()
			root.SetOut(io.Discard)
			root.SetArgs(append(strings.Fields(line), "--dir", dir))
			err = root.ExecuteContext(t.Context())
			if after, _ := os.ReadFile(filepath.Join(dir, "network.toml")); err == nil || !strings.Contains(err.Error(), "another holdfast process") || string(after) != string(before) {
				t.Errorf("beside another command, it gave %v", err)
			}
		})
	}
}

// The folder may be an older copy, and two sets from that would outrank a removal.
func TestNoSetIsSignedWhileNoKeeperAnswers(t *testing.T) {
	t.Parallel()
	for _, line := range []string{"keeper add 127.0.0.1:10", "keeper remove --timeout 1ms keeper-2", "keeper members 3"} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			if _, err := admin.Init(dir, config.DefaultSettings, []string{"127.0.0.1:1", "127.0.0.1:4", "127.0.0.1:7"}, 1); err != nil {
				t.Fatal(err)
			}
			signs := func(more ...string) (bool, error) {
				root := newRoot()
				root.SetOut(io.Discard)
				root.SetArgs(slices.Concat(strings.Fields(line), more, []string{"--dir", dir}))
				failure := root.ExecuteContext(t.Context())
				network, err := admin.Open(dir)
				if err != nil {
					t.Fatal(err)
				}
				return network.SetNumber() > 1, failure
			}
			if signed, err := signs(); signed || rpc.CodeOf(err) != rpc.Unavailable {
				t.Fatalf("signed is %v, and it gave %v", signed, err)
			}
			if signed, err := signs("--offline"); !signed {
				t.Errorf("with --offline it signed nothing, and gave %v", err)
			}
		})
	}
}

// Keepers stop their work on hearing of other members, until the admin has taken those steps.
func TestOverrulingAChangeOfMembersPrintsTheSteps(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		members int
		timeout string
		refusal error
	}{"other members": {3, "30s", nil}, "the same members": {1, "30s", nil}, "not confirmed": {3, "1ms", rpc.Errorf(rpc.Unavailable, "no host has saved it")}} {
		t.Run(name, func(t *testing.T) {
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			dir, older, listener := t.TempDir(), t.TempDir(), rpctest.Listen(t)
			network, err := admin.Init(dir, config.DefaultSettings, []string{listener.Addr().String(), "127.0.0.1:1"}, 1)
			check(err)
			check(os.CopyFS(older, os.DirFS(dir)))
			check(goOwnWay(older))
			_, err = network.AddKeeper("127.0.0.1:4")
			check(err)
			check(network.SetMembers(c.members))
			self, err := config.LoadKey(network.KeeperDir(0))
			check(err)
			keeper := rpctest.StartOn(t, self, listener, rpc.ServerOptions{}).Server
			api.Hello.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
				return api.Welcome{Set: network.Invitation().Set}, nil
			})
			api.AnnounceSet.Handle(keeper, func(context.Context, rpc.Caller, identity.SignedSet) (rpc.None, error) { return rpc.None{}, c.refusal })

			root, out := newRoot(), new(strings.Builder)
			root.SetOut(out)
			root.SetArgs([]string{"keeper", "announce", "--overrule", "--dir", older, "--timeout", c.timeout})
			if err := root.ExecuteContext(t.Context()); (err == nil) != (c.refusal == nil) {
				t.Errorf("it ended with %v", err)
			}
			if strings.Contains(out.String(), reseating) != (c.members == 3) {
				t.Errorf("it printed %s", out)
			}
		})
	}
}
