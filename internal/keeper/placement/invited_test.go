package placement

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// closed returns so many hosts for each invitation, and then the guests. Each has its own machine and no label.
func closed(guests int, invited ...int) (hosts []Host) {
	for i, size := range append(invited, guests) {
		for range size {
			h := Host{Num: group.HostNum(1 + len(hosts)), Machine: fmt.Sprint(len(hosts)), Weight: 1, Guest: i == len(invited)}
			if !h.Guest {
				h.Invitation = identity.InvitationID(1 + i)
			}
			hosts = append(hosts, h)
		}
	}
	return hosts
}

// drawGroups draws groups as a store does, and leaves out those that cannot be filled.
func drawGroups(code erasure.Code, hosts []Host) (groups [][]Host) {
	pool, limits := NewPool(hosts), Guarded(code, hosts)
	for key := range byte(drawn) {
		for _, l := range limits.StrictFirst(code) {
			if chosen, ok := pool.Choose(Key{key}, l, nil, code.N, func(Host) bool { return true }); ok {
				groups = append(groups, chosen)
				break
			}
		}
	}
	return groups
}

const drawn = 50

func TestGuestsGetOnlyTheLastSeats(t *testing.T) {
	groups := drawGroups(code, closed(1000, 16))
	if len(groups) != drawn {
		t.Fatalf("%d groups were filled", len(groups))
	}
	for _, chosen := range groups {
		for i, h := range chosen {
			if h.Guest != (i >= 16) {
				t.Fatalf("seat %d went to %+v", i, h)
			}
		}
	}
	if groups := drawGroups(code, closed(1000, 15)); len(groups) > 0 {
		t.Error("15 invited hosts were enough")
	}
}

func TestGuestsTightenNoLimit(t *testing.T) {
	for _, c := range []struct{ invited, machines, regions int }{{48, 1, 1}, {48, 3, 12}, {24, 24, 6}, {16, 2, 1}, {16, 16, 4}} {
		for _, sameRegion := range []bool{false, true} {
			hosts := closed(500, c.invited)
			for i := range hosts {
				if hosts[i].Region = fmt.Sprint(i); i < c.invited {
					hosts[i].Machine, hosts[i].Region = fmt.Sprint(i%c.machines), fmt.Sprint(i%c.regions)
				} else if sameRegion && i%10 > 0 { // to use up the seats of an invited region
					hosts[i].Region = "0"
				}
			}
			alone, with := Guarded(code, hosts[:c.invited]), Guarded(code, hosts)
			if alone.InvitedSeats = 16; c.invited >= code.N && !reflect.DeepEqual(alone, with) {
				t.Errorf("%+v: the limits went from %+v to %+v", c, alone, with)
			}
			if filled := len(drawGroups(code, hosts)); filled != drawn {
				t.Errorf("%+v: %d groups were filled under %+v", c, filled, with)
			}
		}
	}
}

// sided is [closed] with a side for each invitation.
func sided(guests int, invited ...int) []Host {
	hosts := closed(guests, invited...)
	for i, h := range hosts {
		hosts[i].Side = identity.Side{Number: uint8(h.Invitation), Of: uint8(len(invited))}
	}
	return hosts
}

func TestWhatOneInvitationAndTheGuestsGetOfAGroup(t *testing.T) {
	thin := erasure.Code{K: 12, N: 16}
	for name, c := range map[string]struct {
		code  erasure.Code
		hosts []Host
		most  int // zero if no group is filled
	}{
		"with no sides":                       {code, closed(0, 1000, 4, 4), 24},
		"one of two sides":                    {code, sided(0, 1000, 8), 16},
		"one of three":                        {code, sided(0, 1000, 4, 4), 16},
		"and with its own guests":             {code, sided(1000, 1000, 8), 16},
		"beside one that is a host short":     {code, sided(1000, 1000, 7), 0},
		"one of three that could never do":    {thin, sided(0, 1000, 4, 4), 16},
		"one of four, under that thin a code": {thin, sided(100, 1000, 4, 4, 4), 4},
	} {
		groups, most := drawGroups(c.code, c.hosts), 0
		for _, chosen := range groups {
			most = max(most, HostsPerInvitation(chosen)[1]+len(chosen)-len(WithoutGuests(chosen)))
			for i, h := range chosen {
				if !h.MaySit(c.code, i) {
					t.Fatalf("%s: seat %d went to %+v", name, i, h)
				}
			}
		}
		if most != c.most || most > 0 && len(groups) != drawn {
			t.Errorf("%s: %d seats, in %d groups", name, most, len(groups))
		}
	}
}

func TestNewInvitedHostsAreLimitedOnlyBesideOlderInvitedOnes(t *testing.T) {
	for older, want := range map[int]int{0: 24, 7: 24, 8: 16, 48: 8} {
		hosts := closed(100, 500)
		for i := older; i < 500; i++ {
			hosts[i].Newcomer = true
		}
		limits := Tightest
		if older >= code.K {
			limits = Guarded
		}
		if got := limits(code, hosts).Newcomers; got != want {
			t.Errorf("beside %d older hosts and 100 older guests, newcomers may have %d seats, not %d", older, got, want)
		}
	}
}

// The older hosts cannot be owed the new side's seats, and their own side's newcomers must not use up the share that it needs.
func TestANewSideBesideAnOldOneStopsNoStore(t *testing.T) {
	hosts := sided(0, 200, 8)
	for i := 160; i < len(hosts); i++ {
		hosts[i].Newcomer = true
	}
	if filled := len(drawGroups(code, hosts)); filled != drawn {
		t.Errorf("%d groups were filled under %+v", filled, Guarded(code, hosts))
	}
}

// A limit of zero would have status call every group crowded.
func TestWithNoInvitedHostAMachineMayStillHaveOneSeat(t *testing.T) {
	if l := Tightest(erasure.Code{K: 1, N: 2}, []Host{{Num: 1, Machine: "a", Guest: true}, {Num: 2, Machine: "b", Guest: true}}); l.PerMachine != 1 {
		t.Errorf("the limit is %d", l.PerMachine)
	}
}
