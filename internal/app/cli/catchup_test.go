package cli

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// fork returns a copy of the folder that has signed a set of its own, which the swarm has not heard of.
func (n testNetwork) fork() string {
	dir := n.copy()
	_, err := n.open(dir).AddKeeper("127.0.0.1:99")
	n.check(err)
	return dir
}

func (n testNetwork) open(dir string) *admin.Network {
	folder, err := admin.Open(dir)
	n.check(err)
	return folder
}

// tellOfKeepers has a keeper give the addresses of all that the newest folder has.
func (n testNetwork) tellOfKeepers(keeper *rpc.Server) {
	api.Hello.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		return api.Welcome{Set: n.trust.SignedSet(), Resting: n.open(n.dir).Invitation().Keepers}, nil
	})
}

// startKeeper adds a keeper that runs. Its address is a name, as its port may be one of the two after a member's.
func (n testNetwork) startKeeper(name string) *rpc.Server {
	listener, folder := rpctest.Listen(n.t), n.open(n.dir)
	i, err := folder.AddKeeper(strings.Replace(listener.Addr().String(), "127.0.0.1", name, 1))
	n.check(err)
	key, err := config.LoadKey(folder.KeeperDir(i))
	n.check(err)
	server := rpctest.StartOn(n.t, key, listener, rpc.ServerOptions{}).Server
	n.serveSets(server)
	n.tellOfKeepers(server)
	return server
}

// nameHost puts a host in the folder that shows the swarm's set. The context ends once it has been asked.
func (n testNetwork) nameHost() context.Context {
	host := rpctest.Start(n.t, identity.NewAnyone(n.Invitation().Network))
	unasked, asked := context.WithCancel(n.t.Context())
	api.ShowKeepers.Handle(host.Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		asked()
		return api.Welcome{Set: n.trust.SignedSet()}, nil
	})
	n.check(admin.WriteSeeds(n.t.Context(), n.dir, []rpc.Peer{host.Peer}))
	return unasked
}

func silence(keeper *rpc.Server) {
	api.Hello.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		return api.Welcome{}, rpc.Errorf(rpc.Unavailable, "starting")
	})
}

func TestAnOlderCopySignsTheSetThatTheNewestWould(t *testing.T) {
	n := newTestNetwork(t)
	n.tellOfKeepers(n.keeper)
	n.withHosts(map[string]int{"default": 30, "lab": 30})
	n.run(n.dir, "keeper add 127.0.0.1:1")
	older := n.copy()
	for _, line := range []string{
		"keeper add 127.0.0.1:4", "keeper add 127.0.0.1:7", "keeper add 127.0.0.1:10", "keeper remove keeper-2", "keeper members 3", "code msr", "code rs",
		"invitation sides default lab --yes", "invitation add partner", "invitation revoke partner", "scope public", "keeper members 1",
	} {
		n.run(n.dir, line)
	}
	newest := n.open(n.copy())
	n.check(newest.RemoveKeeper(3))
	want, err := newest.Invitation().Set.Open(n.Invitation().Network)
	n.check(err)
	out, err := runIn(t, older, "keeper remove 127.0.0.1:10")
	if n.check(err); !reflect.DeepEqual(n.trust.Set(), want) {
		t.Errorf("it has signed\n%+v, and not\n%+v", n.trust.Set(), want)
	} else if !strings.Contains(out, "has taken set") {
		t.Errorf("it said %s", out)
	}
}

// The other copy's keeper-3 would be the next in line for the name keeper-2.
func TestAnOlderCopyTakesNoKeeperForAnotherByItsFoldersName(t *testing.T) {
	n := newTestNetwork(t)
	n.tellOfKeepers(n.keeper)
	older := n.copy()
	for _, line := range []string{"add 127.0.0.1:1", "add 127.0.0.1:4", "add 127.0.0.1:7", "remove keeper-2"} {
		n.run(n.dir, "keeper "+line)
	}
	if _, err := runIn(t, older, "keeper remove keeper-3"); rpc.CodeOf(err) != rpc.Usage || len(n.trust.Set().Keepers) != 3 {
		t.Errorf("it gave %v, and the set is %+v", err, n.trust.Set())
	}
}

// B2432.
func TestAnOlderCopyFindsTheKeepersThroughItsHosts(t *testing.T) {
	t.Parallel() // It waits for the silent members.
	n := newTestNetwork(t)
	n.nameHost()
	older, unchanged := n.copy(), n.copy()
	second := n.startKeeper("localhost")
	third := n.startKeeper("[::ffff:127.0.0.1]")
	n.run(n.dir, "keeper members 3")
	theirs := n.trust.Set()
	silence(n.keeper)
	silence(third)
	for _, line := range []string{"keeper announce", "keeper add --offline 127.0.0.1:1"} {
		if _, err := runIn(t, older, line); rpc.CodeOf(err) != rpc.Usage || !strings.Contains(err.Error(), "1 of its 3 members") || n.open(older).SetNumber() != 1 {
			t.Errorf("with one member, %s gave %v", line, err)
		}
	}

	n.tellOfKeepers(third)
	n.run(older, "keeper announce --overrule")
	if got := n.trust.Set(); !reflect.DeepEqual(got, theirs) || n.open(older).SetNumber() != theirs.Number {
		t.Errorf("the swarm has %+v", got)
	}

	for _, keeper := range []*rpc.Server{n.keeper, second, third} {
		api.Status.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.SwarmReport, error) {
			return api.SwarmReport{Complete: true}, nil
		})
	}
	record := func() []byte {
		text, err := os.ReadFile(filepath.Join(unchanged, "network.toml"))
		n.check(err)
		return text
	}
	before := record()
	if n.run(unchanged, "invitation list"); !bytes.Equal(record(), before) {
		t.Error("a command that does not lock the folder has written to it")
	}
}

// A keeper that has been removed, or put back from a backup, answers with the folder's own set.
func TestAnOlderCopyAsksItsHostsThoughAKeeperAnswers(t *testing.T) {
	n := newTestNetwork(t)
	unasked, older := n.nameHost(), n.copy()
	newest := n.open(n.dir)
	_, err := newest.AddKeeper("127.0.0.1:4")
	n.check(errors.Join(err, newest.Announce(t.Context())))
	api.Hello.Handle(n.keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		<-unasked.Done() // or on a starved machine the host might be too late
		return api.Welcome{Set: n.Invitation().Set}, nil
	})
	if _, err := runIn(t, older, "keeper add 127.0.0.1:1"); rpc.CodeOf(err) != rpc.Usage || n.open(older).SetNumber() != 1 {
		t.Errorf("it gave %v", err)
	}
}

func TestACopyTakesNoSetThatUndoesItsOwnChange(t *testing.T) {
	for name, change := range map[string]func(*admin.Network) error{
		"a removal":    func(n *admin.Network) error { return n.RemoveKeeper(1) },
		"a revocation": func(n *admin.Network) error { return n.RevokeInvitation(n.Invitations()[0]) },
		"a code": func(n *admin.Network) error {
			code, _ := n.Codes()
			code, err := erasure.UsualCode(erasure.ReedSolomon, code.K, code.N)
			return errors.Join(err, n.SetCode(code))
		},
	} {
		n := newTestNetwork(t)
		n.tellOfKeepers(n.keeper)
		n.run(n.dir, "keeper add 127.0.0.1:1")
		dir := n.copy()
		other := n.open(dir)
		n.check(errors.Join(change(other), other.EndChange()))
		n.run(n.dir, "keeper add 127.0.0.1:4")
		n.run(n.dir, "keeper add 127.0.0.1:7")
		_, err := runIn(t, dir, "keeper add 127.0.0.1:10")
		if rpc.CodeOf(err) != rpc.Usage || !strings.Contains(err.Error(), "changes of its own") || !n.open(dir).Invitation().Set.Equal(other.Invitation().Set) {
			t.Errorf("after %s, it gave %v", name, err)
		}
	}
}

// B5046. No keeper tells of one that does not run.
func TestAnOlderCopyRemovesALaterKeeperThatIsDown(t *testing.T) {
	n := newTestNetwork(t)
	older := n.copy()
	n.run(n.dir, "keeper add 127.0.0.1:1")
	if n.run(older, "keeper remove 127.0.0.1:1"); n.trust.Set().Number != 3 || len(n.trust.Set().Keepers) != 1 {
		t.Errorf("the swarm has %+v", n.trust.Set())
	}
}

// Sets from before release 0.2.0 have no address for a plain keeper.
func TestACopyTakesNoSetWithAKeeperWhoseAddressIsUnknown(t *testing.T) {
	n := newTestNetwork(t)
	key, err := config.LoadKey(n.dir)
	n.check(err)
	set := n.trust.Set()
	set.Number, set.Keepers, set.OtherAddrs = 2, append(slices.Clone(set.Keepers), identity.ID{1}), nil
	_, err = n.trust.Adopt(identity.SignSet(key, set))
	n.check(err)
	if _, err := runIn(t, n.dir, "code rs"); rpc.CodeOf(err) != rpc.Usage || !strings.Contains(err.Error(), n.trust.Set().Keepers[1].Short()) {
		t.Errorf("it gave %v", err)
	}
}

// B5046.
func TestAnOlderCopyCountsTheInvitationsThatOnlyTheKeepersKnow(t *testing.T) {
	n := newTestNetwork(t)
	older := n.copy()
	n.withHosts(map[string]int{"default": 1, "university": 1})
	if _, err := runIn(t, older, "invitation add lab"); rpc.CodeOf(err) != rpc.Usage || !strings.Contains(err.Error(), "third invitation") {
		t.Errorf("it gave %v", err)
	}
}
