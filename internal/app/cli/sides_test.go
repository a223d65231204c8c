package cli

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// withHosts makes the invitations of some names, and has the keeper list so many hosts of each.
func (n testNetwork) withHosts(counts map[string]int) {
	var hosts []api.HostReport
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if name != admin.FirstInvitation {
			n.run(n.dir, "invitation add --no-sides "+name)
		}
		folder, err := admin.Open(n.dir)
		n.check(err)
		v, err := folder.FindInvitation(name)
		n.check(err)
		hosts = append(hosts, slices.Repeat([]api.HostReport{{Invitation: name, InvitationID: v.ID, Standing: api.Good}}, counts[name])...)
	}
	api.Status.Handle(n.keeper, func(context.Context, rpc.Caller, rpc.None) (api.SwarmReport, error) {
		return api.SwarmReport{Hosts: hosts}, nil
	})
	n.limitedBy("")
}

func (n testNetwork) limitedBy(limit api.Limit) {
	api.PreviewSet.Handle(n.keeper, func(context.Context, rpc.Caller, identity.Set) (api.Limit, error) { return limit, nil })
}

// B5014
func TestNothingIsProposedOrSignedUnderWhichTheKeepersWouldAdmitNoFile(t *testing.T) {
	n := newTestNetwork(t)
	n.withHosts(map[string]int{"default": 30, "university": 30})
	n.limitedBy(api.LimitLinks)
	if out, err := runIn(t, n.dir, "invitation sides"); err != nil || !strings.Contains(out, "No division was found") {
		t.Errorf("%v: %s", err, out)
	}
	n.wantRefused("invitation sides default university", "the hosts' links")
	n.wantRefused("invitation revoke default", "the hosts' links")
	n.run(n.dir, "invitation sides default university --yes")
}

func (n testNetwork) wantRefused(line, why string) {
	n.t.Helper()
	before := n.trust.Set().Number
	if _, err := runIn(n.t, n.dir, line); err == nil || !strings.Contains(err.Error(), why) || n.trust.Set().Number != before {
		n.t.Errorf("%s gave %v, and not %q", line, err, why)
	}
}

func TestAThirdInvitationNeedsTheAdminsWordOnSides(t *testing.T) {
	for _, word := range []string{"invitation add --no-sides c", "invitation sides --none", "invitation sides default b --yes"} {
		n := newTestNetwork(t)
		n.withHosts(nil)
		if n.run(n.dir, "invitation add b"); n.trust.Set().SilentOnSides() {
			t.Error("a new network's set is silent on sides")
		}
		n.wantRefused("invitation add c", "before a third invitation")
		n.run(n.dir, word)
		n.run(n.dir, "invitation add d")
	}
}

func TestTheProposedSidesCanBeSigned(t *testing.T) {
	n := newTestNetwork(t)
	n.withHosts(map[string]int{"default": 30, "lab": 5, "university": 4})
	const proposed = "default lab,university"
	if out, err := runIn(t, n.dir, "invitation sides"); err != nil || !strings.Contains(out, n.dir+" "+proposed+"\n") {
		t.Errorf("%v: %s", err, out)
	}
	if n.run(n.dir, "invitation sides --dry-run "+proposed); n.trust.Set().SidesInForce() != 0 {
		t.Error("showing has signed sides")
	}
	n.run(n.dir, "invitation sides "+proposed)
	if out, err := runIn(t, n.dir, "invitation add late"); err != nil || !strings.Contains(out, "on side A") {
		t.Errorf("%v: %s", err, out)
	}
	if n.run(n.dir, "code msr"); n.trust.Set().SidesInForce() != 2 || len(n.trust.Set().Sides[0]) != 2 {
		t.Errorf("after a later set, the sides are %v", n.trust.Set().Sides)
	}
	n.wantRefused("invitation revoke lab", "8 hosts of side B, and there would be 4")
	if n.run(n.dir, "invitation sides --none"); !n.trust.Set().NoSides {
		t.Error("the sides stay")
	}
}

func TestSidesThatMakeNoSenseOrWouldStopStoresAreRefused(t *testing.T) {
	n := newTestNetwork(t)
	n.withHosts(map[string]int{"default": 30, "lab": 7})
	if out, err := runIn(t, n.dir, "invitation sides"); err != nil || !strings.Contains(out, "No division was found") {
		t.Errorf("%v: %s", err, out)
	}
	for args, why := range map[string]string{
		"default lab":        "8 hosts of side B, and there would be 7",
		"default":            "two or more sides",
		"default nobody":     `is named "nobody"`,
		"default, lab":       `is named ""`,
		"default,lab lab":    "named twice",
		"default lab --none": "takes no names",
	} {
		n.wantRefused("invitation sides "+args, why)
	}
}

// B2882.
func TestAnOldFolderCanOverruleThoughTheSidesDoNotFitItsCode(t *testing.T) {
	n := newTestNetwork(t)
	n.withHosts(map[string]int{"default": 30, "lab": 30})
	n.run(n.dir, "code rs --k 12 --n 16")
	older := n.fork()
	n.run(n.dir, "code rs --k 8 --n 24")
	n.run(n.dir, "invitation sides default lab --yes")
	n.run(older, "keeper announce --overrule")
	if n.trust.Set().SidesInForce() != 2 {
		t.Error("overruling has undone the sides")
	}
}
