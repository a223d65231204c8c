package proofs_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAfterALargeBanTheNextWaitsForTheAdmin(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		var files []rig.File
		for range 7 { // 28 seats, so two hosts have four or more
			files = append(files, s.Put(3<<20))
		}
		status := s.AwaitStatus("status to count every seat", func(r api.SwarmReport) bool {
			seats := 0
			for _, h := range r.Hosts {
				seats += h.Shelves
			}
			return seats == len(files)*s.Code.N
		})
		hosts := slices.SortedFunc(slices.Values(s.Hosts), func(a, b *rig.Node) int { return rig.LineOf(status, b).Shelves - rig.LineOf(status, a).Shelves })
		first, second := hosts[0], hosts[1]

		s.Corrupt(first, liar.Conduct{Vice: liar.Forge})
		s.AwaitStatus("the first ban", func(r api.SwarmReport) bool { return rig.LineOf(r, first).Standing == api.Banned })
		s.Corrupt(second, liar.Conduct{Vice: liar.Forge})
		for _, f := range files {
			s.AwaitWhole(f, first, second)
		}
		s.Keeper.Stop()
		s.Start(s.Keeper)
		status = s.AwaitStatus("the keeper to hear its hosts", func(r api.SwarmReport) bool { return r.Complete })
		if got := rig.LineOf(status, second).Standing; got == api.Banned || !rig.Warns(status, "holdfast unban") {
			t.Fatalf("the second liar is %s, with warnings %q", got, status.Warnings)
		}
		if status.BansWaiting != 1 || !rig.LineOf(status, second).BanWaits || status.BannedShare < 0.05 {
			t.Fatalf("%d bans wait, after bans of a share of %v", status.BansWaiting, status.BannedShare)
		}

		if changed := changeBans(s, api.ConfirmBans, api.HostChoice{All: true}); !slices.Equal(changed, []identity.ID{second.Self.ID()}) {
			t.Fatalf("the admin banned %v", changed)
		}
		s.AwaitStatus("the second ban", func(r api.SwarmReport) bool {
			return rig.LineOf(r, second).Standing == api.Banned && r.BansWaiting == 0
		})
		if changed := changeBans(s, api.Unban, api.HostChoice{All: true}); len(changed) != 2 {
			t.Fatalf("the admin unbanned %v", changed)
		}
		s.AwaitStatus("the pause to end", func(r api.SwarmReport) bool { return !rig.Warns(r, "holdfast unban") })
	})
}

func changeBans(s *rig.Swarm, call rpc.Call[api.HostChoice, []identity.ID], choice api.HostChoice) (changed []identity.ID) {
	admin := rpctest.Client(s.T, s.Network.Admin)
	s.Await("the keeper to take the admin's order", func() bool {
		var err error
		changed, err = call.Do(s.Context(), admin, s.Keeper.Peer(), choice)
		return err == nil
	})
	return changed
}

func TestAnUnbannedHostsShelvesCountAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		for _, spare := range s.Hosts[s.Code.N:] { // so that no shelf can move
			spare.Stop()
		}
		s.AwaitStatus("the spare hosts to go", func(r api.SwarmReport) bool {
			return !slices.ContainsFunc(s.Hosts[s.Code.N:], func(h *rig.Node) bool { return rig.LineOf(r, h).Standing != api.Gone })
		})
		sound, host := s.Put(3<<20), s.Hosts[0]
		var spoiled []group.ID
		for range judge.BanAt {
			spoiled = append(spoiled, s.ShelfOf(s.Put(3<<20), 0).Group)
		}
		s.Corrupt(host, liar.Conduct{Vice: liar.Forge, Groups: spoiled})
		s.AwaitStatus("the ban", func(r api.SwarmReport) bool { return rig.LineOf(r, host).Standing == api.Banned })
		s.Await("its sound shelf to be given up", func() bool { return !slices.Contains(s.Holders(sound), host) })

		choice := api.HostChoice{Hosts: []identity.ID{host.Self.ID()}}
		if _, err := api.Unban.Do(t.Context(), rpctest.Client(t, host.Self), s.Keeper.Peer(), choice); rpc.CodeOf(err) != rpc.Denied {
			t.Fatalf("the host asked to be unbanned, and got %v", err)
		}
		changeBans(s, api.Unban, choice)
		if holders := s.AwaitWhole(sound); !slices.Contains(holders, host) {
			t.Fatal("the file is whole without it")
		}
	})
}

// With no spare host, the liar is asked again and again to repair its shelf in place.
func TestLiesAboutOneShelfCountOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		holders := s.AwaitWhole(s.Put(1000))
		rig.Stop(s.HostsBut(holders...)...)
		time.Sleep(3 * s.Deadline.Grace())
		s.Corrupt(holders[0], liar.Conduct{Vice: liar.Forge})
		for range 2 {
			time.Sleep(2 * time.Duration(s.Deadline))
			account, err := api.AccountOf.Do(t.Context(), rpctest.Client(t, holders[0].Self), s.Keeper.Peer(), api.AccountRequest{})
			if s.Must(err); account.Conduct.Lies != 1 {
				t.Fatalf("it lied about one shelf, has %d lies counted, and is %s", account.Conduct.Lies, account.Standing)
			}
			s.Keeper.Stop() // The count must not depend on a keeper's memory.
			s.Start(s.Keeper)
		}
	})
}

// Its seats cannot move, so it never comes to join afresh.
func TestADismissalEndsAfterADayThoughTheHostStillHasItsSeats(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Spare...)
		for _, h := range s.Spare {
			s.Await("a spare host to be gone", func() bool { return s.Standing(h) == api.Gone })
		}
		for range judge.DismissAt * 2 * judge.SuspendAt { // Each round of checks costs it some.
			s.Put(rig.OwnGroup)
		}
		h := s.Holders[0]
		front := s.PutFrontOn(h)
		front.Proxy.Behave(liar.Conduct{Vice: liar.Trickle})
		s.Await("the dismissal", func() bool {
			return slices.ContainsFunc(s.AnyStatus().Hosts, func(r api.HostReport) bool { return r.ID == h.Self.ID() && r.Standing == api.Gone && r.Dismissed })
		})
		front.Proxy.Behave(liar.Conduct{})
		resting := s.Holders[1:] // which makes the day cheap; the keeper must watch it pass
		rig.Stop(resting...)
		time.Sleep(s.Deadline.Day() - 2*time.Duration(s.Deadline))
		for _, n := range resting {
			s.Start(n)
		}
		if time.Sleep(time.Duration(s.Deadline)); s.Standing(h) != api.Gone {
			t.Fatalf("it is %s before the day is out", s.Standing(h))
		}
		s.Await("the host to be back", func() bool { return s.Standing(h) == api.Good })
		s.AwaitWhole(s.F)
		s.Put(rig.OwnGroup)
	})
}

// B1981.
func TestBanningAHostWhoseBanDoesNotWaitFails(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		choice := api.HostChoice{Hosts: []identity.ID{s.Hosts[0].Self.ID()}}
		if _, err := api.ConfirmBans.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), choice); rpc.CodeOf(err) != rpc.Usage {
			t.Errorf("the admin got %v", err)
		}
	})
}
