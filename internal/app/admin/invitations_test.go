package admin

import (
	"context"
	"os"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func loadInvitation(path string) config.Invitation {
	invitation, _, err := config.LoadInvitation(path)
	return must(invitation, err)
}

func TestOverrulingAnotherCopyUndoesNoRevocationAndNoClosing(t *testing.T) {
	listener, dir, copied := rpctest.Listen(t), t.TempDir(), t.TempDir()
	n := must(InitOpen(dir, config.DefaultSettings, []string{listener.Addr().String()}, 1))
	must(0, os.CopyFS(copied, os.DirFS(dir)))
	leaked := must(n.FindInvitation(FirstInvitation))
	must(0, n.RevokeInvitation(leaked))
	must(0, n.SetClosed(true))
	keeper := rpctest.StartOn(t, must(config.LoadKey(n.KeeperDir(0))), listener, rpc.ServerOptions{}).Server
	api.Hello.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		return api.Welcome{Set: n.signedSet()}, nil
	})

	old := must(Open(copied))
	must(0, old.Overrule(t.Context(), false))
	if set := must(Open(copied)).currentSet(); set.Number != 4 || !set.Closed || set.Honours(leaked.ID) {
		t.Errorf("the new set is %+v", set)
	}
	if _, secret, err := config.LoadInvitation(old.InvitationFile()); secret != nil || err != nil {
		t.Errorf("the revoked invitation's file is still private, or is no invitation: %v", err)
	}
}

func TestEveryCopyOfTheFolderMakesTheSameInvitationUntilItIsRevoked(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	n := must(Init(dir, config.DefaultSettings, []string{"a"}, 1))
	must(0, os.CopyFS(copied, os.DirFS(dir)))
	first := must(n.AddInvitation("alice"))
	if again := must(must(Open(copied)).AddInvitation("alice")); again != first {
		t.Errorf("the copy made %v, so it could not revoke %v", again, first)
	}
	must(0, n.RevokeInvitation(first))
	second := must(must(Open(dir)).AddInvitation("alice"))
	_, secret, err := config.LoadInvitation(n.InvitationFileOf("alice"))
	if err != nil || secret.ID() != second.ID || !n.currentSet().Honours(second.ID) {
		t.Errorf("after revoking %v the name gives %v: %v", first, second, err)
	}
}

func TestACensusSaysWhenStoresWouldStop(t *testing.T) {
	of := func(id identity.InvitationID, count int, standing api.Standing) []api.HostReport {
		return slices.Repeat([]api.HostReport{{InvitationID: id, Standing: standing}}, count)
	}
	holding := func(id identity.InvitationID, count int, room *int64) []api.HostReport {
		return slices.Repeat([]api.HostReport{{InvitationID: id, Standing: api.Good, Shelves: 30, Room: room}}, count)
	}
	set := identity.Set{Code: must(config.DefaultSettings.Network()).Code, RevokedInvitations: []identity.InvitationID{9}}
	for name, c := range map[string]struct {
		hosts []api.HostReport
		stops bool
	}{
		"just enough":                 {slices.Concat(of(1, 16, api.Good), of(0, 8, api.Good)), false},
		"one is gone":                 {slices.Concat(of(1, 15, api.Good), of(1, 1, api.Gone), of(0, 9, api.Good)), true},
		"one's invitation is revoked": {slices.Concat(of(1, 15, api.Good), of(9, 9, api.Good)), true},
		"the rest are too full":       {slices.Concat(holding(1, 16, new(int64(9))), holding(9, 16, new(int64(100)))), true},
		"they have just enough room":  {slices.Concat(holding(1, 16, new(int64(10))), holding(9, 16, nil)), false},
		"one of just enough is full":  {slices.Concat(holding(1, 15, new(int64(100))), holding(1, 1, new(int64(0))), holding(9, 8, nil)), true},
		"their room is unknown":       {slices.Concat(holding(1, 16, nil), holding(9, 16, nil)), false},
		"one of two has most":         {slices.Concat(of(1, 30, api.Good), of(2, 1, api.Good)), false},
		"a third has had a host":      {slices.Concat(of(1, 30, api.Good), of(2, 30, api.Good), of(3, 1, api.Gone)), true},
	} {
		for _, set.Closed = range []bool{false, true} {
			if got := censusOf(set, c.hosts).Stops; (len(got) > 0) != (c.stops && set.Closed) {
				t.Errorf("%s, closed %v: %q", name, set.Closed, got)
			}
		}
	}
}

func TestAListOfHostsToInviteEndsWithItsInvitation(t *testing.T) {
	listener := rpctest.Listen(t)
	n := must(Init(t.TempDir(), config.DefaultSettings, []string{listener.Addr().String()}, 1))
	keeper := rpctest.StartOn(t, must(config.LoadKey(n.KeeperDir(0))), listener, rpc.ServerOptions{}).Server
	api.Status.Handle(keeper, func(context.Context, rpc.Caller, rpc.None) (api.SwarmReport, error) {
		return api.SwarmReport{Hosts: []api.HostReport{{ID: identity.ID{1}, Standing: api.Good}, {ID: identity.ID{2}, Standing: api.Banned}}}, nil
	})
	req := InviteRequest{Name: FirstInvitation}
	if _, _, err := n.PlanInviting(t.Context(), req); err != nil {
		t.Fatal(err)
	}
	if guests := must(n.plannedGuests(req)); !slices.Equal(guests, []identity.ID{{1}}) {
		t.Errorf("the plan has %v", guests)
	}
	must(0, n.RevokeInvitation(must(n.FindInvitation(FirstInvitation))))
	if _, err := n.plannedGuests(req); rpc.CodeOf(err) != rpc.Usage {
		t.Errorf("after the revocation: %v", err)
	}
}
