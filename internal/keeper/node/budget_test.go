package node

import (
	"net/netip"
	"testing"
)

func TestAHostCannotChooseItsMachine(t *testing.T) {
	for _, c := range []struct{ from, advertised, want string }{
		{"192.0.2.1", "192.0.2.9:7500", "192.0.2.1"},
		{"2001:db8::5", "[2001:db8::5]:7500", "2001:db8::/64"},
		{"127.0.0.1", "192.0.2.9:7500", "192.0.2.9"}, // beside the keeper
		{"127.0.0.1", "127.0.0.9:7500", "127.0.0.1"},
	} {
		if got := MachineOf(netip.MustParseAddr(c.from), c.advertised); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
