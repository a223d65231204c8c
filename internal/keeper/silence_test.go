package keeper

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

// The hosts here belong to another keeper, whose own timers never run out.
func TestASilenceIsTimedToItsEndByAKeeperThatIsNotTheHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k, _ := bareKeeper(t)
		other := identity.ID{1}
		k.gossiped.Store(other, gossip{heard: k.steady()})
		var hosts []census.Host
		for i, missed := range []bool{true, false} {
			record, err := k.catalog.AddHost(t.Context(), catalog.Host{Peer: wire.Peer{ID: identity.ID{2, byte(i)}, Addr: "127.0.0.1:1"}, Standing: wire.Good})
			check(t, err)
			hosts = append(hosts, census.Host{
				Host: placement.Host{Num: record.Num}, Record: record, Shelves: 1, Keeper: other,
				Pulse: census.Pulse{Standing: wire.Silent, Missed: missed, SilentMS: 1234},
			})
		}
		now := k.steady()
		play := func(d time.Duration) {
			for end := now + d; now < end; now += k.deadline.Beat() {
				k.roster.tick(now, true)
				v := &census.View{Self: k.id(), Working: []identity.ID{k.id(), other}, Counted: now}
				for _, h := range hosts {
					v.Add(h)
				}
				k.timeSilences(v)
			}
			for k.chores.count(standingChore) > 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		recordOf := func(i int) catalog.Host {
			h, _ := k.catalog.Host(hosts[i].Num)
			return h
		}

		play(k.deadline.Grace() * 9 / 10)
		hosts[0].Pulse.Standing = wire.Good
		play(k.deadline.Beat())
		hosts[0].Pulse.Standing = wire.Silent
		if play(k.deadline.Grace() * 9 / 10); recordOf(0).Standing != wire.Good {
			t.Fatal("two short silences were added up")
		}
		play(k.deadline.Grace() / 5)
		if h := recordOf(0); h.Standing != wire.Gone || h.SinceMS != 1234 {
			t.Errorf("after the grace the host is %v, since %d", h.Standing, h.SinceMS)
		}
		if recordOf(1).Standing != wire.Good {
			t.Error("a host is gone though no witness missed it")
		}
	})
}

func TestALossWithoutADateStillAges(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k, _ := bareKeeper(t)
		check(t, k.catalog.CreateGroup(t.Context(), &group.Record{
			ID: group.NewID(), Code: twoOfFour, Stage: group.RolledUp, Contents: group.Contents{Files: 1}, Seats: make([]group.Seat, twoOfFour.N),
		}, nil))
		for rec := range k.catalog.Groups() {
			k.ledger.note(rec)
		}
		v := &census.View{Surveyed: true}
		k.countLosses(v, &wire.SwarmReport{})
		time.Sleep(20 * time.Millisecond)
		var r wire.SwarmReport
		if k.countLosses(v, &r); r.SlotsLost != 4 || r.OldestLoss < 0.02 {
			t.Errorf("%d slots are lost, the oldest for %v s", r.SlotsLost, r.OldestLoss)
		}
	})
}
