package admin

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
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
		{"more members", func() error { return n.SetMembers(3) }, 2, 8},
		{"a new keeper", func() error { _, err := n.AddKeeper("d"); return err }, 3, 8},
		{"its removal", func() error { return n.RemoveKeeper(3) }, 4, 8},
		{"a smaller k", func() error { return n.Change(narrower) }, 5, 4},
		{"a larger k", func() error { return n.Change(wider) }, 6, 4},
	} {
		must(0, step.do())
		n = must(Open(dir))
		invitation := loadInvitation(n.InvitationFile())
		set := must(invitation.Set.Open(invitation.Network))
		if int(set.Number) != step.number || set.LeastK() != step.leastK || len(set.Keepers) != len(invitation.Keepers) {
			t.Errorf("after %s, the set is %+v", step.what, set)
		}
	}
}

func TestAnOldCopyOfTheFolderUndoesNoRemovalUnlessItOverrules(t *testing.T) {
	dir, copied, listener := t.TempDir(), t.TempDir(), rpctest.Listen(t)
	n := must(Init(dir, config.DefaultSettings, []string{listener.Addr().String(), "127.0.0.1:1"}, 1))
	must(0, os.CopyFS(copied, os.DirFS(dir)))
	self := must(config.LoadKey(n.KeeperDir(0)))
	keeper, trust := rpctest.StartOn(t, self, listener, rpc.ServerOptions{}).Server, self.Trust()
	api.Hello.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		return api.Welcome{Set: trust.SignedSet()}, nil
	})
	api.AnnounceSet.Handle(keeper, func(_ context.Context, _ rpc.Caller, set identity.SignedSet) (rpc.None, error) {
		if must(trust.Adopt(set)); !trust.SignedSet().Equal(set) {
			return rpc.None{}, rpc.Errorf(rpc.Conflict, "another set")
		}
		return rpc.None{}, nil
	})
	removed := n.Invitation().Keepers[1].ID
	must(0, n.RemoveKeeper(1))
	must(0, n.Announce(t.Context()))
	must(0, n.CheckCurrent(t.Context()))

	old := must(Open(copied))
	if err := old.CheckCurrent(t.Context()); rpc.CodeOf(err) != rpc.Usage {
		t.Errorf("the old copy passes for current: %v", err)
	}
	must(old.AddKeeper("127.0.0.1:2")) // as if no keeper had answered the check
	if err := old.Announce(t.Context()); rpc.CodeOf(err) != rpc.Usage || !trust.Omits(removed) {
		t.Errorf("a second set 2 gave %v, and the swarm has %+v", err, trust.Set())
	}

	must(0, old.Overrule(t.Context(), false))
	must(0, old.Announce(t.Context()))
	if set := trust.Set(); set.Number != 3 || !slices.Contains(set.Keepers, removed) {
		t.Errorf("after it overruled, the swarm has %+v", set)
	}
	if err := n.CheckCurrent(t.Context()); rpc.CodeOf(err) != rpc.Usage {
		t.Errorf("the overruled copy passes for current: %v", err)
	}
}

// The keeper is back just after it has missed the question about its set.
func TestAnOldCopyOfTheFolderRevokesNoKeeperThatWasAddedSince(t *testing.T) {
	dir, copied, listener := t.TempDir(), t.TempDir(), rpctest.Listen(t)
	n := must(Init(dir, config.DefaultSettings, []string{listener.Addr().String()}, 1))
	must(0, os.CopyFS(copied, os.DirFS(dir)))
	added := must(n.AddKeeper("127.0.0.1:1"))
	keeper := rpctest.StartOn(t, must(config.LoadKey(n.KeeperDir(0))), listener, rpc.ServerOptions{}).Server
	var asked atomic.Int32
	api.Hello.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		if asked.Add(1) <= 2 {
			return api.Welcome{}, rpc.Errorf(rpc.Unavailable, "starting")
		}
		return api.Welcome{Set: n.signedSet()}, nil
	})
	api.Revoked.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (identity.Revoked, error) {
		return nil, nil
	})
	api.Revoke.Handle(keeper, func(context.Context, rpc.Caller, identity.Signed[identity.Revocations]) (rpc.None, error) {
		return rpc.None{}, nil
	})
	if err := must(Open(copied)).Revoke(t.Context(), n.Invitation().Keepers[added].ID); rpc.CodeOf(err) != rpc.Usage {
		t.Errorf("got %v", err)
	}
}

// The keeper would revoke any key, and says that a lost catalog could need what the added one signed.
func TestACopyOfTheFolderThatHasSignedItsOwnSetRevokesNoKeeperOfTheOther(t *testing.T) {
	dir, copied, listener := t.TempDir(), t.TempDir(), rpctest.Listen(t)
	n := must(Init(dir, config.DefaultSettings, []string{listener.Addr().String()}, 1))
	must(0, os.CopyFS(copied, os.DirFS(dir)))
	i := must(n.AddKeeper("127.0.0.1:1"))
	added, self := n.Invitation().Keepers[i].ID, must(config.LoadKey(n.KeeperDir(0)))
	keeper, trust := rpctest.StartOn(t, self, listener, rpc.ServerOptions{}).Server, self.Trust()
	must(trust.Adopt(n.signedSet()))
	api.Hello.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		return api.Welcome{Set: trust.SignedSet()}, nil
	})
	api.CheckRevocable.Handle(keeper, func(context.Context, rpc.Caller, identity.ID) (rpc.None, error) {
		return rpc.None{}, rpc.Errorf(rpc.Conflict, "not yet")
	})
	api.Revoked.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (identity.Revoked, error) { return nil, nil })
	api.Revoke.Handle(keeper, func(context.Context, rpc.Caller, identity.Signed[identity.Revocations]) (rpc.None, error) {
		return rpc.None{}, nil
	})

	old := must(Open(copied))
	must(old.AddKeeper("127.0.0.1:2"))
	if err := old.Revoke(t.Context(), added); rpc.CodeOf(err) != rpc.Usage {
		t.Errorf("with a second set 2: %v", err)
	}
	must(0, old.Overrule(t.Context(), false))
	must(trust.Adopt(old.signedSet()))
	if err := must(Open(copied)).Revoke(t.Context(), added); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("once it has overruled the other: %v", err)
	}
}

func TestAChangeThatIsNotRecordedIsInNoInvitation(t *testing.T) {
	dir := t.TempDir()
	n := must(Init(dir, config.DefaultSettings, []string{"a", "b"}, 1))
	record, aside := recordFile(dir), recordFile(t.TempDir())
	must(0, os.Rename(record, aside))
	must(0, os.Mkdir(record, 0o700)) // so that the record cannot be written
	if n.RemoveKeeper(1) == nil {
		t.Fatal("the record was written")
	}
	must(0, os.Remove(record))
	must(0, os.Rename(aside, record))

	if !loadInvitation(n.InvitationFile()).Set.Equal(must(Open(dir)).signedSet()) {
		t.Error("the invitation has a set that the folder has no record of")
	}
}

func TestASetThatHasLostACodeGetsItBack(t *testing.T) {
	listener := rpctest.Listen(t)
	n := must(Init(t.TempDir(), config.DefaultSettings, []string{listener.Addr().String()}, 1))
	overruled, next := n.currentSet(), n.currentSet()
	overruled.Number, overruled.Code, next.Number = 2, must(erasure.UsualCode(erasure.ReedSolomon, 2, 6)), 3
	n.record.Sets = append(n.record.Sets, identity.SignSet(n.self, overruled), identity.SignSet(n.self, next)) // As release 0.1.0 left them.
	set, keeper := n.signedSet(), rpctest.StartOn(t, must(config.LoadKey(n.KeeperDir(0))), listener, rpc.ServerOptions{}).Server
	api.Hello.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) { return api.Welcome{Set: set}, nil })
	for range 2 {
		must(0, n.RecallCodes(t.Context()))
		if set := must(Open(n.dir)).currentSet(); set.Number != 4 || !set.HasHadCode(overruled.Code) {
			t.Errorf("the set is %+v", set)
		}
	}
}
