package admin

import (
	"context"
	"os"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

func TestEachChangeSignsOneSet(t *testing.T) {
	dir := t.TempDir()
	n := must(Init(dir, config.DefaultSettings, []string{"a", "b", "c"}, 1))
	wider, narrower := config.DefaultSettings, config.DefaultSettings
	wider.K, wider.N, narrower.K, narrower.N = 10, 30, 4, 12
	for _, step := range []struct {
		what           string
		do             func() error
		number, leastK int
	}{
		{"the same settings", func() error { return n.Change(config.DefaultSettings) }, 1, 8},
		{"more members", func() error { return n.SetMembers(3) }, 1, 8},
		{"a new keeper", func() error { _, err := n.AddKeeper("d"); return err }, 2, 8},
		{"its removal", func() error { return n.RemoveKeeper(3) }, 3, 8},
		{"a smaller k", func() error { return n.Change(narrower) }, 4, 4},
		{"a larger k", func() error { return n.Change(wider) }, 5, 4},
	} {
		must(0, step.do())
		n = must(Open(dir))
		invitation := must(config.LoadInvitation(n.InvitationFile()))
		set := must(invitation.Set.Open(invitation.Network))
		if int(set.Number) != step.number || set.LeastK() != step.leastK || len(set.Keepers) != len(invitation.Keepers) {
			t.Errorf("after %s, the set is %+v", step.what, set)
		}
	}
}

func TestAnOldCopyOfTheFolderUndoesNoRemovalUnlessItOverrules(t *testing.T) {
	dir, copied, listener := t.TempDir(), t.TempDir(), wiretest.Listen(t)
	n := must(Init(dir, config.DefaultSettings, []string{listener.Addr().String(), "127.0.0.1:1"}, 1))
	must(0, os.CopyFS(copied, os.DirFS(dir)))
	self := must(config.LoadKey(n.KeeperDir(0)))
	keeper, trust := wiretest.StartOn(t, self, listener, wire.ServerOptions{}).Server, self.Trust()
	wire.Hello.Handle(keeper, func(context.Context, wire.Caller, wire.None) (wire.Welcome, error) {
		return wire.Welcome{Set: trust.SignedSet()}, nil
	})
	wire.AnnounceSet.Handle(keeper, func(_ context.Context, _ wire.Caller, set identity.SignedSet) (wire.None, error) {
		if must(trust.Adopt(set)); !trust.SignedSet().Equal(set) {
			return wire.None{}, wire.Errorf(wire.Conflict, "another set")
		}
		return wire.None{}, nil
	})
	removed := n.Invitation().Keepers[1].ID
	must(0, n.RemoveKeeper(1))
	must(0, n.Announce(t.Context()))
	must(0, n.CheckCurrent(t.Context()))

	old := must(Open(copied))
	if err := old.CheckCurrent(t.Context()); wire.CodeOf(err) != wire.Usage {
		t.Errorf("the old copy passes for current: %v", err)
	}
	must(old.AddKeeper("127.0.0.1:2")) // as if no keeper had answered the check
	if err := old.Announce(t.Context()); wire.CodeOf(err) != wire.Usage || !trust.Omits(removed) {
		t.Errorf("a second set 2 gave %v, and the swarm has %+v", err, trust.Set())
	}

	must(0, old.Overrule(t.Context()))
	must(0, old.Announce(t.Context()))
	if set := trust.Set(); set.Number != 3 || !slices.Contains(set.Keepers, removed) {
		t.Errorf("after it overruled, the swarm has %+v", set)
	}
	if err := n.CheckCurrent(t.Context()); wire.CodeOf(err) != wire.Usage {
		t.Errorf("the overruled copy passes for current: %v", err)
	}
}
