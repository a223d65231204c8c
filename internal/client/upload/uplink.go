package upload

import (
	"context"
	"sync"

	"github.com/ferrowood/holdfast/internal/client/core"
)

// maxFailedTurns is how many turns in a row may fail, before those who wait conclude
// that the link is not the cause. The first may still have met the crowd.
const maxFailedTurns = 2

// uplink gives turns to stores that may have kept each other from their hosts and keepers.
// On a slow link, even two, with n connections each, can make each other's handshakes and calls time out.
type uplink struct {
	turn chan struct{} // full while a store has it

	mu      sync.Mutex
	stores  int // under way
	crowded int // how often slots were sent while those were more than one
	inLine  int // waiting for a turn, or having one
	failed  int // turns in a row, since the line was empty
}

func newUplink() *uplink { return &uplink{turn: make(chan struct{}, 1)} }

// join counts a store as under way until leave. The other function reports whether a crowd has since been sending.
func (u *uplink) join() (wasCrowded func() bool, leave func()) {
	var before int
	u.locked(func() { u.stores, before = u.stores+1, u.crowded })
	wasCrowded = func() (was bool) {
		u.locked(func() { was = u.crowded > before })
		return was
	}
	return wasCrowded, func() { u.locked(func() { u.stores-- }) }
}

// noteSend records that a store is about to send slots.
func (u *uplink) noteSend() {
	u.locked(func() {
		if u.stores > 1 {
			u.crowded++
		}
	})
}

// inTurn waits for a turn, and runs store in it. It returns cause if none comes, or if turns do not help.
func (u *uplink) inTurn(ctx context.Context, cause error, store func() error) error {
	u.locked(func() {
		if u.inLine++; u.inLine == 1 {
			u.failed = 0
		}
	})
	defer u.locked(func() { u.inLine-- })
	if core.Enter(ctx, u.turn) != nil {
		return cause
	}
	defer func() { <-u.turn }()
	var hopeless bool
	if u.locked(func() { hopeless = u.failed >= maxFailedTurns }); hopeless {
		return cause
	}
	err := store()
	u.locked(func() {
		if err == nil {
			u.failed = 0
		} else if ctx.Err() == nil {
			u.failed++
		}
	})
	return err
}

func (u *uplink) locked(do func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	do()
}
