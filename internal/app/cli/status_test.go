package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestStatusShowsTroubleOnlyWhenThereIsSome(t *testing.T) {
	good, silent := client.HostReport{Standing: api.Good}, client.HostReport{Standing: api.Silent}
	calm := describeSwarm(client.SwarmReport{Hosts: []client.HostReport{good, good, good}})
	troubled := describeSwarm(client.SwarmReport{Hosts: []client.HostReport{good, good, silent}, OldestLoss: 44, SlotsUnlisted: 5, Trashed: 6})
	for _, line := range []string{`Hosts +3, of which \d are good`, `Oldest loss +\d+s`, `Unlisted slots +\d`, `Stray shelves .* \d went to the trash`} {
		if pattern := regexp.MustCompile(line); pattern.MatchString(calm) || !pattern.MatchString(troubled) {
			t.Errorf("%q should be in the second alone:\n%s\n%s", line, calm, troubled)
		}
	}
}

func TestStatusSaysWhoCouldDestroyFiles(t *testing.T) {
	hosts := []client.HostReport{{Standing: api.Good}, {Standing: api.Gone, InvitationID: 9}}
	for invitations := range identity.InvitationID(4) {
		closed, open := describeSwarm(client.SwarmReport{Hosts: hosts}), describeSwarm(client.SwarmReport{Hosts: hosts, Open: true})
		if strings.Contains(closed, "could destroy") != (invitations > 0) || !strings.Contains(open, "network is open") {
			t.Errorf("with %d invitations, closed and open:\n%s\n%s", invitations, closed, open)
		}
		hosts = append(hosts, client.HostReport{Standing: api.Good, Invitation: "some", InvitationID: invitations + 1})
	}
	if text := describeSwarm(client.SwarmReport{Hosts: hosts, Sides: 2, GroupsExposed: 7}); !strings.Contains(text, "2 sides; groups that one could still destroy: 7") {
		t.Errorf("with sides:\n%s", text)
	}
}

func TestStatusWarnsOnceMostOfAConfigsHostsHaveGoneOrMoved(t *testing.T) {
	named := []rpc.Peer{{ID: identity.ID{1}, Addr: "a"}, {ID: identity.ID{2}, Addr: "b"}, {ID: identity.ID{3}, Addr: "c"}}
	hosts := []client.HostReport{{ID: named[0].ID, Addr: "a", Standing: api.Gone}, {ID: named[1].ID, Addr: "b", Standing: api.Good}, {ID: named[2].ID, Addr: "c", Standing: api.Slow}}
	if got := describeStaleHosts(named, hosts) + describeStaleHosts(nil, hosts); got != "" {
		t.Errorf("with most hosts left, or none named: %s", got)
	}
	if hosts[1].Addr = "elsewhere"; !strings.Contains(describeStaleHosts(named, hosts), "1 of the 3") {
		t.Error("no warning with one host left")
	}
}
