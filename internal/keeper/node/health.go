package node

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
)

// Health collects the results of the keeper's own work, from which [judge.Fitness] decides
// whether the other keepers should do its share. Nothing that a host alone can bring about is
// counted as a failure.
type Health struct {
	window time.Duration // for how long one result is taken to hold
	CutOff atomic.Bool   // see [fitness.Service.CheckLinks]

	mu       sync.Mutex
	judge    *judge.Fitness
	observed time.Duration // steady time of the last tick
	lateAt   time.Time     // of the last one that was late
	why      string        // what made it unfit; empty while it is fit

	callErr  error // the last call that this machine could not make
	calledAt time.Time

	linkDoubt    time.Duration // for how long a failed test of the link is taken to hold
	linkFailedAt time.Time

	failedMove  FailedMove
	voteLostAt  time.Time // zero unless this keeper is a member that has no vote
	raftUnheard []identity.ID

	done, failed int // challenges and moves, since windowAt
	lastFailure  error
	windowAt     time.Time
	workErr      error // set if most of them failed in the last window that had any
}

// A FailedMove is the last move that a keeper could not finish. It is zero if there has been none.
type FailedMove struct {
	Host  string `cbor:"1,keyasint"` // that was to take the shelf
	Error string `cbor:"2,keyasint"` // may quote that host
	AtMS  int64  `cbor:"3,keyasint"`
}

func (h *Health) init(d settings.Deadline) {
	h.window, h.linkDoubt, h.judge = d.HealthWindow(), d.LinkDoubt(), judge.NewFitness(d)
}

// IsLocal reports whether err means that this machine has run out of something
// that a connection needs.
func IsLocal(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOBUFS) || errors.Is(err, syscall.ENOMEM)
}

// NoteCall takes in how a call to another node ended.
func (h *Health) NoteCall(err error) {
	if IsLocal(err) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.callErr, h.calledAt = err, time.Now()
	}
}

// CallError returns why calls have just failed before they left this machine.
// While they do, no host's silence or lateness is its own.
func (h *Health) CallError() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.calledAt) > h.window {
		return nil
	}
	return h.callErr
}

// NoteLinkFailure records that many hosts answer heartbeats, and could not return a large message.
func (h *Health) NoteLinkFailure() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.linkFailedAt = time.Now()
}

// LinkSuspect reports whether the link has lately failed in that way. No stall counts while it has.
func (h *Health) LinkSuspect() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(h.linkFailedAt) < h.linkDoubt
}

// NoteWork takes in how a challenge or a move ended.
func (h *Health) NoteWork(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil {
		h.done++
	} else if errors.Is(err, ErrNoList) || errors.Is(err, catalog.ErrNoQuorum) {
		h.failed, h.lastFailure = h.failed+1, err
	}
}

// NoteFailedMove keeps a move's error for status. It does not bear on fitness, as hosts can fail moves.
func (h *Health) NoteFailedMove(host string, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.failedMove = FailedMove{Host: host, Error: fmt.Sprintf("%.200s", err), AtMS: time.Now().UnixMilli()}
}

// FailedMove returns what [Health.NoteFailedMove] was last told.
func (h *Health) FailedMove() FailedMove {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.failedMove
}

// NoteVote records whether this keeper, if it is a member, is part of a quorum.
func (h *Health) NoteVote(votes bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if votes {
		h.voteLostAt = time.Time{}
	} else if h.voteLostAt.IsZero() {
		h.voteLostAt = time.Now()
	}
}

// WithoutVote returns for how long this keeper has been a member that has no vote.
func (h *Health) WithoutVote() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.voteLostAt.IsZero() {
		return 0
	}
	return time.Since(h.voteLostAt)
}

// NoteRaftUnheard records what [Health.RaftUnheard] returns.
func (h *Health) NoteRaftUnheard(members []identity.ID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.raftUnheard = members
}

// RaftUnheard returns the members from which this keeper's etcd has lately had nothing. The caller must not change the list.
func (h *Health) RaftUnheard() []identity.ID {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.raftUnheard
}

// WorkError returns why most challenges and moves have lately failed, if they have.
func (h *Health) WorkError() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.windowAt) > h.window {
		if h.workErr = nil; h.failed > h.done {
			h.workErr = h.lastFailure
		}
		h.done, h.failed, h.windowAt = 0, 0, time.Now()
	}
	return h.workErr
}

// ShortOfProcessor is the reason given for a keeper whose ticks are late.
const ShortOfProcessor = "it is paused, or short of processor"

// FarBehind is the problem of a keeper whose challenges are over a grace late.
const FarBehind = "it is far behind on proofs, and may be short of processor"

// Observe records a tick, and what was wrong at it, if anything. A tick that is
// later than maxGap is a problem in itself.
func (h *Health) Observe(now, maxGap time.Duration, problem string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	elapsed := now - cmp.Or(h.observed, now)
	if h.observed = now; elapsed > maxGap {
		problem, h.lateAt = ShortOfProcessor, time.Now()
	}
	if h.judge.Observe(now, elapsed, problem != ""); h.judge.Unfit() {
		if h.why == "" && problem == FarBehind {
			h.judge.RestForLag(now)
		}
		h.why = cmp.Or(h.why, problem) // The first, as a new text is a write to the catalog.
	} else {
		h.why = ""
	}
}

// EndRestForLag lets a keeper that was far behind wake early. It is for when no other is fit: a slow keeper is better than a broken one.
func (h *Health) EndRestForLag() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.why == FarBehind {
		h.judge.EndRest()
	}
}

// UnfitReason returns why the keeper is unfit, or nothing if it is fit.
func (h *Health) UnfitReason() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.why
}

// LateWithin reports whether a tick has lately been late, though too seldom to make the keeper unfit.
func (h *Health) LateWithin(d time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(h.lateAt) < d
}
