package keeper

import (
	"net/netip"
	"strconv"
	"testing"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAHostCannotChooseItsMachine(t *testing.T) {
	for _, c := range []struct{ from, advertised, want string }{
		{"192.0.2.1", "192.0.2.9:7500", "192.0.2.1"},
		{"2001:db8::5", "[2001:db8::5]:7500", "2001:db8::/64"},
		{"127.0.0.1", "192.0.2.9:7500", "192.0.2.9"}, // beside the keeper
		{"127.0.0.1", "127.0.0.9:7500", "127.0.0.1"},
	} {
		if got := machineOf(netip.MustParseAddr(c.from), c.advertised); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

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
	m, v := newJoinMeter(settings.DefaultDeadline), &census.View{Counted: 1}
	for num := range group.HostNum(seatlessPerKeeper + 2) {
		h := census.Host{Host: placement.Host{Num: num + 1, Machine: "flood"}, Record: catalog.Host{Standing: wire.Good}}
		if num == 0 {
			h.Shelves = 1
		} else if num <= 2 {
			h.Record.Standing = wire.Gone
		}
		v.Add(h)
	}
	if err := m.admitSeatless(v, "flood"); err != nil {
		t.Fatalf("under the limit: %v", err)
	}
	if err := m.admitSeatless(v, "flood"); wire.CodeOf(err) != wire.Busy {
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

func TestOnlyAHostWithASeatAtItsOwnAddressUsesTheHoldersBudget(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		seatless, _ := k.addHost(t)
		for peer, want := range map[wire.Peer]*wire.Budget{
			k.host.Peer:   k.budget.holders,
			seatless.Peer: k.budget.strangers,
			{ID: k.host.Peer.ID, Addr: "192.0.2.1:7500"}: k.budget.strangers,
			k.peer(): nil,
		} {
			if k.payerOf(peer).Budget != want {
				t.Errorf("a call to %v is charged to the wrong budget", peer)
			}
		}
	})
}
