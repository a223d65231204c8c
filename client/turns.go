package client

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/pause"
)

const (
	// A client may always have fewTurns tickets for small files, and never more
	// than mostTurns. Each takes n connections.
	fewTurns, mostTurns = 4, 32
	// turnGap is the least time between turns beyond the few, in which the strain
	// of the last may show. It allows 500 tickets a second.
	turnGap = 2 * time.Millisecond
)

// turns holds back stores of small files while the process is short of processor.
// A thousand fit the memory budget, and their handshakes alone would keep its
// fetches waiting, and make good keepers and hosts seem silent.
type turns struct {
	front    chan struct{} // of the line
	taken    chan struct{}
	strained func() bool
}

func newTurns(strained func() bool) *turns {
	return &turns{front: make(chan struct{}, 1), taken: make(chan struct{}, mostTurns), strained: strained}
}

// take waits for a turn, which the caller must end unless there is an error.
func (t *turns) take(ctx context.Context) error {
	if err := enter(ctx, t.front); err != nil {
		return err
	}
	defer func() { <-t.front }()
	for wait := true; wait && len(t.taken) >= fewTurns; wait = t.strained() {
		if !pause.For(ctx, turnGap) {
			return ctx.Err()
		}
	}
	return enter(ctx, t.taken)
}

func (t *turns) end() { <-t.taken }

// takeTurn waits for a turn unless the store has one. The memory budget keeps
// large files few without.
func (s *store) takeTurn(ctx context.Context) (err error) {
	if !s.hasTurn && s.cargo.bodies != nil {
		err = s.client.turns.take(ctx)
		s.hasTurn, s.queued = err == nil, err != nil
	}
	return err
}

func (s *store) endTurn() {
	if s.hasTurn {
		s.client.turns.end()
		s.hasTurn = false
	}
}

func enter(ctx context.Context, room chan struct{}) error {
	select {
	case room <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
