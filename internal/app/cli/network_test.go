package cli

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// testNetwork is a network's folder, and a keeper that only adopts sets.
type testNetwork struct {
	*admin.Network // as it was made
	t              *testing.T
	dir            string
	keeper         *rpc.Server
	trust          *identity.Trust // the keeper's
}

func newTestNetwork(t *testing.T) testNetwork { return newTestNetworkOn(t, rpctest.Listen(t)) }

func newTestNetworkOn(t *testing.T, listener net.Listener) testNetwork {
	n := testNetwork{t: t, dir: t.TempDir()}
	var err error
	n.Network, err = admin.Init(n.dir, config.DefaultSettings, []string{listener.Addr().String()}, 1)
	n.check(err)
	self, err := config.LoadKey(n.KeeperDir(0))
	n.check(err)
	n.keeper, n.trust = rpctest.StartOn(t, self, listener, rpc.ServerOptions{}).Server, self.Trust()
	_, err = n.trust.Adopt(n.Invitation().Set)
	n.check(err)
	n.serveSets(n.keeper)
	return n
}

func (n testNetwork) serveSets(keeper *rpc.Server) {
	api.Hello.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		return api.Welcome{Set: n.trust.SignedSet()}, nil
	})
	api.AnnounceSet.Handle(keeper, func(_ context.Context, _ rpc.Caller, set identity.SignedSet) (rpc.None, error) {
		_, err := n.trust.Adopt(set)
		return rpc.None{}, err
	})
}

func (n testNetwork) check(err error) {
	if n.t.Helper(); err != nil {
		n.t.Fatal(err)
	}
}

func (n testNetwork) run(dir, line string) {
	n.t.Helper()
	_, err := runIn(n.t, dir, line)
	n.check(err)
}

func (n testNetwork) copy() string {
	dir := n.t.TempDir()
	n.check(os.CopyFS(dir, os.DirFS(n.dir)))
	return dir
}

func runIn(t *testing.T, dir, line string) (string, error) {
	root, out := newRoot(), new(strings.Builder)
	root.SetOut(out)
	root.SetErr(out)
	root.SetArgs(append(strings.Fields(line), "--dir", dir))
	err := root.ExecuteContext(t.Context())
	return out.String(), err
}

func TestAnOlderCopyRevokesTheInvitationThatHasTheNameNow(t *testing.T) {
	for _, backUp := range []func(testNetwork) string{testNetwork.copy, testNetwork.fork} {
		n := newTestNetwork(t)
		api.Status.Handle(n.keeper, func(context.Context, rpc.Caller, rpc.None) (api.SwarmReport, error) { return api.SwarmReport{}, nil })
		n.run(n.dir, "invitation add partner")
		beforeRevoking := backUp(n)
		n.run(n.dir, "invitation revoke partner")
		n.run(n.dir, "invitation add partner")
		_, second, err := config.LoadInvitation(n.InvitationFileOf("partner"))
		n.check(err)

		n.run(beforeRevoking, "keeper announce --overrule")
		if n.run(beforeRevoking, "invitation revoke partner"); n.trust.Set().Honours(second.ID()) {
			t.Error("the invitation of that name still works")
		}
	}
}

func TestOverrulingForgetsNoCode(t *testing.T) {
	n := newTestNetwork(t)
	older := n.fork()
	n.run(n.dir, "code msr")
	between := n.trust.Set().Code
	n.run(n.dir, "code rs")
	last := n.trust.Set().Code
	n.run(older, "keeper announce --overrule")
	if set := n.trust.Set(); set.Code == last || !set.HasHadCode(last) || !set.HasHadCode(between) {
		t.Errorf("the set is %+v", set)
	}
}

func TestANameThatTwoKeysHaveHadIsRefused(t *testing.T) {
	n := newTestNetwork(t)
	n.run(n.dir, "operator add explorer")
	n.check(os.Remove(n.ConfigOf("explorer"))) // It has been handed over.
	n.run(n.dir, "operator add explorer")
	for _, line := range []string{"operator revoke --timeout 1s explorer", "operator quota --timeout 1s explorer 1GB", "operator add --names-of explorer heir"} {
		if _, err := runIn(t, n.dir, line); rpc.CodeOf(err) != rpc.Usage || !strings.Contains(err.Error(), "2 keys") {
			t.Errorf("%s gave %v", line, err)
		}
	}
}

func TestAnEarlyCopyOfTheFolderAsksBeforeItFoundsACatalog(t *testing.T) {
	n := newTestNetwork(t)
	api.EndWait.Handle(n.keeper, func(_ context.Context, _ rpc.Caller, req api.EndWaitRequest) (api.WaitEnded, error) {
		if !req.NewNetwork && !req.AcceptLoss {
			return api.WaitEnded{}, api.ErrWouldLoseCatalog
		}
		return api.WaitEnded{Waiting: true, Founded: req.NewNetwork}, nil
	})
	unfounded := filepath.Join(n.dir, "unfounded")
	text, err := os.ReadFile(unfounded)
	n.check(err)
	_, rest, _ := strings.Cut(string(text), "\n")
	n.check(os.WriteFile(unfounded, []byte(time.Now().Add(-48*time.Hour).Format(time.RFC3339)+"\n"+rest), 0o600))

	if out, err := runIn(t, n.copy(), "end-wait"); rpc.CodeOf(err) != rpc.Usage || !strings.Contains(err.Error(), "--new") {
		t.Errorf("it gave %v, and said %s", err, out)
	}
	for flag, founds := range map[string]bool{"--yes": false, "--new": true} {
		if out, err := runIn(t, n.copy(), "end-wait --timeout 2s "+flag); err != nil || strings.Contains(out, "is founded") != founds {
			t.Errorf("with %s it gave %v, and said %s", flag, err, out)
		}
	}
}

// etcd's members call each other through any proxy that these name, except on loopback.
func TestAKeeperLeavesEtcdNoProxy(t *testing.T) {
	names := []string{"HTTPS_PROXY", "https_proxy"}
	for _, name := range names {
		t.Setenv(name, "http://127.0.0.1:1")
	}
	n := newTestNetwork(t)
	if _, err := runIn(t, n.KeeperDir(0), "keeper"); err == nil { // Its port is taken, so it ends before etcd starts.
		t.Fatal("the keeper ran")
	}
	for _, name := range names {
		if os.Getenv(name) != "" {
			t.Errorf("%s is still set", name)
		}
	}
}

// B1818.
func TestAPrivateInvitationIsRefusedAsAnArgument(t *testing.T) {
	n := newTestNetwork(t)
	text, err := os.ReadFile(n.InvitationFile())
	n.check(err)
	if _, err := takeInvitation(new(config.Host), string(text)); err == nil || !strings.Contains(err.Error(), "put it in a file") {
		t.Errorf("its text got %v", err)
	}
	for _, allowed := range []string{n.InvitationFile(), n.Invitation().Encode()} {
		_, err := takeInvitation(new(config.Host), allowed)
		n.check(err)
	}
}

func TestAnOlderCopyHandsOutNoInvitationWithAnOldSet(t *testing.T) {
	n := newTestNetwork(t)
	api.ListSeeds.Handle(n.keeper, func(context.Context, rpc.Caller, rpc.None) ([]rpc.Peer, error) {
		return []rpc.Peer{{ID: identity.ID{1}, Addr: "127.0.0.1:1"}}, nil
	})
	forked, copies := n.fork(), []string{n.copy(), n.copy()}
	n.run(n.dir, "code msr")
	for i, line := range []string{"invitation add partner", "invitation refresh"} {
		if _, err := runIn(t, forked, line); rpc.CodeOf(err) != rpc.Usage {
			t.Errorf("%s gave %v", line, err)
		}
		n.run(copies[i], line)
		invitation, _, err := config.LoadInvitation(n.open(copies[i]).GuestInvitationFile())
		if n.check(err); !invitation.Set.Equal(n.trust.SignedSet()) {
			t.Errorf("%s has written an old set", line)
		}
	}
}

func TestAnOlderCopyChecksBeforeItRevokesAKeyThatMayBeAKeepers(t *testing.T) {
	n, host := newTestNetwork(t), identity.ID{1}
	api.CheckRevocable.Handle(n.keeper, func(context.Context, rpc.Caller, identity.ID) (rpc.None, error) {
		return rpc.None{}, rpc.Errorf(rpc.Conflict, "not yet")
	})
	api.Status.Handle(n.keeper, func(context.Context, rpc.Caller, rpc.None) (api.SwarmReport, error) {
		return api.SwarmReport{Hosts: []api.HostReport{{ID: host}}}, nil
	})
	api.Revoked.Handle(n.keeper, func(context.Context, rpc.Caller, rpc.None) (identity.Revoked, error) { return nil, nil })
	api.ListHeads.Handle(n.keeper, func(context.Context, rpc.Caller, []identity.ID) ([]identity.Checkpoint, error) { return nil, nil })
	api.Revoke.Handle(n.keeper, func(context.Context, rpc.Caller, identity.Signed[identity.Revocations]) (rpc.None, error) {
		return rpc.None{}, nil
	})
	behind, forked := n.copy(), n.fork()
	n.run(n.dir, "keeper add 127.0.0.1:1")
	keeper := n.trust.Set().Keepers[1]
	n.run(n.dir, "keeper remove keeper-2")
	for _, older := range []string{behind, behind, forked, forked} {
		if _, err := runIn(t, older, "operator revoke "+keeper.String()); rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("under set %d it gave %v", n.trust.Set().Number, err)
		}
		n.run(older, "operator revoke operator "+host.String())
		n.run(older, "keeper announce --overrule")
	}
}

func TestAddingAKeyOrInvitationCanBeRunAgainIfItWasCutOff(t *testing.T) {
	n := newTestNetwork(t)
	record, out := filepath.Join(n.dir, "network.toml"), filepath.Join(t.TempDir(), "e.toml")
	before, err := os.ReadFile(record)
	n.check(err)
	n.run(n.dir, "operator add explorer -o "+out)
	cfg, err := config.LoadClient(out)
	n.check(err)
	n.check(os.WriteFile(record, append([]byte("adding = '"+cfg.Self.ID().String()+"'\n"), before...), 0o600)) // As before its last write.
	if _, err := runIn(t, n.dir, "operator add other -o "+out); rpc.CodeOf(err) != rpc.Usage {
		t.Errorf("another name gave %v", err)
	}
	n.run(n.dir, "operator add explorer -o "+out)
	network, err := admin.Open(n.dir)
	n.check(err)
	if id, _ := network.OperatorNamed("explorer"); id != cfg.Self.ID() {
		t.Error("the key is not on record")
	}

	n.check(errors.Join(os.Remove(n.GuestInvitationFile()), os.Mkdir(n.GuestInvitationFile(), 0o700)))
	if _, err := runIn(t, n.dir, "invitation add partner"); err == nil {
		t.Fatal("the files were written")
	}
	n.check(os.Remove(n.GuestInvitationFile()))
	n.run(n.dir, "invitation add partner")
}

func TestNamesPassOnFromTheIDOfASuccessor(t *testing.T) {
	n := newTestNetwork(t)
	add := func(flags string) config.Client {
		n.run(n.dir, "operator add explorer "+flags)
		cfg, err := config.LoadClient(n.ConfigOf("explorer"))
		n.check(errors.Join(err, os.Remove(n.ConfigOf("explorer"))))
		return cfg
	}
	first := add("").Self.ID()
	second := add("--names-of " + first.String()).Self.ID()
	if third := add("--names-of " + second.String()); third.Succession.Owner != first {
		t.Errorf("it has the names of %v, not of %v", third.Succession.Owner, first)
	}
}

// B1983.
func TestASuccessorHasItsPredecessorsQuotaUnlessGivenOne(t *testing.T) {
	n := newTestNetwork(t)
	n.run(n.dir, "operator add --quota 5MB explorer")
	for line, want := range map[string]int64{"same": 5e6, "more --quota 7MB": 7e6, "free --quota 0": 0} {
		n.run(n.dir, "operator add --names-of explorer "+line)
		cfg, err := config.LoadClient(n.ConfigOf(strings.Fields(line)[0]))
		if n.check(err); cfg.Self.Grant().Quota != want {
			t.Errorf("%s: the quota is %d, want %d", line, cfg.Self.Grant().Quota, want)
		}
	}
}

// B1716.
func TestAnOlderCopyLearnsOfTheRevocationThatItsLaterSetLacks(t *testing.T) {
	n := newTestNetwork(t)
	api.Hello.Handle(n.keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		return api.Welcome{Set: n.trust.SignedSet(), Overruled: n.trust.Overruled()}, nil
	})
	key, err := config.LoadKey(n.dir)
	n.check(err)
	revoking := n.trust.Set()
	revoking.RevokedInvitations = []identity.InvitationID{7}
	n.run(n.dir, "keeper add 127.0.0.1:1")
	_, err = n.trust.Adopt(identity.SignSet(key, revoking))
	n.check(err)

	if _, err := runIn(t, n.dir, "keeper add 127.0.0.1:5"); rpc.CodeOf(err) != rpc.Usage {
		t.Errorf("the next change gave %v", err)
	}
	n.run(n.dir, "keeper announce --overrule")
	if n.trust.Set().Honours(7) || len(n.trust.Overruled()) > 0 {
		t.Error("the newest set still lacks the revocation")
	}
}

// B2163.
func TestASecondRevocationOfANameSaysWhatItDoes(t *testing.T) {
	n := newTestNetwork(t)
	api.Status.Handle(n.keeper, func(context.Context, rpc.Caller, rpc.None) (api.SwarmReport, error) {
		return api.SwarmReport{Complete: true}, nil
	})
	for _, again := range []bool{false, true} {
		out, err := runIn(t, n.dir, "invitation revoke default")
		if n.check(err); strings.Contains(out, "already") != again {
			t.Errorf("again: %v, and it says %q", again, out)
		}
	}
}
