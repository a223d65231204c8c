package view

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/belief/belieftest"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

var network = settings.Network{Code: erasure.Code{K: 8, N: 24}, Deadline: settings.DefaultDeadline}

// hosts are some that are alike, in generation 7, whose wait began at revision 100.
type hosts struct {
	count, seats int
	heard        bool
	goneAt       int64 // a revision
}

// viewOf waits for so many seats: those of the hosts, and the rest on hosts that it does not know.
func viewOf(wentBack bool, seats int64, kinds ...hosts) *View {
	v := &View{Session: 1}
	tally, num := group.Tally{Complete: group.Mark{Generation: 6}}, group.Vacant
	name := func(host identity.ID, held int64) {
		if seats -= held; held > 0 {
			tally.Holders = append(tally.Holders, group.Holder{Host: host, Seats: held})
		}
	}
	for _, kind := range kinds {
		for range kind.count {
			num++
			h := Host{Host: placement.Host{Num: num}, Record: catalog.Host{Standing: api.Good}, Shelves: kind.seats}
			if kind.heard {
				h.Status.Scanned, h.Status.Heard = 7, 7
			} else if kind.goneAt != 0 {
				h.Record = catalog.Host{Standing: api.Gone, Revision: kind.goneAt}
			}
			h.Record.Peer.ID = identity.ID{byte(num), byte(num >> 8)}
			name(h.Record.Peer.ID, int64(kind.seats))
			v.Add(h)
		}
	}
	name(identity.ID{}, seats)
	v.Generation = belief.Of(7, belief.Record{WentBack: wentBack, Wait: belief.Wait{Began: 100, Tally: tally}})
	return v
}

func TestTheCatalogIsCompleteOnlyOnceNearlyAllSeatsAreHeard(t *testing.T) {
	heard := func(count, seats int) hosts { return hosts{count: count, seats: seats, heard: true} }
	mute := func(count, seats int) hosts { return hosts{count: count, seats: seats} }
	unmarked, ended, restarted := viewOf(true, 0, heard(30, 0)), viewOf(false, 500, heard(8, 5), hosts{count: 92, goneAt: 101}), viewOf(false, 150, mute(30, 5))
	belieftest.Edit(&unmarked.Generation, func(r *belief.Record) { r.Wait.Tally = group.Tally{} })
	belieftest.Edit(&ended.Generation, func(r *belief.Record) { r.Wait.Over = true })
	belieftest.Edit(&restarted.Generation, func(r *belief.Record) { r.Wait.Over = true })

	grace := network.Deadline.Grace()
	const atOnce, never = 0, time.Duration(1 << 62)
	quiet, most := grace+time.Second, MaxScanGraces*grace+time.Second
	for name, c := range map[string]struct {
		view           *View
		over, complete time.Duration
	}{
		"fewer than k hosts are away":                {viewOf(false, 185, heard(30, 5), mute(7, 5)), atOnce, atOnce},
		"strangers with no shelves":                  {viewOf(false, 150, heard(30, 5), mute(100, 0)), most, most},
		"a few of a large swarm":                     {viewOf(false, 5100, heard(1000, 5), mute(20, 5)), most, most},
		"enough to hide a group":                     {viewOf(false, 190, heard(30, 5), mute(8, 5)), most, never},
		"the same, given up for gone in the wait":    {viewOf(false, 190, heard(30, 5), hosts{count: 8, seats: 5, goneAt: 101}), atOnce, never},
		"the same, gone before it":                   {viewOf(false, 190, heard(30, 5), hosts{count: 8, seats: 5, goneAt: 100}), atOnce, atOnce},
		"a snapshot from before the first file":      {viewOf(false, 0, heard(8, 0), hosts{count: 16, goneAt: 101}), atOnce, never},
		"a lost catalog hears every host":            {viewOf(true, 150, heard(30, 5)), quiet, quiet},
		"it hears all but a few of a large swarm":    {viewOf(true, 5100, heard(1000, 5), mute(20, 0)), most, most},
		"it hears every seat, and mute strangers":    {viewOf(true, 150, heard(30, 5), mute(100, 0)), most, most},
		"it knows of hosts whose shelves it lacks":   {viewOf(true, 650, heard(30, 5), mute(100, 0)), most, never},
		"it hears k hosts of a hundred":              {viewOf(true, 500, heard(8, 5)), quiet, never},
		"and a thousand keys that hold nothing":      {viewOf(true, 500, heard(8, 5), heard(1000, 0)), quiet, never},
		"it hears just under nine tenths":            {viewOf(true, 500, heard(89, 5), heard(1, 4)), quiet, never},
		"it hears only hosts that bring no tally":    {unmarked, quiet, never},
		"the admin has said that no more will come":  {ended, atOnce, atOnce},
		"one keeper has restarted, and heard nobody": {restarted, most, most},
	} {
		var s Scan
		for _, now := range []time.Duration{0, grace, quiet, most - time.Second, most, 1000 * most} {
			if phase := s.Update(c.view, now, network); (phase == Complete) != (now >= c.complete) || (phase != Scanning) != (now >= c.over) {
				t.Errorf("%s: after %v, the phase is %v", name, now, phase)
			}
		}
	}
}

// As while a copy of the keepers is running, and each finds the other's marks.
func TestRepairsGoOnThoughOneGenerationFollowsAnother(t *testing.T) {
	var s Scan
	v, grace, repairing := viewOf(true, 150, hosts{count: 30}), network.Deadline.Grace(), 0
	const rounds = 80
	for round := range rounds {
		v.Generation.Number++
		if s.Update(v, time.Duration(round)*grace, network) != Scanning {
			repairing++
		}
	}
	if repairing < rounds/3 || repairing == rounds {
		t.Errorf("repairs went on in %d rounds of %d", repairing, rounds)
	}
}

// A keeper that runs no etcd outlives a catalog that goes back in time, but its session does not.
func TestACatalogThatGoesBackDuringAWaitIsScannedInFull(t *testing.T) {
	var s Scan
	v, grace := viewOf(true, 150, hosts{count: 30}), network.Deadline.Grace()
	s.Update(v, 0, network)
	if s.Update(v, 5*grace, network) == Scanning {
		t.Fatal("the first scan did not end")
	}
	for _, session := range []uint64{0, 2} {
		v.Generation.Number, v.Session = v.Generation.Number+1, session
		if s.Update(v, 6*grace, network) != Scanning {
			t.Errorf("repairs go on at once, in session %d", session)
		}
	}
}

func TestANewSetInterruptsNeitherRepairsNorDenials(t *testing.T) {
	var s Scan
	v := viewOf(false, 150, hosts{count: 30, seats: 5, heard: true})
	s.Update(v, 0, network)
	v.Generation.Number = 8
	belieftest.Edit(&v.Generation, func(r *belief.Record) { r.Continues, r.Wait.Over = 7, true })
	if phase := s.Update(v, time.Second, network); phase != Complete {
		t.Errorf("after a new set, the phase is %v", phase)
	}
	v.Generation.Number = 9
	belieftest.Edit(&v.Generation, func(r *belief.Record) { r.Continues = 0 })
	if phase := s.Update(v, 2*time.Second, network); phase != Scanning {
		t.Errorf("after a restart, the phase is %v", phase)
	}
}

// The set may remove a key, whose labels could win seats if the recovery scan began again.
func TestANewSetDuringAWaitBeginsNoScan(t *testing.T) {
	var s Scan
	v, quiet := viewOf(true, 500, hosts{count: 30, seats: 5, heard: true}), 2*network.Deadline.Grace()
	s.Update(v, 0, network)
	s.Update(v, quiet, network)
	v.Generation.Number = 8
	belieftest.Edit(&v.Generation, func(r *belief.Record) { r.Continues = 7 })
	if phase := s.Update(v, quiet+time.Second, network); phase != Waiting {
		t.Errorf("after a new set, the phase is %v", phase)
	}
}

// The quorum lasts, so no new generation begins, and each keeper comes to the same one afresh.
func TestKeepersThatRestartInTurnShareTheTimeOfAScan(t *testing.T) {
	const wentBack = 1000 * time.Hour
	grace := network.Deadline.Grace()
	for _, c := range []struct {
		name      string
		age, runs time.Duration // of the generation when the keeper comes to it, and of the keeper since
		restarted bool
		want      Phase
	}{
		{"a young generation", grace, grace / 2, true, Scanning},
		{"an old one", MaxScanGraces * grace, grace / 2, true, Waiting},
		{"an old one, before the hosts have had any time", MaxScanGraces * grace, grace / 10, true, Scanning},
		{"one that only seems old, by the wrong clock of a keeper that runs on", MaxScanGraces * grace, grace / 2, false, Scanning},
	} {
		var scan Scan
		if !c.restarted {
			scan.Update(&View{Generation: belief.Generation{Number: 6}}, 0, network)
		}
		v := viewOf(true, 1000, hosts{count: 30, seats: 10, heard: true})
		ms := wentBack.Milliseconds()
		v.Counted = wentBack + c.age
		belieftest.Edit(&v.Generation, func(r *belief.Record) { r.LossMS, r.FirstLossMS, r.BehindMS = ms, ms, ms })
		scan.Update(v, 0, network)
		if got := scan.Update(v, c.runs, network); got != c.want {
			t.Errorf("%s: the phase is %d, want %d", c.name, got, c.want)
		}
	}
}

// Hosts that answer pings and never show their shelves hold any scan up for its whole time.
func TestHostsThatShowNoShelvesDoNotHoldUpEachKeeperThatRestarts(t *testing.T) {
	const began = 1000 * time.Hour
	grace := network.Deadline.Grace()
	for _, c := range []struct {
		name     string
		age      time.Duration // of the generation when the keeper comes to it
		seats    int           // of each such host
		waitOver bool
		want     Phase
	}{
		{"just after a start from disks", 0, 5, false, Scanning},
		{"long after it, while those hosts may hide a group", MaxScanGraces * grace, 5, false, Waiting},
		{"long after it, if they held nothing", MaxScanGraces * grace, 0, false, Complete},
		{"long after the wait has ended", 1000 * grace, 5, true, Complete},
	} {
		k := network.Code.K
		v := viewOf(false, int64(150+k*c.seats), hosts{count: 30, seats: 5, heard: true}, hosts{count: k, seats: c.seats})
		ms := began.Milliseconds()
		v.Counted = began + c.age
		belieftest.Edit(&v.Generation, func(r *belief.Record) { r.LossMS, r.FirstLossMS, r.Wait.Over = ms, ms, c.waitOver })
		var scan Scan
		scan.Update(v, 0, network)
		if got := scan.Update(v, grace/2, network); got != c.want {
			t.Errorf("%s: the phase is %d, want %d", c.name, got, c.want)
		}
	}
}
