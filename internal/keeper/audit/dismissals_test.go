package audit

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// accused returns a keeper in the calm, whose host has some shelves and has been complained of for a few.
func accused(t *testing.T, shelves, complaints int, serve func(rig)) slowHost {
	k, list := newRig(t), group.List{oneSlot.Place}
	k.Deadline = settings.Deadline(30 * time.Second)
	serve(k)
	for i := range shelves {
		if k.CreateGroup(group.NewID(), shelftest.Index, list.Contents(), list); i >= shelves-complaints {
			check(t, k.saveComplaint(t.Context(), k.Host, catalog.Complaint{Group: k.Rec.ID, MadeMS: time.Now().UnixMilli()}))
		}
	}
	return slowHost{k}
}

func (k rig) conduct(h catalog.Host) (_ api.Standing, offences int, _ judge.Penalty) {
	h, _ = k.Catalog.Host(h.Num)
	return h.Standing, h.Offences.Recent(k.Deadline, judge.FailedRead, k.Catalog.Clock()), h.Offences.Penalty(k.Deadline, k.Catalog.Clock())
}

// B2840.
func TestOneStallIsOneOffenceAndAHostThatGoesOnIsStillDismissed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := accused(t, 20, 4, func(k rig) { k.withhold(func() {}) })
		for i, want := range []struct {
			standing api.Standing
			penalty  judge.Penalty
		}{{api.Good, judge.LastChoice}, {api.Gone, judge.Suspension}, {api.Gone, judge.Dismissal}} {
			k.pass(1.4, false)
			if standing, offences, penalty := k.conduct(k.Host); standing != want.standing || offences != i+1 || penalty != want.penalty {
				t.Fatalf("after round %d of checks it is %s, with %d offences and penalty %d", i+1, standing, offences, penalty)
			}
		}
	})
}

// B2841: only a storm in this keeper's own groups excused it.
func TestAHostWhoseQueueOtherKeepersRebuildsHaveFilledKeepsItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := accused(t, 1, 1, func(k rig) { queueRebuilders(t, k) })
		rebuilder, _ := k.AddHost()
		k.StartRebuilds(k.Host, rebuilder, 1, 4)
		k.pass(8, false)
		k.expect(t, "while it helps the rebuilds", standing{complaints: 1, warned: true})
		k.Members.MonitorOf(rebuilder.Num).Publish(func(p *view.Status) { p.Orders = nil })
		k.Recount()
		k.pass(4, false)
		if _, offences, _ := k.conduct(k.Host); offences == 0 {
			t.Error("it is still excused after them")
		}
	})
}

func TestRepairsSpareAHostThatServesNobodyOnlyItsDismissal(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := accused(t, 30, 1, func(k rig) { k.withhold(func() {}) })
		rebuilder, _ := k.AddHost()
		k.StartRebuilds(k.Host, rebuilder, 1, 4)
		for _, graces := range []float64{3.5, 5} {
			k.pass(graces, false)
			if standing, offences, penalty := k.conduct(k.Host); standing != api.Gone || offences != 1 || penalty != judge.Suspension {
				t.Errorf("it is %s, with %d offences and penalty %d", standing, offences, penalty)
			}
		}
	})
}

func TestDismissalsPauseWhenManyComeAtOnceAndSeatsStillMove(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		var hosts []catalog.Host
		for range 4 {
			k.Host, _ = k.AddHost()
			k.CreateGroup(group.NewID(), 0, keepertest.OneFile.Contents(), keepertest.OneFile)
			hosts = append(hosts, k.Host)
		}
		backdate := func(by time.Duration) { // The rig's session would not outlast a wait.
			for _, h := range hosts {
				_, err := k.Catalog.UpdateHost(t.Context(), h.Num, func(h *catalog.Host) error {
					for kind := range h.Offences {
						h.Offences[kind].Last = h.Offences[kind].Last.Add(-by)
					}
					return nil
				})
				check(t, err)
			}
		}
		fail := func(h catalog.Host, want judge.Penalty, paused bool) {
			t.Helper()
			for range judge.DismissAt {
				backdate(k.Deadline.AnswerLimit())
				check(t, serviceOn(k.Swarm).recordFailedRead(t.Context(), h, judge.ReadFailure{}, false)) // It remembers nothing, as after a restart.
			}
			k.Recount()
			var r api.SwarmReport
			k.ReportDismissals(k.View(), &r)
			if standing, _, penalty := k.conduct(h); standing != api.Gone || penalty != want || r.DismissalsPaused != paused || paused != (len(r.Warnings) == 1) {
				t.Errorf("it is %s with penalty %d, and status warns: %q", standing, penalty, r.Warnings)
			}
		}
		fail(hosts[0], judge.Dismissal, false)
		fail(hosts[1], judge.Dismissal, true)
		fail(hosts[2], judge.Suspension, true)
		backdate(k.Deadline.Day())
		fail(hosts[3], judge.Dismissal, false)
	})
}

// B2843.
func TestRoutineProbesOfWholeBatchesKeepToAShareOfASlowLink(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		rebuilder, prober := k.AddHost()
		whole := 0
		api.ReadProbe.Handle(prober, func(_ context.Context, _ rpc.Caller, req api.ReadProbeRequest) (api.Finding, error) {
			if !req.Brief {
				whole++
			}
			return api.Served, nil
		})
		count := func() int {
			whole = 0
			k.EditView(func(v *view.View) { v.Swarm.Link = int64(2 * probeBytes / k.Settings.ProbeInterval().Seconds()) })
			for range 400 {
				k.routineProbe(t.Context(), k.Host)
			}
			return whole
		}
		if got := count(); got < 15 || got > 95 { // An eighth are expected, and these bounds are over five deviations away.
			t.Errorf("where each would take half of the link, %d probes of 400 read whole batches", got)
		}
		k.StartRebuilds(k.Host, rebuilder, 1, 4)
		if got := count(); got > 0 {
			t.Errorf("%d did while repairs filled the link", got)
		}
	})
}
