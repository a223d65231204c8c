package keeper

import (
	"context"
	"testing"

	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// A host that could foretell a seed would keep only the cells that it draws.
func TestASeedIsAskedAgainOnlyUntilItIsAnswered(t *testing.T) {
	k := newUnindexed(t)
	wire.Prove.Handle(k.server, func(context.Context, wire.Caller, wire.Challenge) (wire.Answer, error) { return wire.Answer{}, nil })
	held, _ := holdingOf(k.rec, k.host.Num)
	seen := map[slot.Seed]bool{{}: true}
	for range 3 {
		// With no list to hand, it names no slot, and so an empty answer passes.
		q, _ := k.questionFor(k.rec, 0, k.host.Peer)
		if again, _ := k.questionFor(k.rec, 0, k.host.Peer); again.Seed != q.Seed {
			t.Fatal("a question that is still open was changed")
		} else if seen[q.Seed] {
			t.Fatal("a seed that has been answered was used again")
		}
		seen[q.Seed], q.List = true, nil
		if got := k.attempt(t.Context(), held, q).Slots; got != judge.Passed {
			t.Fatalf("the answer was %v", got)
		}
	}
}
