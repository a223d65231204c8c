package audit

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/belief/belieftest"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A host that could foretell a seed would keep only the cells that it draws.
func TestASeedIsAskedAgainOnlyUntilItIsAnswered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		api.Prove.Handle(k.Server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) { return api.Answer{}, nil })
		held, _ := groups.HoldingOf(k.Rec, k.Host.Num)
		seen := map[slot.Seed]bool{{}: true}
		for range 3 {
			// With no list to hand, it names no slot, and so an empty answer passes.
			q, _ := k.QuestionFor(k.Rec, 0, k.Host.Peer)
			if again, _ := k.QuestionFor(k.Rec, 0, k.Host.Peer); again.Seed != q.Seed {
				t.Fatal("a question that is still open was changed")
			} else if seen[q.Seed] {
				t.Fatal("a seed that has been answered was used again")
			}
			seen[q.Seed], q.List = true, nil
			if got := k.Attempt(t.Context(), held, q).Slots; got != judge.Passed {
				t.Fatalf("the answer was %v", got)
			}
		}
	})
}

// Load that keepers have ordered spares a slow host the blame. Its shelf is due to be replaced all the same.
func TestAChallengeDoesNotExpireUnderLoadThatKeepersOrdered(t *testing.T) {
	for name, c := range map[string]struct {
		slow, rebuilding bool
		graces           time.Duration
		want             judge.Outcome
	}{
		"a slow host among the last k of a rebuild": {true, true, 3, judge.Passed},
		"one that bears that load for longer":       {true, true, 6, judge.Passed},
		"a slow host that no rebuild reads":         {true, false, 3, judge.Stalled},
		"a quick host that stalls in a rebuild":     {false, true, 3, judge.Stalled},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k := newRig(t)
			check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
			other, _ := k.AddHost()
			if c.rebuilding {
				k.Members.MonitorOf(other.Num).Publish(func(p *view.Status) {
					p.Orders = []planner.Order{{Shelf: group.ShelfID{Group: k.Rec.ID, Index: 1}}}
				})
			}
			k.SetStanding(k.Host, api.Slow) // as is any host that owes an answer
			k.View().Host(k.Host.Num).SlowLink = c.slow
			k.Deadline = settings.Deadline(time.Second)
			w := k.Members.MonitorOf(k.Host.Num)
			w.WithHistory(func(history *judge.Host, _ judge.Time) {
				*history = *judge.NewHost(k.Host.Num, settings.Network{Deadline: k.Deadline})
			})

			// The host answers pings, and the challenge once it has been late for some graces.
			answer := make(chan struct{})
			defer time.AfterFunc(k.Deadline.ChallengeLate()+c.graces*k.Deadline.Grace(), func() { close(answer) }).Stop()
			api.Prove.Handle(k.Server, func(ctx context.Context, _ rpc.Caller, _ api.Challenge) (api.Answer, error) {
				select {
				case <-answer:
				case <-ctx.Done():
				}
				return api.Answer{}, ctx.Err()
			})
			ticking, stop := context.WithCancel(t.Context())
			defer stop()
			k.Tasks.Go(func(context.Context) {
				for pause.For(ticking, time.Millisecond) {
					k.Members.AdvanceClock(k.SteadyTime(), true)
					w.WithHistory(func(history *judge.Host, now judge.Time) { history.Heard(now, now) })
				}
			})
			held, _ := groups.HoldingOf(k.Rec, k.Host.Num)
			got := k.awaitAnswer(t.Context(), &load.Permit{Leave: func() {}}, w, held, challenge.NewQuestion(k.Host.Peer, held.Shelf, nil))
			if got != c.want {
				t.Errorf("the challenge was %v", got)
			}
			if _, fault, _ := k.latest(held); got == judge.Passed && fault.Overdue != group.Replace {
				t.Errorf("until the answer, the seat's fault was %+v", fault)
			}
		})
	}
}

func TestAChallengeDoesNotWaitForTheIndexToFill(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		api.Prove.Handle(k.Server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) {
			return api.Answer{}, rpc.Errorf(rpc.NotFound, "deleted")
		})
		if got := k.challenge(t.Context(), &load.Permit{}, k.Host, k.Members.MonitorOf(k.Host.Num), k.Rec.ID); got != judge.Admitted {
			t.Errorf("the challenge of a deleted shelf was %v", got)
		}
	})
}

func TestAnAnswerFarLongerThanItsQuestionAllowsIsNotRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		api.Prove.Handle(k.Server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) {
			return api.Answer{Proofs: [][]byte{make([]byte, 1<<20)}}, nil
		})
		if a, err := k.Challenger.Ask(t.Context(), k.Client, challenge.NewQuestion(k.Host.Peer, group.ShelfID{Group: k.Rec.ID}, keepertest.OneFile)); err == nil {
			t.Errorf("a mebibyte was read for one proof, and judged: %v", a.Slots)
		}
	})
}

func TestAChallengeIsPassedBeforeAMissingListIsPutBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		api.Prove.Handle(k.Server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) { return api.Answer{}, nil })
		sent := make(chan struct{})
		api.SealShelf.Handle(k.Server, func(ctx context.Context, _ rpc.Caller, _ api.SealOrder) (rpc.None, error) {
			close(sent)
			<-ctx.Done()
			return rpc.None{}, ctx.Err()
		})
		held, _ := groups.HoldingOf(k.Rec, k.Host.Num)
		q := challenge.NewQuestion(k.Host.Peer, held.Shelf, nil)
		q.List = &k.Rec.Contents
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if got := k.Attempt(ctx, held, q).Slots; got != judge.Passed || ctx.Err() != nil {
			t.Fatalf("the challenge was %v (%v)", got, ctx.Err())
		}
		select {
		case <-sent:
		case <-ctx.Done():
			t.Fatal("the list was never sent")
		}
	})
}

// The keeper that was sealing it may have died with the catalog.
func TestAMissingListPutsNoShelfInDoubtWhileALostCatalogHearsItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		v := *k.View()
		v.Phase = view.Scanning
		belieftest.Edit(&v.Generation, func(r *belief.Record) { r.WentBack = true })
		k.SetView(&v)
		held, _ := groups.HoldingOf(k.Rec, k.Host.Num)
		err := k.restoreList(t.Context(), held, k.Host.Peer)
		if rec, _ := k.Catalog.Group(k.Rec.ID); len(rec.Faults) > 0 {
			t.Errorf("its faults are %v (%v)", rec.Faults, err)
		}
	})
}

func TestAShelfWithNoRoomForItsListIsNotInDoubt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := keepertest.NewClaim(t)
		api.SealShelf.Handle(c.Server, func(context.Context, rpc.Caller, api.SealOrder) (rpc.None, error) {
			return rpc.None{}, rpc.Errorf(rpc.Busy, "no room left")
		})
		held, _ := groups.HoldingOf(c.Rec, c.Host.Num)
		_ = serviceOn(c.Swarm).restoreList(t.Context(), held, c.Host.Peer)
		c.Want(0, c.Host)
	})
}

func TestAKeeperThatIsBehindNeedsOneConnectionToEachHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const hosts, each = 64, 5
		var all sync.WaitGroup
		byHost := make([][]load.Challenge, hosts)
		for i := range byHost {
			var open atomic.Int32
			all.Add(each)
			byHost[i] = slices.Repeat([]load.Challenge{{Run: func(context.Context, *load.Permit) {
				defer all.Done()
				defer open.Add(-1)
				if open.Add(1) > 1 {
					t.Errorf("host %d has two challenges at once", i)
				}
				time.Sleep(time.Second)
			}}}, each)
		}
		newRig(t).enqueueInTurn(append(byHost, nil))
		all.Wait()
	})
}
