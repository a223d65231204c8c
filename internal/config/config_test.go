package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var invitation = invitationTo(identity.NewNetwork())

func invitationTo(admin *identity.Self) Invitation {
	network, _ := DefaultSettings.Network()
	return Invitation{
		Network: admin.Network(),
		Keepers: []rpc.Peer{{ID: identity.ID{2}, Addr: "k.example.org:7400"}, {ID: identity.ID{3}, Addr: "[2001:db8::1]:7400"}},
		Set:     identity.SignSet(admin, identity.Set{Number: 1, Keepers: []identity.ID{{2}, {3}}, Code: network.Code, Deadline: network.Deadline}),
	}
}

func TestAnInvitationWithAnySlipIsRefused(t *testing.T) {
	text := invitation.Encode()
	if got, _, err := LoadInvitation(text); err != nil || !reflect.DeepEqual(got, invitation) {
		t.Fatalf("got %v, %v", got, err)
	}
	for i := range text {
		for _, slip := range []string{text[:i], text[:i] + string(text[i]^1) + text[i+1:]} {
			if _, _, err := decodeInvitation(slip); err == nil {
				t.Errorf("accepted %s", slip)
			}
		}
	}
}

func TestAClientsKeyMustBeOfItsNetwork(t *testing.T) {
	path, admin := filepath.Join(t.TempDir(), "client.toml"), identity.NewNetwork()
	saved := Client{Self: admin.Issue(identity.Operator, identity.Grant{}), Invitation: invitationTo(admin)}
	load := func() (Client, error) {
		if err := saved.Save(path); err != nil {
			t.Fatal(err)
		}
		return LoadClient(path)
	}
	if got, err := load(); err != nil || got.Self.ID() != saved.Self.ID() || !reflect.DeepEqual(got.Invitation, saved.Invitation) {
		t.Errorf("an operator: got %v, %v", got, err)
	}
	saved.Invitation = invitation
	if _, err := load(); err == nil {
		t.Error("loaded another network's key")
	}
	saved.Self = nil
	if got, err := load(); err != nil || got.Self.Role() != identity.Anyone || got.Self.Network() != invitation.Network {
		t.Errorf("a reader: got %v, %v", got, err)
	}
}

func TestAMisspeltLimitIsAnError(t *testing.T) {
	dir, saved := t.TempDir(), Host{Listen: ":7500", Space: 150e9, Link: 100e6, Invitation: invitation}
	if err := saved.Save(dir); err != nil {
		t.Fatal(err)
	}
	if got, err := LoadHost(dir); err != nil || !reflect.DeepEqual(got, saved) {
		t.Fatalf("got %v, %v", got, err)
	}
	text, _ := os.ReadFile(hostFile(dir))
	os.WriteFile(hostFile(dir), []byte(strings.Replace(string(text), "space =", "spaec =", 1)), 0o600)
	if _, err := LoadHost(dir); err == nil || !strings.Contains(err.Error(), "spaec") {
		t.Errorf("got %v", err)
	}
}

func TestWithPort(t *testing.T) {
	for addr, want := range map[string]string{
		"k1": "k1:9", "k1:1": "k1:1", ":1": ":1", "192.0.2.1": "192.0.2.1:9", "::1": "[::1]:9", "[::1]:1": "[::1]:1",
	} {
		if got := WithPort(addr, 9); got != want {
			t.Errorf("%s: got %s, want %s", addr, got, want)
		}
	}
}

func TestNthHost(t *testing.T) {
	got, err := Host{Listen: ":7500", Advertise: "h:9000", Count: 9, Regions: 4}.Nth(5)
	if want := (Host{Listen: ":7505", NoUPnP: true, Advertise: "h:9005", Region: "region-2"}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzInvitation(f *testing.F) {
	body, _, _ := strings.Cut(strings.TrimPrefix(invitation.Encode(), invitationPrefix), ".")
	f.Add(body)
	f.Fuzz(func(t *testing.T, body string) {
		if first, _, err := decodeInvitation(invitationPrefix + body + checksum(body)); err == nil {
			if second, _, err := decodeInvitation(first.Encode()); err != nil || !reflect.DeepEqual(first, second) {
				t.Errorf("%v became %v, %v", first, second, err)
			}
		}
	})
}

func FuzzSettingsFiles(f *testing.F) {
	f.Add([]byte("addr = 'k:1'\n[settings]\ncode = 'rs'\nk = 8\nn = 24\ndeadline = '30m'\n[[members]]\naddr = 'k:1'"))
	f.Add([]byte("listen = ':1'\nspace = '1GB'\ncount = 3\nnetwork = '" + invitation.Network.Key.String() + invitation.Network.Recovery.String() + "'\n[[keepers]]\naddr = 'k:1'"))
	f.Fuzz(func(t *testing.T, text []byte) {
		var keeper Keeper
		if decode(text, &keeper) == nil && keeper.validate() == nil {
			if network, _ := keeper.Settings.Network(); network.Code.Validate() != nil || network.Deadline.Beat() <= 0 {
				t.Errorf("accepted %+v", network)
			}
		}
		var host Host
		if decode(text, &host) == nil && host.Validate() == nil && host.Count > 0 {
			if _, err := host.Nth(host.Count / 2); err != nil {
				t.Errorf("accepted %+v: %v", host, err)
			}
		}
	})
}

func TestAnInvitationFromBeforeTheFirstReleaseIsRefusedWithItsReason(t *testing.T) {
	text, err := os.ReadFile("testdata/invitation-f0f747d.txt")
	if err != nil {
		t.Fatal(err)
	}
	_, _, err = LoadInvitation(string(text))
	if err == nil || !strings.Contains(err.Error(), "which version to run") {
		t.Errorf("the refusal does not give its reason: %v", err)
	}
}
