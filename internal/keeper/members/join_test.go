package members

import (
	"net/netip"
	"strconv"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestAKeeperCallsBackNoAddressMorePrivateThanTheCallers(t *testing.T) {
	ranks := [][]string{
		{"127.0.0.1", "::1", "::ffff:127.0.0.9"}, {"169.254.169.254", "fe80::1"},
		{"10.0.0.1", "192.168.1.1", "100.64.0.1", "fd00::1"}, {"192.0.2.1", "2001:db8::1"},
	}
	for i, callers := range ranks {
		for _, caller := range callers {
			want := func(allowed bool, targets ...string) {
				for _, target := range targets {
					if mayCallBack(netip.MustParseAddr(caller), netip.MustParseAddr(target)) != allowed {
						t.Errorf("from %s to %s: allowed should be %v", caller, target, allowed)
					}
				}
			}
			want(false, "0.0.0.0", "::", "224.0.0.1", "255.255.255.255")
			for j, targets := range ranks {
				want(j >= i, targets...)
			}
		}
	}
}

func TestAFloodOfKeysShutsOutOnlyItsOwnMachineAtFirst(t *testing.T) {
	m, v := newJoinMeter(settings.DefaultDeadline), &view.View{Counted: 1}
	for num := range group.HostNum(seatlessPerKeeper + 2) {
		h := view.Host{Host: placement.Host{Num: num + 1, Machine: "flood"}, Record: catalog.Host{Standing: api.Good}}
		if num == 0 {
			h.Shelves = 1
		} else if num <= 2 {
			h.Record.Standing = api.Gone
		}
		v.Add(h)
	}
	if err := m.admitSeatless(v, "flood"); err != nil {
		t.Fatalf("under the limit: %v", err)
	}
	if err := m.admitSeatless(v, "flood"); rpc.CodeOf(err) != rpc.Busy {
		t.Fatalf("at the limit: %v", err)
	}
	others := 0
	for others <= seatlessPerKeeper && m.admitSeatless(v, strconv.Itoa(others)) == nil {
		others++
	}
	if others != seatlessPerKeeper {
		t.Errorf("%d other machines could join", others)
	}
}

func TestAPublicSubnetIsOneMachine(t *testing.T) {
	for pair, same := range map[[2]string]bool{
		{"192.0.2.1", "192.0.2.200"}: true, {"192.0.2.1", "192.0.3.1"}: false, {"2001:db8:1::1", "2001:db8:2::1"}: true,
		{"10.0.0.1", "10.0.0.2"}: false, {"127.0.0.1", "127.0.0.2"}: false,
	} {
		if a, b := machineAt(netip.MustParseAddr(pair[0])), machineAt(netip.MustParseAddr(pair[1])); (a == b) != same {
			t.Errorf("%v are the machines %s and %s", pair, a, b)
		}
	}
}
