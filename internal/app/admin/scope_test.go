package admin

import (
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

func TestInitSignsTheScopeThatTheKeepersAddressesShow(t *testing.T) {
	for addrs, want := range map[string]identity.Scope{
		"127.0.0.1": identity.Private, "10.0.0.1 100.64.0.1 [fd00::1]:7400": identity.Private,
		"10.0.0.1 192.0.2.1": identity.Public, "[2001:db8::1]:7400": identity.Public,
		"k1.test": identity.Unsigned, "10.0.0.1 k2.test": identity.Unsigned,
	} {
		if got, chosen := must(Init(t.TempDir(), config.DefaultSettings, strings.Fields(addrs), 0)).Scope(); got != want || chosen {
			t.Errorf("%s: %v, and chosen: %v", addrs, got, chosen)
		}
	}
}

func TestTheScopeFollowsTheKeepersUntilTheAdminChooses(t *testing.T) {
	dir := t.TempDir()
	n := must(Init(dir, config.DefaultSettings, []string{"10.0.0.1"}, 0))
	want := func(scope identity.Scope, set uint64) {
		t.Helper()
		n = must(Open(dir))
		if got, _ := n.Scope(); got != scope || n.SetNumber() != set {
			t.Errorf("set %d is %v, want set %d and %v", n.SetNumber(), got, set, scope)
		}
	}
	choose := func(private bool) {
		if err := n.SetPrivate(private); err != nil {
			t.Fatal(err)
		}
	}
	must(n.AddKeeper("192.0.2.1"))
	want(identity.Public, 2)
	choose(true)
	choose(true)
	want(identity.Private, 3)
	must(n.AddKeeper("192.0.2.2"))
	want(identity.Private, 4)
	choose(false)
	want(identity.Public, 5)
	must(n.AddKeeper("k4.test"))
	want(identity.Public, 6)
}
