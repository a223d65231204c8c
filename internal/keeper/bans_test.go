package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func (s *swarm) awaitStatus(what string, ok func(api.SwarmReport) bool) (status api.SwarmReport) {
	s.Helper()
	s.await(what, func() bool {
		var err error
		status, err = s.client.Status(s.Context())
		return err == nil && ok(status)
	})
	return status
}

func lineOf(status api.SwarmReport, n *node) api.HostReport {
	return status.Hosts[slices.IndexFunc(status.Hosts, func(h api.HostReport) bool { return h.ID == n.self.ID() })]
}

func TestAfterALargeBanTheNextWaitsForTheAdmin(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		var files []file
		for range 7 { // 28 seats, so two hosts have four or more
			files = append(files, s.put(3<<20))
		}
		status := s.awaitStatus("status to count every seat", func(r api.SwarmReport) bool {
			seats := 0
			for _, h := range r.Hosts {
				seats += h.Shelves
			}
			return seats == len(files)*s.code.N
		})
		hosts := slices.SortedFunc(slices.Values(s.hosts), func(a, b *node) int { return lineOf(status, b).Shelves - lineOf(status, a).Shelves })
		first, second := hosts[0], hosts[1]

		s.corrupt(first, liar.Conduct{Vice: liar.Forge})
		s.awaitStatus("the first ban", func(r api.SwarmReport) bool { return lineOf(r, first).Standing == api.Banned })
		s.corrupt(second, liar.Conduct{Vice: liar.Forge})
		for _, f := range files {
			s.awaitWhole(f, first, second)
		}
		s.keeper.stop()
		s.start(s.keeper)
		status = s.awaitStatus("the keeper to hear its hosts", func(r api.SwarmReport) bool { return r.Complete })
		if got := lineOf(status, second).Standing; got == api.Banned || !warns(status, "holdfast unban") {
			t.Fatalf("the second liar is %s, with warnings %q", got, status.Warnings)
		}
		if status.BansWaiting != 1 || !lineOf(status, second).BanWaits || status.BannedShare < 0.05 {
			t.Fatalf("%d bans wait, after bans of a share of %v", status.BansWaiting, status.BannedShare)
		}

		if changed := s.changeBans(api.ConfirmBans, api.HostChoice{All: true}); !slices.Equal(changed, []identity.ID{second.self.ID()}) {
			t.Fatalf("the admin banned %v", changed)
		}
		s.awaitStatus("the second ban", func(r api.SwarmReport) bool { return lineOf(r, second).Standing == api.Banned && r.BansWaiting == 0 })
		if changed := s.changeBans(api.Unban, api.HostChoice{All: true}); len(changed) != 2 {
			t.Fatalf("the admin unbanned %v", changed)
		}
		s.awaitStatus("the pause to end", func(r api.SwarmReport) bool { return !warns(r, "holdfast unban") })
	})
}

func (s *swarm) changeBans(call rpc.Call[api.HostChoice, []identity.ID], choice api.HostChoice) (changed []identity.ID) {
	admin := rpctest.Client(s.T, s.network.Admin)
	s.await("the keeper to take the admin's order", func() bool {
		var err error
		changed, err = call.Do(s.Context(), admin, s.keeper.peer(), choice)
		return err == nil
	})
	return changed
}

func TestAnUnbannedHostsShelvesCountAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		for _, spare := range s.hosts[s.code.N:] { // so that no shelf can move
			spare.stop()
		}
		s.awaitStatus("the spare hosts to go", func(r api.SwarmReport) bool {
			return !slices.ContainsFunc(s.hosts[s.code.N:], func(h *node) bool { return lineOf(r, h).Standing != api.Gone })
		})
		sound, host := s.put(3<<20), s.hosts[0]
		var spoiled []group.ID
		for range judge.BanAt {
			spoiled = append(spoiled, s.shelfOf(s.put(3<<20), 0).Group)
		}
		s.corrupt(host, liar.Conduct{Vice: liar.Forge, Groups: spoiled})
		s.awaitStatus("the ban", func(r api.SwarmReport) bool { return lineOf(r, host).Standing == api.Banned })
		s.await("its sound shelf to be given up", func() bool { return !slices.Contains(s.holders(sound), host) })

		choice := api.HostChoice{Hosts: []identity.ID{host.self.ID()}}
		if _, err := api.Unban.Do(t.Context(), rpctest.Client(t, host.self), s.keeper.peer(), choice); rpc.CodeOf(err) != rpc.Denied {
			t.Fatalf("the host asked to be unbanned, and got %v", err)
		}
		s.changeBans(api.Unban, choice)
		if holders := s.awaitWhole(sound); !slices.Contains(holders, host) {
			t.Fatal("the file is whole without it")
		}
	})
}

func TestASurgeOfGoneHostsIsWarnedOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		holders := s.awaitWhole(s.put(3 << 20))
		holders[0].stop()
		status := s.awaitStatus("one host to go", func(r api.SwarmReport) bool { return lineOf(r, holders[0]).Standing == api.Gone })
		if status.GoneSurge || status.GoneShare == 0 {
			t.Fatalf("one host, with a share of %v, brought the warnings %q", status.GoneShare, status.Warnings)
		}
		holders[1].stop()
		holders[2].stop()
		s.awaitStatus("the warning", func(r api.SwarmReport) bool { return r.GoneSurge && warns(r, "3 hosts with") })
	})
}

// With no spare host, the liar is asked again and again to repair its shelf in place.
func TestLiesAboutOneShelfCountOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		holders := s.awaitWhole(s.put(1000))
		stop(s.hostsBut(holders...)...)
		time.Sleep(3 * s.deadline.Grace())
		s.corrupt(holders[0], liar.Conduct{Vice: liar.Forge})
		for range 2 {
			time.Sleep(2 * time.Duration(s.deadline))
			account, err := api.AccountOf.Do(t.Context(), rpctest.Client(t, holders[0].self), s.keeper.peer(), api.AccountRequest{})
			if s.must(err); account.Conduct.Lies != 1 {
				t.Fatalf("it lied about one shelf, has %d lies counted, and is %s", account.Conduct.Lies, account.Standing)
			}
			s.keeper.stop() // The count must not depend on a keeper's memory.
			s.start(s.keeper)
		}
	})
}

// Its seats cannot move, so it never comes to join afresh.
func TestADismissalEndsAfterADayThoughTheHostStillHasItsSeats(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.spare...)
		for _, h := range s.spare {
			s.await("a spare host to be gone", func() bool { return s.standing(h) == api.Gone })
		}
		for range judge.DismissAt * 2 * judge.SuspendAt { // Each round of checks costs it some.
			s.put(ownGroup)
		}
		h := s.holders[0]
		front := s.putFrontOn(h)
		front.proxy.Behave(liar.Conduct{Vice: liar.Trickle})
		s.await("the dismissal", func() bool {
			return slices.ContainsFunc(s.anyStatus().Hosts, func(r api.HostReport) bool { return r.ID == h.self.ID() && r.Standing == api.Gone && r.Dismissed })
		})
		front.proxy.Behave(liar.Conduct{})
		resting := s.holders[1:] // which makes the day cheap; the keeper must watch it pass
		stop(resting...)
		time.Sleep(s.deadline.Day() - 2*time.Duration(s.deadline))
		for _, n := range resting {
			s.start(n)
		}
		if time.Sleep(time.Duration(s.deadline)); s.standing(h) != api.Gone {
			t.Fatalf("it is %s before the day is out", s.standing(h))
		}
		s.await("the host to be back", func() bool { return s.standing(h) == api.Good })
		s.awaitWhole(s.f)
		s.put(ownGroup)
	})
}

// B1981.
func TestBanningAHostWhoseBanDoesNotWaitFails(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		choice := api.HostChoice{Hosts: []identity.ID{s.hosts[0].self.ID()}}
		if _, err := api.ConfirmBans.Do(t.Context(), rpctest.Client(t, s.network.Admin), s.keeper.peer(), choice); rpc.CodeOf(err) != rpc.Usage {
			t.Errorf("the admin got %v", err)
		}
	})
}
