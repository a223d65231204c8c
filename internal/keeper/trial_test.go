package keeper

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestOnlyASlowHostIsExcusedAndOnlyByAStorm(t *testing.T) {
	grace := settings.DefaultDeadline.Grace()
	for _, c := range []struct {
		name     string
		feeble   bool
		standing wire.Standing
		stormAgo time.Duration
		want     bool
	}{
		{"a feeble host in a storm", true, wire.Good, 0, true},
		{"a late one just after it", false, wire.Slow, grace / 2, true},
		{"a sound host in a storm", false, wire.Good, 0, false},
		{"a feeble host in the calm", true, wire.Slow, 2 * grace, false},
	} {
		k, v := &Keeper{deadline: settings.DefaultDeadline, started: time.Now()}, new(census.View)
		v.Add(census.Host{Host: placement.Host{Num: 1}, Record: catalog.Host{Standing: wire.Good}, Feeble: c.feeble, Pulse: census.Pulse{Standing: c.standing}})
		k.view.Store(v)
		k.mover.stormed.Store(int64(k.steady() - c.stormAgo))
		if got := k.swamped(1); got != c.want {
			t.Errorf("%s: swamped is %v", c.name, got)
		}
	}
}

// withhold has the accused refuse every read, and something happen during the first.
func (k unindexed) withhold(meanwhile func()) {
	once := sync.OnceFunc(meanwhile)
	wire.ReadShelf.Handle(k.server, func(context.Context, wire.Caller, wire.ReadRequest, io.Writer) error {
		once()
		return wire.Errorf(wire.Busy, "no")
	})
}

// verdict tries the host's one file, and gives it so long to serve.
func (k unindexed) verdict(t *testing.T, within time.Duration) judge.Outcome {
	check(t, k.catalog.AddList(k.rec.ID, oneFile))
	trial, _, _ := k.trialOf(k.host, catalog.Charge{Group: k.rec.ID})
	trial.Within = within
	return k.verdictOn(t.Context(), k.host, trial)
}

func TestATrialReadsUnderNewAnonymousKeysUntilItsTimeIsUp(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		var keys sync.Map
		var count atomic.Int32
		wire.ReadShelf.Handle(k.server, func(_ context.Context, from wire.Caller, _ wire.ReadRequest, _ io.Writer) error {
			if from.Role != identity.Anyone {
				t.Errorf("the reader showed that it is a %v", from.Role)
			}
			if _, seen := keys.LoadOrStore(from.ID, true); !seen {
				count.Add(1)
			}
			return wire.Errorf(wire.Busy, "no")
		})
		if got := k.verdict(t, 2*time.Second); got != judge.Stalled || count.Load() < 2 {
			t.Errorf("the trial was %v, after reads under %d keys", got, count.Load())
		}
	})
}

func TestComplaintsThatComeToNothingAreRationed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		var tries atomic.Int32
		wire.ReadShelf.Handle(k.server, func(context.Context, wire.Caller, wire.ReadRequest, io.Writer) error {
			tries.Add(1)
			panic(http.ErrAbortHandler) // It answers no echo either, so each trial is void after one read.
		})
		for range 3 * trialsPerHost { // These name no file, and use up nothing.
			check(t, k.tryComplaint(t.Context(), k.host, catalog.Charge{Group: k.rec.ID, Offset: 1}, &wire.Complaint{}))
		}
		for range 3 * trialsPerHost {
			if err := k.tryComplaint(t.Context(), k.host, catalog.Charge{Group: k.rec.ID}, &wire.Complaint{}); !errors.Is(err, errMistrial) {
				check(t, err)
			}
		}
		if tries.Load() != trialsPerHost {
			t.Errorf("the host was tried %d times", tries.Load())
		}
	})
}

func TestStatusWarnsOfAHostThatFailsEveryVisitor(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		check(t, k.catalog.AddList(k.rec.ID, oneFile))
		_, visitor := k.addHost(t)
		for _, step := range []struct {
			finding          wire.Finding
			visits, disputed int
		}{{wire.Withheld, disputedAt - 1, 0}, {wire.Wrong, 1, 1}, {wire.Served, 1, 0}} {
			wire.Try.Handle(visitor, func(context.Context, wire.Caller, wire.Trial) (wire.Finding, error) { return step.finding, nil })
			for range step.visits {
				k.visit(t.Context(), k.host)
			}
			k.recount()
			var r wire.SwarmReport
			if reportDisputed(k.view.Load(), &r); r.HostsDisputed != step.disputed || len(r.Warnings) != step.disputed {
				t.Errorf("%+v: %d hosts are disputed, with warnings %q", step, r.HostsDisputed, r.Warnings)
			}
		}
	})
}

func TestAHostThatOwnsUpDuringItsTrialIsNotPutOnProbation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		k.withhold(func() {
			if err := k.recordDamage(t.Context(), k.host.Num, group.ShelfID{Group: k.rec.ID}, time.Now()); err != nil {
				t.Error(err)
			}
		})
		check(t, k.try(t.Context(), k.host, catalog.Charge{Group: k.rec.ID}, nil))
		if h, _ := k.catalog.Host(k.host.Num); k.onProbation(h, time.Now()) {
			t.Errorf("it stalled at %d, and has %d convictions", h.StalledMS, h.Convictions)
		}
	})
}

func TestAShelfThatIsLostDuringItsTrialGetsNoNewChallenge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		wire.Prove.Handle(k.server, func(context.Context, wire.Caller, wire.Challenge) (wire.Answer, error) {
			t.Error("it was challenged")
			return wire.Answer{}, wire.Errorf(wire.NotFound, "deleted")
		})
		held, _ := holdingOf(k.rec, k.host.Num)
		k.withhold(func() { _ = k.recordLoss(t.Context(), held, judge.Stalled) })
		check(t, k.try(t.Context(), k.host, catalog.Charge{Group: k.rec.ID}, nil))
		if rec, _ := k.catalog.Group(k.rec.ID); held.standsIn(rec) {
			t.Error("the shelf was never lost")
		}
	})
}

func TestATrialConvictsOnlyAHostThatWasSeenToBeThere(t *testing.T) {
	beat := settings.DefaultDeadline.Beat()
	// pass moves the keeper's clock on by so many ticks.
	pass := func(k unindexed, ticks int, gap time.Duration, fit bool) {
		for range ticks {
			k.roster.tick(k.roster.clock.Now().Real+gap, fit)
		}
	}
	for name, c := range map[string]struct {
		meanwhile func(unindexed)
		want      judge.Outcome
	}{
		"it was silent": {func(k unindexed) {
			k.withWatch(k.host.Num, nil, func(h *host, now judge.Time) { h.watch.dossier.Ping(now) })
			pass(k, 60, beat, true)
			k.withWatch(k.host.Num, nil, func(h *host, now judge.Time) { h.watch.dossier.Heard(now, now) })
		}, judge.Void},
		"its keeper had no session": {func(k unindexed) { pass(k, 60, beat, false) }, judge.Void},
		"its keeper was paused":     {func(k unindexed) { pass(k, 1, 60*beat, true) }, judge.Void},
		"it was another's for a while": {func(k unindexed) {
			k.withWatch(k.host.Num, nil, func(h *host, _ judge.Time) { h.watch = nil })
			k.shareOut(&census.View{Self: k.id(), Working: k.view.Load().Working})
		}, judge.Void},
		"its keeper's ticks were all late, and a few were missed": {func(k unindexed) {
			pass(k, 100, 3*beat, true)
			pass(k, 3, 4*beat, true)
		}, judge.Stalled},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k := newUnindexed(t)
			k.withhold(func() { c.meanwhile(k) })
			if got := k.verdict(t, time.Second); got != c.want {
				t.Errorf("the trial was %v", got)
			}
		})
	}
}

func TestAPauseVoidsATrialThatEndsBeforeTheNextTick(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		k.deadline = settings.Deadline(time.Second)
		k.withhold(func() { time.Sleep(k.deadline.Grace()) })
		if got := k.verdict(t, time.Second); got != judge.Void {
			t.Errorf("the trial was %v", got)
		}
	})
}
