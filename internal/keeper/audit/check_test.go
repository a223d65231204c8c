package audit

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestOnlyASlowHostIsExcusedAndOnlyByAStorm(t *testing.T) {
	grace := settings.DefaultDeadline.Grace()
	for _, c := range []struct {
		name     string
		slowLink bool
		standing api.Standing
		stormAgo time.Duration
		want     bool
	}{
		{"a host with a slow link in a storm", true, api.Good, 0, true},
		{"a late one just after it", false, api.Slow, grace / 2, true},
		{"a sound host in a storm", false, api.Good, 0, false},
		{"a host with a slow link in the calm", true, api.Slow, 2 * grace, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := &node.Node{Deadline: settings.DefaultDeadline, Started: time.Now(), Origin: time.Duration(time.Now().UnixNano())}
			k, v := New(n, load.New(n), nil, nil, nil), new(view.View)
			v.Add(view.Host{Host: placement.Host{Num: 1}, Record: catalog.Host{Standing: api.Good}, SlowLink: c.slowLink, Status: view.Status{Standing: c.standing}})
			k.SetView(v)
			k.load.NoteStorm()
			time.Sleep(c.stormAgo)
			if got := k.loadedByRepair(1); got != c.want {
				t.Errorf("%s: loaded is %v", c.name, got)
			}
		})
	}
}

// withhold has the accused refuse every read, and something happen during the first.
func (k rig) withhold(meanwhile func()) {
	once := sync.OnceFunc(meanwhile)
	api.ReadShelf.Handle(k.Server, func(context.Context, rpc.Caller, api.ReadRequest, io.Writer) error {
		once()
		return rpc.Errorf(rpc.Busy, "no")
	})
}

// verdict checks the host's one file, and gives it so long to serve.
func (k rig) verdict(t *testing.T, within time.Duration) (_ judge.Outcome, excusable bool) {
	check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
	req, _, _ := k.probeFor(k.Host, catalog.Complaint{Group: k.Rec.ID})
	req.Within = within
	found := k.judgeRead(t.Context(), k.Host, req)
	return found.outcome, found.excusable
}

func TestACheckReadsUnderNewAnonymousKeysUntilItsTimeIsUp(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		var keys sync.Map
		var count atomic.Int32
		api.ReadShelf.Handle(k.Server, func(_ context.Context, from rpc.Caller, _ api.ReadRequest, _ io.Writer) error {
			if from.Role != identity.Anyone {
				t.Errorf("the reader showed that it is a %v", from.Role)
			}
			if _, seen := keys.LoadOrStore(from.ID, true); !seen {
				count.Add(1)
			}
			return rpc.Errorf(rpc.Busy, "no")
		})
		if got, _ := k.verdict(t, 2*time.Second); got != judge.Stalled || count.Load() < 2 {
			t.Errorf("the check was %v, after reads under %d keys", got, count.Load())
		}
	})
}

func TestComplaintsThatComeToNothingAreLimited(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		var tries atomic.Int32
		api.ReadShelf.Handle(k.Server, func(_ context.Context, _ rpc.Caller, _ api.ReadRequest, w io.Writer) error {
			tries.Add(1)
			// The host begins its reply, since a download that is cut off before that is sent again.
			w.Write([]byte{0})
			w.(interface{ Flush() error }).Flush()
			panic(http.ErrAbortHandler) // It answers no echo either, so each check is void after one read.
		})
		for range 3 * checksPerHost { // These name no file, and use up nothing.
			check(t, k.checkWithinLimit(t.Context(), k.Host, catalog.Complaint{Group: k.Rec.ID, Offset: 1}, &api.Complaint{}))
		}
		for range 3 * checksPerHost {
			if err := k.checkWithinLimit(t.Context(), k.Host, catalog.Complaint{Group: k.Rec.ID}, &api.Complaint{}); !errors.Is(err, errInconclusive) {
				check(t, err)
			}
		}
		if tries.Load() != checksPerHost {
			t.Errorf("the host was probed %d times", tries.Load())
		}
	})
}

func TestStatusWarnsOfAHostThatFailsEveryProber(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		_, prober := k.AddHost()
		for _, step := range []struct {
			finding          api.Finding
			probes, disputed int
		}{{api.Withheld, view.DisputedAt - 1, 0}, {api.Wrong, 1, 1}, {api.Served, 1, 0}} {
			api.ReadProbe.Handle(prober, func(context.Context, rpc.Caller, api.ReadProbeRequest) (api.Finding, error) { return step.finding, nil })
			for range step.probes {
				k.routineProbe(t.Context(), k.Host)
			}
			k.Recount()
			var r api.SwarmReport
			if ReportDisputed(k.View(), &r); r.HostsDisputed != step.disputed || len(r.Warnings) != step.disputed {
				t.Errorf("%+v: %d hosts are disputed, with warnings %q", step, r.HostsDisputed, r.Warnings)
			}
		}
	})
}

func TestRoutineProbesAreBriefOnlyInAStormOnSlowLinks(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		_, prober := k.AddHost()
		asked := make(chan api.ReadProbeRequest, 2)
		api.ReadProbe.Handle(prober, func(_ context.Context, _ rpc.Caller, req api.ReadProbeRequest) (api.Finding, error) {
			asked <- req
			return api.Served, nil
		})
		for _, c := range []struct {
			link         int64
			storm, brief bool
		}{{50e3, false, false}, {50e3, true, true}, {1e6, true, false}} {
			if k.EditView(func(v *view.View) { v.Swarm.Link = c.link }); c.storm {
				k.Load.NoteStorm()
			}
			k.routineProbe(t.Context(), k.Host)
			if got := (<-asked).Brief; got != c.brief {
				t.Errorf("%+v: brief is %v", c, got)
			}
		}
	})
}

func TestAHostThatAdmitsALossDuringACheckIsNotPutOnProbation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		k.withhold(func() {
			held, _ := groups.HoldingOf(k.Rec, k.Host.Num)
			if err := k.RecordLoss(t.Context(), held, judge.Admitted); err != nil {
				t.Error(err)
			}
		})
		check(t, k.checkComplaint(t.Context(), k.Host, catalog.Complaint{Group: k.Rec.ID}, nil))
		if h, _ := k.Catalog.Host(k.Host.Num); h.Offences != (judge.Offences{}) {
			t.Errorf("its offences are %+v", h.Offences)
		}
	})
}

func TestAShelfThatIsLostDuringACheckGetsNoNewChallenge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		api.Prove.Handle(k.Server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) {
			t.Error("it was challenged")
			return api.Answer{}, rpc.Errorf(rpc.NotFound, "deleted")
		})
		held, _ := groups.HoldingOf(k.Rec, k.Host.Num)
		k.withhold(func() { _ = k.RecordLoss(t.Context(), held, judge.Stalled) })
		check(t, k.checkComplaint(t.Context(), k.Host, catalog.Complaint{Group: k.Rec.ID}, nil))
		if rec, _ := k.Catalog.Group(k.Rec.ID); held.StandsIn(rec) {
			t.Error("the shelf was never lost")
		}
	})
}

func TestAFailedReadCountsOnlyAgainstAHostThatWasSeenToBeThere(t *testing.T) {
	beat := settings.DefaultDeadline.Beat()
	// pass moves the keeper's clock on by so many ticks.
	pass := func(k rig, ticks int, gap time.Duration, fit bool) {
		for range ticks {
			h, _ := k.Members.MonitorOf(k.Host.Num).Snapshot()
			k.Members.AdvanceClock(h.Now.Real+gap, fit)
		}
	}
	for name, c := range map[string]struct {
		meanwhile func(rig)
		want      judge.Outcome
		excusable bool
	}{
		"it was silent": {func(k rig) {
			k.Members.MonitorOf(k.Host.Num).WithHistory(func(history *judge.Host, now judge.Time) { history.Ping(now) })
			pass(k, 60, beat, true)
			k.Members.MonitorOf(k.Host.Num).WithHistory(func(history *judge.Host, now judge.Time) { history.Heard(now, now) })
		}, judge.Stalled, true},
		"its keeper had no session": {func(k rig) { pass(k, 60, beat, false) }, judge.Void, false},
		"its keeper was paused":     {func(k rig) { pass(k, 1, 60*beat, true) }, judge.Void, false},
		"it was another's for a while": {func(k rig) {
			for _, keeper := range []identity.ID{{1}, k.ID()} {
				k.EditView(func(v *view.View) { v.Working = []identity.ID{keeper} })
				k.Recount()
			}
		}, judge.Void, false},
		"its keeper's ticks were all late, and a few were missed": {func(k rig) {
			pass(k, 100, 3*beat, true)
			pass(k, 3, 4*beat, true)
		}, judge.Stalled, false},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k := newRig(t)
			k.withhold(func() { c.meanwhile(k) })
			if got, excusable := k.verdict(t, time.Second); got != c.want || excusable != c.excusable {
				t.Errorf("the check was %v, and excusable is %v", got, excusable)
			}
		})
	}
}

func TestAPauseVoidsACheckThatEndsBeforeTheNextTick(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		k.Deadline = settings.Deadline(time.Second)
		k.withhold(func() { time.Sleep(k.Deadline.Grace()) })
		if got, _ := k.verdict(t, time.Second); got != judge.Void {
			t.Errorf("the check was %v", got)
		}
	})
}
