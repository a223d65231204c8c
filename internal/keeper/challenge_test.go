package keeper

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/examine"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// A host that could foretell a seed would keep only the cells that it draws.
func TestASeedIsAskedAgainOnlyUntilItIsAnswered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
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
	})
}

func TestAChallengeDoesNotExpireUnderLoadThatKeepersOrdered(t *testing.T) {
	for name, c := range map[string]struct {
		slow, rebuilding bool
		want             judge.Outcome
	}{
		"a slow host among the last k of a rebuild": {true, true, judge.Passed},
		"a slow host that no rebuild reads":         {true, false, judge.Stalled},
		"a quick host that stalls in a rebuild":     {false, true, judge.Stalled},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k := newUnindexed(t)
			check(t, k.catalog.AddList(k.rec.ID, oneFile))
			other, _ := k.addHost(t)
			if c.rebuilding {
				k.roster.hosts[other.Num].pulse.Orders = []repair.Order{{Shelf: group.ShelfID{Group: k.rec.ID, Index: 1}}}
			}
			k.roster.hosts[k.host.Num].pulse.Standing = wire.Slow // as is any host that owes an answer
			k.recount()
			k.view.Load().Host(k.host.Num).Feeble = c.slow
			k.deadline = settings.Deadline(time.Second)
			w := k.roster.hosts[k.host.Num].watch
			w.dossier = judge.NewHost(k.host.Num, settings.Network{Deadline: k.deadline})

			// The host answers once it has been late for three graces, by the keeper's clock.
			answer, lates := make(chan struct{}), 0
			wire.Prove.Handle(k.server, func(ctx context.Context, _ wire.Caller, _ wire.Challenge) (wire.Answer, error) {
				select {
				case <-answer:
				case <-ctx.Done():
				}
				return wire.Answer{}, ctx.Err()
			})
			k.roster.clock = judge.NewClock(settings.DefaultDeadline, k.steady())
			ticking, stop := context.WithCancel(t.Context())
			defer stop()
			k.chores.spawn(func(context.Context) {
				for pause.For(ticking, time.Millisecond) {
					k.withWatch(k.host.Num, w, func(*host, judge.Time) { k.roster.clock.Tick(k.steady(), true) })
				}
			})
			held, _ := holdingOf(k.rec, k.host.Num)
			got := k.awaitAnswer(t.Context(), &hearing{leave: func() {}}, w, held, examine.NewQuestion(k.host.Peer, held.shelf, nil), func() {
				if lates++; lates == int(3*k.deadline.Grace()/k.deadline.Beat()) {
					close(answer)
				}
			})
			if got != c.want {
				t.Errorf("the challenge was %v", got)
			}
		})
	}
}
