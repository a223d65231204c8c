package node

import (
	"math"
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

func TestIdleConnectionsMayUseDescriptorsBeyondTheUsual(t *testing.T) {
	room := func(openFiles int) int {
		n := &Node{Config: Config{OpenFiles: openFiles}}
		n.budget = newCallBudget(&n.Config)
		return n.idleRoom()
	}
	usual := room(usualOpenFiles)
	if few, more, unlimited := room(usualOpenFiles/2), room(usualOpenFiles+500), room(math.MaxInt); few > usual/2 || more != usual+500 || unlimited != usual+maxIdle {
		t.Errorf("there is usually room for %d; with half the descriptors for %d, with 500 more for %d, and with no limit for %d", usual, few, more, unlimited)
	}
}
