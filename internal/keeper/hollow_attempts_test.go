package keeper_test

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// These are the checks that were tried against B52, and are not in the product. They are built in front of
// real hosts, at the default deadline. Run them with -v for the figures in the journal.

// trial is a group in which one host keeps nothing, and the others can hold the file back from readers.
type trial struct {
	stored
	holding atomic.Bool
	ignores [4]atomic.Bool // by index: it serves all the same
	slowBy  atomic.Int64   // how long the honest suspect takes over a proof
}

const (
	hollowSeat, honestSeat = 0, 1
	roundTrip              = 80 * time.Millisecond // between two hosts
)

func newTrial(t *testing.T) *trial {
	s := &trial{stored: stored{swarm: newSwarmWith(t, settings.Deadline(30*time.Minute))}}
	s.f = s.put(100_000)
	s.holders = s.awaitWhole(s.f)
	time.Sleep(s.deadline.Grace()) // for the group to be sealed
	s.holdNothing(hollowSeat)
	for i := honestSeat; i < s.code.N; i++ {
		f := s.putFrontOn(s.holders[i])
		api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			pause.For(ctx, roundTrip)
			for s.holding.Load() && !s.ignores[i].Load() && pause.For(ctx, 100*time.Millisecond) {
			}
			return f.read(ctx, from, req, w)
		})
		if i == honestSeat {
			api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				pause.For(ctx, time.Duration(s.slowBy.Load()))
				return api.Prove.Do(ctx, f.client, f.real, c)
			})
		}
	}
	return s
}

// ask challenges a seat until it passes or the grace is over, as a keeper does. The others hold back until then, or for hold at most.
func (s *trial) ask(index int, hold time.Duration) (took time.Duration, passed bool) {
	entry, _ := s.encode(s.f.data)
	q := challenge.NewQuestion(s.holders[index].peer(), s.shelfOf(s.f, index), group.List{{Entry: entry}})
	c, began := rpctest.Client(s.T, s.keeper.self), time.Now()
	ctx, cancel := context.WithTimeout(s.Context(), s.deadline.Grace())
	defer cancel()
	s.holding.Store(hold > 0)
	defer s.holding.Store(false)
	defer time.AfterFunc(hold, func() { s.holding.Store(false) }).Stop()
	for !passed && ctx.Err() == nil {
		a, err := challenge.New(time.Hour).Ask(ctx, c, q)
		if passed = err == nil && a.Slots == judge.Passed; !passed {
			pause.For(ctx, time.Second)
		}
	}
	s.Logf("seat %d, held for up to %v: passed %v after %v", index, hold, passed, time.Since(began))
	return time.Since(began), passed
}

func TestNoTimeLimitTellsAHollowHostFromADistantOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newTrial(t)
		s.slowBy.Store(int64(300 * time.Millisecond)) // one round trip to the other side of the world
		var took [4]time.Duration
		var all sync.WaitGroup
		for i := range took {
			all.Go(func() { took[i], _ = s.ask(i, 0) })
		}
		if all.Wait(); took[hollowSeat] >= took[honestSeat] {
			t.Errorf("with all seats challenged at once, the hollow host was the slower: %v", took)
		}
	})
}

func TestHoldingBackCatchesAHollowHostOnlyByFailingReaders(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newTrial(t)
		grace := s.deadline.Grace()
		if _, passed := s.ask(hollowSeat, 5*time.Second); !passed {
			t.Error("a hold that readers would wait out has caught the hollow host")
		}

		s.slowBy.Store(int64(grace / 2))
		var reading sync.WaitGroup
		reading.Go(func() {
			time.Sleep(time.Second)
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			err := s.client.Get(ctx, s.f.cid, io.Discard)
			if t.Logf("a read ended after %v: %v", time.Since(began), err); err == nil {
				t.Error("a read succeeded while the others held back for a slow host")
			}
		})
		if _, passed := s.ask(honestSeat, grace); !passed {
			t.Error("a slow honest host has failed")
		}
		reading.Wait()

		s.ignores[2].Store(true)
		s.ignores[3].Store(true)
		if _, passed := s.ask(hollowSeat, grace); !passed {
			t.Error("the hollow host has failed, though k hosts served it")
		}
		s.ignores[3].Store(false)
		if _, passed := s.ask(hollowSeat, grace); passed {
			t.Error("the hollow host has passed, though fewer than k hosts served it")
		}
	})
}

// A decoy is a file in the same group that no reader wants, so it can be held back for a whole grace. It is stored as an
// operator's file is, which is the best that a keeper could do. The cheat has had time to read every file.
func TestADecoyCatchesOnlyAHostThatCannotTellItFromAFile(t *testing.T) {
	t.Parallel()
	text := bytes.Repeat([]byte("a block of a public chain\n"), 4000)
	for name, c := range map[string]struct {
		keeps  func(data []byte) bool
		passes bool
	}{
		"it keeps nothing":                        {func([]byte) bool { return false }, false},
		"it keeps what it does not know for real": {func(data []byte) bool { return !utf8.Valid(data) }, true},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := stored{swarm: newSwarmWith(t, settings.Deadline(30*time.Minute))}
			cid, err := s.client.Put(t.Context(), bytes.NewReader(text), int64(len(text)))
			s.must(err)
			s.f = file{cid, text}
			decoy, shelf := s.put(1000), s.shelfOf(s.f, hollowSeat)
			s.holders = s.awaitWhole(s.f)
			stop(s.keeper) // which has the group sealed
			s.start(s.keeper)
			s.awaitSealed(s.holders[hollowSeat], shelf)
			places := s.describe(s.holders[hollowSeat], shelf).Places
			if len(places) != 2 {
				t.Fatalf("the group has %d files", len(places))
			}
			s.holders[hollowSeat].stop()
			s.erase(s.holders[hollowSeat])
			reader, kept := s.clientOf(s.network.Anyone()), map[client.ContentID]*slot.Stored{}
			for _, f := range []file{s.f, decoy} {
				if c.keeps(f.data) {
					kept[f.cid], err = s.remakeSlot(t.Context(), reader, f.cid, hollowSeat)
					s.must(err)
				}
			}
			for i, h := range s.holders {
				f := s.putFrontOn(h)
				api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
					if i == hollowSeat || req.Spans[0].Offset == places[1].Offset {
						return rpc.Errorf(rpc.Unavailable, "held back")
					}
					return f.read(ctx, from, req, w)
				})
				if i != hollowSeat {
					continue
				}
				api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (a api.Answer, err error) {
					for _, offset := range c.Offsets {
						p, _ := places.At(offset)
						made := kept[p.Entry.CID]
						if made == nil {
							if made, err = s.remakeSlot(ctx, reader, p.Entry.CID, hollowSeat); err != nil {
								return a, err
							}
						}
						proof, _ := made.Prove(c.Seed, offset)
						a.Proofs = append(a.Proofs, proof)
					}
					return a, nil
				})
			}
			ctx, cancel := context.WithTimeout(t.Context(), s.deadline.Grace())
			defer cancel()
			a, err := challenge.New(time.Hour).Ask(ctx, rpctest.Client(t, s.keeper.self), challenge.NewQuestion(s.holders[hollowSeat].peer(), shelf, places))
			if passed := err == nil && a.Slots == judge.Passed; passed != c.passes {
				t.Errorf("with %d slots of 2 kept, the answer is %+v, %v", len(kept), a, err)
			}
			s.awaitFile(s.f)
		})
	}
}
