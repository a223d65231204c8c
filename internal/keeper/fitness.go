package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

var restChore = &chore{"rest or wake", 1}

// fitness collects the results of the keeper's own work, for [judge.Fitness] to
// decide whether it should rest: that is, have the other keepers do its share.
// Nothing that a host alone can bring about is counted as a failure.
type fitness struct {
	window time.Duration // for how long one result is taken to hold
	cutOff atomic.Bool   // see [Keeper.checkLinks]

	mu       sync.Mutex
	judge    *judge.Fitness
	observed time.Duration // steady time of the last tick
	why      string        // what made it unfit; empty while it is fit

	callErr  error // the last call that this machine could not make
	calledAt time.Time

	done, failed int // challenges and moves, since windowAt
	lastFailure  error
	windowAt     time.Time
	workErr      error // set if most of them failed in the last window that had any
}

func (f *fitness) init(d settings.Deadline) {
	f.window, f.judge = max(d.Grace()/8, 3*d.Beat()), judge.NewFitness(d)
}

// isLocal reports whether err means that this machine has run out of something
// that a connection needs.
func isLocal(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOBUFS) || errors.Is(err, syscall.ENOMEM)
}

// noteCall takes in how a call to another node ended.
func (f *fitness) noteCall(err error) {
	if isLocal(err) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.callErr, f.calledAt = err, time.Now()
	}
}

// callError returns why calls have just failed before they left this machine.
// While they do, no host's silence or lateness is its own.
func (f *fitness) callError() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.calledAt) > f.window {
		return nil
	}
	return f.callErr
}

// noteWork takes in how a challenge or a move ended.
func (f *fitness) noteWork(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		f.done++
	} else if errors.Is(err, errNoList) || errors.Is(err, catalog.ErrNoQuorum) {
		f.failed, f.lastFailure = f.failed+1, err
	}
}

// workError returns why most challenges and moves have lately failed, if they have.
func (f *fitness) workError() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.windowAt) > f.window {
		if f.workErr = nil; f.failed > f.done {
			f.workErr = f.lastFailure
		}
		f.done, f.failed, f.windowAt = 0, 0, time.Now()
	}
	return f.workErr
}

// observe records a tick, and what was wrong at it, if anything. A tick that is
// later than maxGap is trouble in itself.
func (f *fitness) observe(now, maxGap time.Duration, trouble string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	elapsed := now - cmp.Or(f.observed, now)
	if f.observed = now; elapsed > maxGap {
		trouble = "it is paused, or short of processor"
	}
	if f.judge.Observe(now, elapsed, trouble != ""); f.judge.Unfit() {
		f.why = cmp.Or(f.why, trouble) // The first, as a new text is a write to the catalog.
	} else {
		f.why = ""
	}
}

// reason returns why the keeper is unfit, or nothing if it is fit.
func (f *fitness) reason() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.why
}

// trouble says what keeps the keeper from its work just now, if anything does.
// Writes to etcd are not here: a session that cannot make them ends.
func (k *Keeper) trouble(v *census.View) string {
	_, blind := k.roster.now()
	diskErr, workErr := k.catalog.DiskError(), k.fitness.workError()
	k.fitness.noteCall(diskErr)
	switch callErr := k.fitness.callError(); {
	case callErr != nil:
		return fmt.Sprintf("it has run out of descriptors or memory (%v)", callErr)
	case diskErr != nil:
		return fmt.Sprintf("its disk is full or failing (%v)", diskErr)
	case k.memberFailure() != nil:
		return fmt.Sprintf("its etcd has stopped (%v)", k.memberFailure())
	case v.Session == 0:
		return ""
	case blind || k.fitness.cutOff.Load():
		return "it cannot reach many of its hosts, and no witness confirms that they are down"
	case workErr != nil:
		return fmt.Sprintf("most of its challenges and moves fail (%v)", workErr)
	case k.docket.lag(k.steady()) > k.deadline.Grace() && k.othersHaveRoom(v):
		return "it is far behind on proofs, and may be short of processor"
	}
	return ""
}

// othersHaveRoom reports whether the other keepers could bear our share. If all
// are overloaded, each that rested would only add to the load of the rest.
func (k *Keeper) othersHaveRoom(v *census.View) bool {
	return len(v.Working) > 1 && len(v.Working) == len(v.Keepers) && !slices.ContainsFunc(v.Others(), func(p wire.Peer) bool {
		g, _ := k.lastGossip(p.ID)
		return k.behind(g.ProofLag)
	})
}

// reviewFitness gives up our share of the work when we cannot do it, and takes it
// back when we can.
func (k *Keeper) reviewFitness(v *census.View) {
	was := k.fitness.reason()
	k.fitness.observe(k.steady(), 3*k.deadline.Beat(), k.trouble(v))
	why := k.fitness.reason()
	if k.fitness.callError() != nil {
		k.client.CloseIdle() // etcd, and whoever asks for a status, need descriptors more
	}
	if why != "" && was == "" {
		k.log.Error("this keeper cannot do its work, and asks the others to", "why", why)
	}
	at := slices.IndexFunc(v.Keepers, func(keeper catalog.Keeper) bool { return keeper.Peer.ID == v.Self })
	switch {
	case v.Session == 0 || at < 0 || v.Keepers[at].Resting == why:
	case why != "":
		k.do(restChore, nil, func(ctx context.Context) error { return k.catalog.SetResting(ctx, why) })
	default:
		k.do(restChore, nil, k.tryWaking)
	}
}

// tryWaking first checks the links to hosts, as a keeper that has none to look
// after would not notice that they are still cut.
func (k *Keeper) tryWaking(ctx context.Context) error {
	hosts := k.view.Load().Sample(secret, linkSample, isGood)
	// Stricter than the third that made it rest, so that it does not waver.
	if missed := k.missed(ctx, hosts); 8*missed > len(hosts) {
		return wire.Errorf(wire.Unavailable, "%d of %d hosts are still out of reach", missed, len(hosts))
	}
	k.log.Info("this keeper can work again, and takes back its share")
	return k.catalog.SetResting(ctx, "")
}

// working returns the keepers that take a share of the work. If all are resting
// then all do, since there is nobody better. If most are unsteady, it is their
// quorum that has been failing, and the few others could not bear all the work.
func working(keepers []catalog.Keeper) []identity.ID {
	awake := slices.DeleteFunc(slices.Clone(keepers), func(k catalog.Keeper) bool { return k.Resting != "" })
	if len(awake) == 0 {
		awake = keepers
	}
	if steady := slices.DeleteFunc(slices.Clone(awake), func(k catalog.Keeper) bool { return k.Unsteady }); 2*len(steady) >= len(awake) {
		awake = steady
	}
	var ids []identity.ID
	for _, keeper := range awake {
		ids = append(ids, keeper.Peer.ID)
	}
	slices.SortFunc(ids, func(a, b identity.ID) int { return slices.Compare(a[:], b[:]) })
	return ids
}

const keepsRestarting = "it keeps restarting, or losing its session"

// restingReason returns why a keeper's work should go to others, if it should.
func restingReason(keeper catalog.Keeper) string {
	if keeper.Resting == "" && keeper.Unsteady {
		return keepsRestarting
	}
	return keeper.Resting
}

// reportKeepers warns of every keeper that cannot do its work, and says why. It goes
// first in a report, since such a keeper brings on warnings that seem to blame hosts.
func (k *Keeper) reportKeepers(v *census.View, r *wire.SwarmReport) {
	if v.Session == 0 {
		r.KeepersFailing, r.Warnings = true, append(r.Warnings, fmt.Sprintf(
			"keeper %s has no session, so it proves and repairs nothing, and these figures are the last that it knew: %s", k.cfg.Addr, k.whyNoSession()))
		return
	} else if err := k.catalog.WriteError(); errors.Is(err, catalog.ErrFull) {
		r.KeepersFailing, r.Warnings = true, append(r.Warnings, err.Error())
	}
	for _, keeper := range v.Keepers {
		if keeper.Peer.ID == v.Self { // The catalog may not have taken our word.
			keeper.Resting = cmp.Or(k.fitness.reason(), keeper.Resting)
		}
		why, outcome := restingReason(keeper), "has given its work to the others"
		if why == "" {
			continue
		} else if slices.Contains(v.Working, keeper.Peer.ID) {
			r.KeepersFailing, outcome = true, "is unfit and still has its share of the work, so repair may stop"
		}
		r.Warnings = append(r.Warnings, fmt.Sprintf("keeper %s %s: %s", keeper.Peer.Addr, outcome, why))
	}
	k.reportAbsent(r)
}

// canWrite reports whether the catalog would take a write from this keeper.
func (k *Keeper) canWrite(v *census.View) bool {
	return v.Session != 0 && !errors.Is(k.catalog.WriteError(), catalog.ErrFull)
}
