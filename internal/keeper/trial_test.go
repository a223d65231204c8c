package keeper

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/settings"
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

func TestATrierThatWentSilentItselfAccusesNobody(t *testing.T) {
	k := newUnindexed(t)
	k.deadline = settings.Deadline(6 * time.Second)
	for standing, want := range map[wire.Standing]wire.Finding{wire.Good: wire.Withheld, wire.Silent: wire.Unreachable} {
		wire.Try.Handle(k.server, func(ctx context.Context, _ wire.Caller, _ wire.Trial) (wire.Finding, error) {
			if standing == wire.Silent {
				pause.For(ctx, 30*time.Second)
			}
			return wire.Withheld, nil
		})
		v := new(census.View)
		v.Add(census.Host{Host: placement.Host{Num: k.host.Num}, Pulse: census.Pulse{Standing: standing}})
		k.view.Store(v)
		if got := k.sendTrier(t.Context(), k.host, wire.Trial{Within: time.Minute}); got != want {
			t.Errorf("a %s trier's finding is %v", standing, got)
		}
	}
}

// addTriers enrols hosts that get nothing from the accused, while something else happens.
func (k unindexed) addTriers(t *testing.T, meanwhile func()) {
	once := sync.OnceFunc(meanwhile)
	for range judge.Triers {
		_, server := k.addHost(t)
		wire.Try.Handle(server, func(context.Context, wire.Caller, wire.Trial) (wire.Finding, error) {
			once()
			return wire.Withheld, nil
		})
	}
}

func TestAHostThatOwnsUpDuringItsTrialIsNotPutOnProbation(t *testing.T) {
	k := newUnindexed(t)
	k.addTriers(t, func() {
		if err := k.recordDamage(t.Context(), k.host.Num, group.ShelfID{Group: k.rec.ID}, time.Now()); err != nil {
			t.Error(err)
		}
	})
	k.deadline = settings.Deadline(time.Minute) // it is given three beats more to own up
	check(t, k.try(t.Context(), k.host, catalog.Charge{Group: k.rec.ID}, nil))
	if h, _ := k.catalog.Host(k.host.Num); k.onProbation(h, time.Now()) {
		t.Errorf("it stalled at %d, and has %d convictions", h.StalledMS, h.Convictions)
	}
}

func TestAShelfThatIsLostDuringItsTrialGetsNoNewChallenge(t *testing.T) {
	k := newUnindexed(t)
	wire.Prove.Handle(k.server, func(context.Context, wire.Caller, wire.Challenge) (wire.Answer, error) {
		t.Error("it was challenged")
		return wire.Answer{}, wire.Errorf(wire.NotFound, "deleted")
	})
	held, _ := holdingOf(k.rec, k.host.Num)
	k.addTriers(t, func() { _ = k.recordLoss(t.Context(), held, judge.Stalled) }) // Only the first trier's counts.
	check(t, k.try(t.Context(), k.host, catalog.Charge{Group: k.rec.ID}, nil))
	if rec, _ := k.catalog.Group(k.rec.ID); held.standsIn(rec) {
		t.Error("the shelf was never lost")
	}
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
		t.Run(name, func(t *testing.T) {
			k := newUnindexed(t)
			k.addTriers(t, func() { c.meanwhile(k) })
			if got := k.sendTriers(t.Context(), k.host, wire.Trial{Within: time.Minute}); got != c.want {
				t.Errorf("the trial was %v", got)
			}
		})
	}
}

func TestAPauseVoidsATrialThatEndsBeforeTheNextTick(t *testing.T) {
	k := newUnindexed(t)
	k.deadline = settings.Deadline(time.Second)
	k.addTriers(t, func() { time.Sleep(k.deadline.Grace()) })
	if got := k.sendTriers(t.Context(), k.host, wire.Trial{Within: time.Minute}); got != judge.Void {
		t.Errorf("the trial was %v", got)
	}
}
