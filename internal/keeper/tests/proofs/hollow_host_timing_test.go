package proofs_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// These are the checks that were tried against B52, and are not in the product. They are built in front of
// real hosts, at the default deadline. Run them with -v for the figures in the journal.

// trial is a group in which one host keeps nothing, and the others can hold the file back from readers.
type trial struct {
	rig.Stored
	holding atomic.Bool
	ignores [4]atomic.Bool // by index: it serves all the same
	slowBy  atomic.Int64   // how long the honest suspect takes over a proof
}

const (
	hollowSeat, honestSeat = 0, 1
	roundTrip              = 80 * time.Millisecond // between two hosts
)

func newTrial(t *testing.T) *trial {
	s := &trial{Stored: rig.Stored{Swarm: rig.NewSwarmWith(t, settings.Deadline(30*time.Minute))}}
	s.F = s.Put(100_000)
	s.Holders = s.AwaitWhole(s.F)
	time.Sleep(s.Deadline.Grace()) // for the group to be sealed
	s.HoldNothing(hollowSeat)
	for i := honestSeat; i < s.Code.N; i++ {
		f := s.PutFrontOn(s.Holders[i])
		api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			pause.For(ctx, roundTrip)
			for s.holding.Load() && !s.ignores[i].Load() && pause.For(ctx, 100*time.Millisecond) {
			}
			return f.Read(ctx, from, req, w)
		})
		if i == honestSeat {
			api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				pause.For(ctx, time.Duration(s.slowBy.Load()))
				return api.Prove.Do(ctx, f.Client, f.Real, c)
			})
		}
	}
	return s
}

// ask challenges a seat until it passes or the grace is over, as a keeper does. The others hold back until then, or for hold at most.
func (s *trial) ask(index int, hold time.Duration) (took time.Duration, passed bool) {
	entry, _ := s.Encode(s.F.Data)
	q := challenge.NewQuestion(s.Holders[index].Peer(), s.ShelfOf(s.F, index), group.List{{Entry: entry}})
	c, began := rpctest.Client(s.T, s.Keeper.Self), time.Now()
	ctx, cancel := context.WithTimeout(s.Context(), s.Deadline.Grace())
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
		grace := s.Deadline.Grace()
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
			err := s.Client.Get(ctx, s.F.Cid, io.Discard)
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
			s := rig.Stored{Swarm: rig.NewSwarmWith(t, settings.Deadline(30*time.Minute))}
			cid, err := s.Client.Put(t.Context(), bytes.NewReader(text), int64(len(text)))
			s.Must(err)
			s.F = rig.File{Cid: cid, Data: text}
			decoy, shelf := s.Put(1000), s.ShelfOf(s.F, hollowSeat)
			s.Holders = s.AwaitWhole(s.F)
			rig.Stop(s.Keeper) // which has the group sealed
			s.Start(s.Keeper)
			s.AwaitSealed(s.Holders[hollowSeat], shelf)
			places := s.Describe(s.Holders[hollowSeat], shelf).Places
			if len(places) != 2 {
				t.Fatalf("the group has %d files", len(places))
			}
			s.Holders[hollowSeat].Stop()
			s.Erase(s.Holders[hollowSeat])
			reader, kept := s.ClientOf(s.Network.Anyone()), map[client.ContentID]*slot.Stored{}
			for _, f := range []rig.File{s.F, decoy} {
				if c.keeps(f.Data) {
					kept[f.Cid], err = s.RemakeSlot(t.Context(), reader, f.Cid, hollowSeat)
					s.Must(err)
				}
			}
			for i, h := range s.Holders {
				f := s.PutFrontOn(h)
				api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
					if i == hollowSeat || req.Spans[0].Offset == places[1].Offset {
						return rpc.Errorf(rpc.Unavailable, "held back")
					}
					return f.Read(ctx, from, req, w)
				})
				if i != hollowSeat {
					continue
				}
				api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (a api.Answer, err error) {
					for _, offset := range c.Offsets {
						p, _ := places.At(offset)
						made := kept[p.Entry.CID]
						if made == nil {
							if made, err = s.RemakeSlot(ctx, reader, p.Entry.CID, hollowSeat); err != nil {
								return a, err
							}
						}
						proof, _ := made.Prove(c.Seed, offset)
						a.Proofs = append(a.Proofs, proof)
					}
					return a, nil
				})
			}
			ctx, cancel := context.WithTimeout(t.Context(), s.Deadline.Grace())
			defer cancel()
			a, err := challenge.New(time.Hour).Ask(ctx, rpctest.Client(t, s.Keeper.Self), challenge.NewQuestion(s.Holders[hollowSeat].Peer(), shelf, places))
			if passed := err == nil && a.Slots == judge.Passed; passed != c.passes {
				t.Errorf("with %d slots of 2 kept, the answer is %+v, %v", len(kept), a, err)
			}
			s.AwaitFile(s.F)
		})
	}
}
