package node

import (
	"net/netip"
	"strconv"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/view"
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

func nodeWith(openFiles, holders, keepers int) *Node {
	n := &Node{Config: Config{OpenFiles: openFiles}}
	n.budget = newCallBudget(&n.Config)
	n.SetView(&view.View{Holdings: forecast.Holdings{Hosts: int64(holders)}, Working: make([]identity.ID, keepers)})
	return n
}

// B1702
func TestAKeeperUsesItsFurtherDescriptorsAndNoMore(t *testing.T) {
	usual := nodeWith(usualOpenFiles, 40_000, 5).idleRoom()
	if few := nodeWith(usualOpenFiles/2, 40_000, 5).idleRoom(); few > usual/2 {
		t.Errorf("with half the descriptors there is room for %d idle connections, of %d", few, usual)
	}
	for _, c := range []struct{ files, holders, callers int }{
		{usualOpenFiles, 40_000, 0}, {24_000, 40_000, 1_000}, {65_536, 40_000, 8_000}, {262_144, 40_000, 8_000}, {262_144, 0, 0},
	} {
		n := nodeWith(c.files, c.holders, 5)
		if idle, callers := n.idleRoom(), n.FurtherCallers(); callers != c.callers || idle+callers != usual+c.files-usualOpenFiles || idle > n.mostIdle() {
			t.Errorf("%+v: room for %d idle connections, of at most %d, and %d more callers", c, idle, n.mostIdle(), callers)
		}
	}
}

func TestAKeeperWithTooFewDescriptorsAsksForEnough(t *testing.T) {
	for _, c := range []struct {
		files, holders, keepers int
		short                   bool
	}{{1024, 100, 1, false}, {1024, 2_000, 3, true}, {20_000, 40_000, 32, false}, {20_000, 24_000, 3, true}, {0, 40_000, 1, false}} {
		err := nodeWith(c.files, c.holders, c.keepers).CheckOpenFiles()
		if (err != nil) != c.short {
			t.Errorf("%+v: %v", c, err)
		} else if c.short {
			words := strings.Fields(err.Error())
			if asked, _ := strconv.Atoi(words[len(words)-1]); asked <= c.files || nodeWith(asked, c.holders, c.keepers).CheckOpenFiles() != nil {
				t.Errorf("%+v: what it asks for is not enough: %v", c, err)
			}
		}
	}
}
