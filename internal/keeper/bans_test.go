package keeper_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/wire"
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

func warns(status wire.SwarmReport, words string) bool {
	return slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, words) })
}

func TestAfterALargeBanTheNextWaitsForTheAdmin(t *testing.T) {
	s := newSwarm(t)
	var files []file
	for range 7 { // 28 seats, so two hosts have four or more
		files = append(files, s.put(3<<20))
	}
	status := s.awaitStatus("a status", func(wire.SwarmReport) bool { return true })
	hosts := slices.SortedFunc(slices.Values(s.hosts), func(a, b *node) int { return lineOf(status, b).Shelves - lineOf(status, a).Shelves })
	first, second := hosts[0], hosts[1]

	s.corrupt(first, liar.Forge)
	s.awaitStatus("the first ban", func(r wire.SwarmReport) bool { return lineOf(r, first).Standing == wire.Banned })
	s.corrupt(second, liar.Forge)
	for _, f := range files {
		s.awaitWhole(f, first, second)
	}
	s.keeper.stop()
	s.start(s.keeper)
	status = s.awaitStatus("the keeper to hear its hosts", func(r wire.SwarmReport) bool { return r.Sure })
	if got := lineOf(status, second).Standing; got == wire.Banned || !warns(status, "holdfast unban") {
		t.Fatalf("the second liar is %s, with warnings %q", got, status.Warnings)
	}
}
