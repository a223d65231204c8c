package keeper_test

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

func (s *swarm) awaitStatus(what string, ok func(wire.SwarmReport) bool) (status wire.SwarmReport) {
	s.Helper()
	s.await(what, func() bool {
		var err error
		status, err = s.client.Status(s.Context())
		return err == nil && ok(status)
	})
	return status
}

func lineOf(status wire.SwarmReport, n *node) wire.HostReport {
	return status.Hosts[slices.IndexFunc(status.Hosts, func(h wire.HostReport) bool { return h.ID == n.self.ID() })]
}

func TestAfterALargeBanTheNextWaitsForTheAdmin(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		var files []file
		for range 7 { // 28 seats, so two hosts have four or more
			files = append(files, s.put(3<<20))
		}
		status := s.awaitStatus("status to count every seat", func(r wire.SwarmReport) bool {
			seats := 0
			for _, h := range r.Hosts {
				seats += h.Shelves
			}
			return seats == len(files)*s.code.N
		})
		hosts := slices.SortedFunc(slices.Values(s.hosts), func(a, b *node) int { return lineOf(status, b).Shelves - lineOf(status, a).Shelves })
		first, second := hosts[0], hosts[1]

		s.corrupt(first, liar.Conduct{Vice: liar.Forge})
		s.awaitStatus("the first ban", func(r wire.SwarmReport) bool { return lineOf(r, first).Standing == wire.Banned })
		s.corrupt(second, liar.Conduct{Vice: liar.Forge})
		for _, f := range files {
			s.awaitWhole(f, first, second)
		}
		s.keeper.stop()
		s.start(s.keeper)
		status = s.awaitStatus("the keeper to hear its hosts", func(r wire.SwarmReport) bool { return r.Sure })
		if got := lineOf(status, second).Standing; got == wire.Banned || !warns(status, "holdfast unban") {
			t.Fatalf("the second liar is %s, with warnings %q", got, status.Warnings)
		}
		if status.BansWaiting != 1 || !lineOf(status, second).BanWaits || status.BannedShare < 0.05 {
			t.Fatalf("%d bans wait, after bans of a share of %v", status.BansWaiting, status.BannedShare)
		}

		if changed := s.changeBans(wire.ConfirmBans, wire.HostChoice{All: true}); !slices.Equal(changed, []identity.ID{second.self.ID()}) {
			t.Fatalf("the admin banned %v", changed)
		}
		s.awaitStatus("the second ban", func(r wire.SwarmReport) bool { return lineOf(r, second).Standing == wire.Banned && r.BansWaiting == 0 })
		if changed := s.changeBans(wire.Unban, wire.HostChoice{All: true}); len(changed) != 2 {
			t.Fatalf("the admin unbanned %v", changed)
		}
		s.awaitStatus("the pause to end", func(r wire.SwarmReport) bool { return !warns(r, "holdfast unban") })
	})
}

func (s *swarm) changeBans(call wire.Call[wire.HostChoice, []identity.ID], choice wire.HostChoice) (changed []identity.ID) {
	admin := wiretest.Client(s.T, s.network.Admin)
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
		s.awaitStatus("the spare hosts to go", func(r wire.SwarmReport) bool {
			return !slices.ContainsFunc(s.hosts[s.code.N:], func(h *node) bool { return lineOf(r, h).Standing != wire.Gone })
		})
		sound, host := s.put(3<<20), s.hosts[0]
		var spoiled []group.ID
		for range judge.BanAt {
			spoiled = append(spoiled, s.shelfOf(s.put(3<<20), 0).Group)
		}
		s.corrupt(host, liar.Conduct{Vice: liar.Forge, Groups: spoiled})
		s.awaitStatus("the ban", func(r wire.SwarmReport) bool { return lineOf(r, host).Standing == wire.Banned })
		s.await("its sound shelf to be given up", func() bool { return !slices.Contains(s.holders(sound), host) })

		choice := wire.HostChoice{Hosts: []identity.ID{host.self.ID()}}
		if _, err := wire.Unban.Do(t.Context(), wiretest.Client(t, host.self), s.keeper.peer(), choice); wire.CodeOf(err) != wire.Denied {
			t.Fatalf("the host asked to be unbanned, and got %v", err)
		}
		s.changeBans(wire.Unban, choice)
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
		status := s.awaitStatus("one host to go", func(r wire.SwarmReport) bool { return lineOf(r, holders[0]).Standing == wire.Gone })
		if status.GoneSurge || status.GoneShare == 0 {
			t.Fatalf("one host, with a share of %v, brought the warnings %q", status.GoneShare, status.Warnings)
		}
		holders[1].stop()
		holders[2].stop()
		s.awaitStatus("the warning", func(r wire.SwarmReport) bool { return r.GoneSurge && warns(r, "3 hosts with") })
	})
}
