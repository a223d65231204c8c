package cli

import (
	"context"
	"errors"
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

// goOwnWay makes a change in a copy of the folder, which can then take no other copy's set, and must overrule it.
func goOwnWay(dir string) error {
	folder, err := admin.Open(dir)
	if err != nil {
		return err
	}
	return folder.RevokeInvitation(folder.Invitations()[0])
}

// B2300.
func TestOverrulingKeepsTheMembersThatMayHaveTheCatalog(t *testing.T) {
	t.Parallel()
	for _, last := range []string{"keeper announce", "keeper members 1"} { // The keepers may not have finished the second.
		n := newTestNetwork(t)
		older := n.copy()
		n.check(goOwnWay(older))
		for _, line := range []string{"keeper add 127.0.0.1:1", "keeper add 127.0.0.1:4", "keeper add 127.0.0.1:7", "keeper members 3", last} {
			n.run(n.dir, line)
		}
		theirs := n.trust.Set()
		out, err := runIn(t, older, "keeper announce --overrule")
		n.check(err)
		set := n.trust.Set()
		if former := set.Former[len(set.Former)-1]; set.Members != 1 || !slices.Equal(set.Keepers, theirs.Keepers[:3]) || len(former.Left) != 3 {
			t.Fatalf("after %s, the set is %+v", last, set)
		} else if !strings.Contains(out, "keeper remove") {
			t.Errorf("it does not say that some keepers stay: %s", out)
		}
		n.run(older, "keeper remove 127.0.0.1:4")
	}
}

func TestOverrulingDropsTheMembersOfASetWithoutAddressesOnlyIfTold(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	key, err := config.LoadKey(n.dir)
	n.check(err)
	released := n.trust.Set() // As 0.1.0 signs it.
	released.OtherAddrs = nil
	released.Number, released.Members, released.Keepers = 2, 3, []identity.ID{released.Keepers[0], {2}, {3}}
	_, err = n.trust.Adopt(identity.SignSet(key, released))
	n.check(err)
	n.wantOverruleRefused()
	if n.run(n.dir, "keeper announce --overrule --yes"); !n.trust.Set().LeavesQuorum(released) {
		t.Errorf("with --yes the swarm has %+v", n.trust.Set())
	}
}

func (n testNetwork) wantOverruleRefused() {
	n.t.Helper()
	ours, theirs := n.open(n.dir).SetNumber(), n.trust.Set().Number
	_, err := runIn(n.t, n.dir, "keeper announce --overrule")
	if rpc.CodeOf(err) != rpc.Usage || !strings.Contains(err.Error(), "catalog may be lost") || n.open(n.dir).SetNumber() != ours || n.trust.Set().Number != theirs {
		n.t.Errorf("an overrule that leaves the members out gave %v, and the swarm has set %d", err, n.trust.Set().Number)
	}
}

// The older copy makes a removed keeper the lone member, which then has the only catalog.
func TestUndoingAMistakenOverruleKeepsTheCatalog(t *testing.T) {
	t.Parallel()
	n, listener := newTestNetwork(t), rpctest.Listen(t)
	api.Status.Handle(n.keeper, func(context.Context, rpc.Caller, rpc.None) (api.SwarmReport, error) { return api.SwarmReport{}, nil })
	older := n.copy()
	byName := strings.Replace(listener.Addr().String(), "127.0.0.1", "localhost", 1) // Its port may be one of the two after the first keeper's.
	for _, addr := range []string{"127.0.0.1:1", "127.0.0.1:4", "127.0.0.1:7", byName} {
		_, err := n.AddKeeper(addr)
		n.check(err)
	}
	plain, err := config.LoadKey(n.KeeperDir(4))
	n.check(err)
	n.serveSets(rpctest.StartOn(t, plain, listener, rpc.ServerOptions{}).Server)
	n.run(n.dir, "keeper members 3")
	n.run(n.dir, "keeper remove keeper-1")
	n.run(older, "keeper announce --overrule")
	n.wantOverruleRefused()
}

// B2307.
func TestOverrulingBringsBackNoKeeperThatTheFolderRemoved(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	for _, line := range []string{"add 127.0.0.1:1", "add 127.0.0.1:4", "add 127.0.0.1:7", "add 127.0.0.1:10", "members 3"} {
		n.run(n.dir, "keeper "+line)
	}
	older := n.copy()
	for _, addr := range []string{"127.0.0.1:13", "127.0.0.1:14", "127.0.0.1:15"} {
		n.run(n.dir, "keeper add "+addr)
	}
	removed := n.trust.Set().Keepers[1:3]
	offline, err := admin.Open(older)
	n.check(err)
	n.check(errors.Join(offline.RemoveKeeper(2), offline.RemoveKeeper(1)))
	n.run(older, "keeper announce --overrule --yes")
	if got := n.trust.Set().Keepers; len(got) != 3 || slices.Contains(got, removed[0]) || slices.Contains(got, removed[1]) {
		t.Errorf("the keepers are %v, though %v were removed", got, removed)
	}
}
