package keeper_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/audit"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// One byte is spoiled in every slot, each in another stripe. Only the first host is made to look.
func TestDamageToOneSlotHasTheOtherHostsCheckTheirs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		f := s.put(ownGroup)
		entry, _ := s.encode(f.data)
		time.Sleep(s.deadline.Beat())
		holders := s.awaitWhole(f)
		for i, h := range holders {
			s.rotByteAt(h, entry, entry.Layout().Body()*int64(2*i+1)/9)
		}
		c := api.Challenge{Shelf: s.shelfOf(f, 0), Offsets: []int64{0}}
		_, err := api.Verify.Do(t.Context(), rpctest.Client(t, s.operator), holders[0].peer(), c)
		s.must(err)

		time.Sleep(s.deadline.Grace() / 2)
		for i, h := range s.awaitWhole(f) {
			if _, stored := s.slotOn(h, entry); stored.Verify() != nil {
				t.Errorf("slot %d is still damaged", i)
			}
		}
	})
}

// B18: the host checks nothing, and answers from what it has.
func TestVerifyFindsOneByteOfDamageThatAHostHides(t *testing.T) {
	t.Parallel()
	for name, sums := range map[string]bool{"it sums what it has": true, "it gives no fingerprint": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			f := s.put(ownGroup)
			entry, _ := s.encode(f.data)
			holder := s.awaitWhole(f)[s.code.N-1]
			verify := func() client.Verdict {
				return slices.Collect(s.client.Verify(t.Context(), []client.Stored{{CID: f.cid, Root: entry.Root}}, client.ProofsOnly))[0]
			}
			front, reads := s.putFrontOn(holder), new(atomic.Int32)
			front.onRead(func(_ context.Context, from rpc.Caller) error {
				if from.Role == identity.Operator {
					reads.Add(1)
				}
				return nil
			})
			if v := verify(); v.Err != nil || reads.Load() > 0 {
				t.Fatalf("a sound file took %d reads: %+v", reads.Load(), v)
			}

			sum := s.damageBehind(front, holder, f)
			api.Verify.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				answer, err := api.Prove.Do(ctx, front.client, front.real, c) // The challenge misses that byte.
				if sums {
					answer.Fingerprints = [][]byte{sum(c.Fingerprint)}
				}
				return answer, err
			})
			if v := verify(); len(v.Unproved) != 1 || v.Unproved[0].Host != holder.self.ID() {
				t.Fatalf("%+v", v)
			}
			s.must(s.refilledInTime(f, time.Now(), holder))
		})
	}
}

// B1506
func TestACopyDownloadsNoSlotOfAHostThatGivesNoFingerprint(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(200_000)
		s.write(s.name("n"), contents{"a": string(f.data)})
		object, err := s.snapshotOf("n").Stat(t.Context(), "a")
		s.must(err)
		reads := new(atomic.Int32)
		for _, holder := range s.awaitWhole(f) {
			front := s.putFrontOn(holder)
			front.onRead(func(_ context.Context, from rpc.Caller) error {
				if from.Role == identity.Operator {
					reads.Add(1)
				}
				return nil
			})
			api.Verify.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				return api.Prove.Do(ctx, front.client, front.real, c)
			})
		}
		var beforeTheWrite int32
		_, err = s.apply(s.name("other"), client.Change{Object: object, If: func(*client.Object) error { beforeTheWrite = reads.Load(); return io.EOF }})
		if err != io.EOF || beforeTheWrite > 0 {
			t.Errorf("the copy took %d reads: %v", beforeTheWrite, err)
		}
	})
}

// B18: nobody reads the file, and the challenges miss that byte.
func TestTheWeeklyComparisonFindsOneByteOfDamageThatAHostHides(t *testing.T) {
	t.Parallel()
	for name, answer := range map[string]func(a *api.Answer, sum []byte) error{
		"it sums what it has":     func(a *api.Answer, sum []byte) error { a.Fingerprint = sum; return nil },
		"it gives no fingerprint": func(a *api.Answer, _ []byte) error { a.Fingerprint = nil; return nil },
		"it refuses the call":     func(*api.Answer, []byte) error { return rpc.Errorf(rpc.Busy, "later") },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := startSwarmOf(t, 4, 5, settings.DefaultDeadline, false)
			f := s.put(ownGroup)
			s.awaitIndexed(f)
			holders, turn := s.awaitWhole(f), audit.NextComparison(s.deadline, s.shelfOf(f, 0).Group, time.Now())
			if time.Until(turn) > s.deadline.Scrub() {
				t.Fatalf("the group's turn is in %v", time.Until(turn))
			}
			everyone := append(s.hosts, s.keeper)
			stop(everyone...) // A week of pings would take minutes.
			time.Sleep(time.Until(turn) - 2*s.deadline.Grace())
			for _, n := range everyone {
				s.start(n)
			}
			time.Sleep(s.deadline.Grace() * 3 / 2)

			hider := holders[s.code.N-1]
			front := s.putFrontOn(hider)
			api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				a, err := api.Prove.Do(ctx, front.client, front.real, c)
				if err == nil && c.Fingerprint != (slot.Seed{}) {
					err = answer(&a, s.damageBehind(front, hider, f)(c.Fingerprint)) // Not sooner, or a routine probe might draw that stripe.
				}
				return a, err
			})
			s.must(s.refilledInTime(f, turn, hider))
			if now := s.holders(f); !slices.Equal(now[:s.code.N-1], holders[:s.code.N-1]) {
				t.Error("a sound shelf has moved")
			}
		})
	}
}

// damageBehind has a front serve the last slot of a file with one wrong byte. It returns what makes that slot's fingerprint.
func (s *swarm) damageBehind(front front, holder *node, f file) func(slot.Seed) []byte {
	entry, uploads := s.encode(f.data)
	upload, kept := bytes.NewReader(uploads[s.code.N-1]), make(scratch, entry.Layout().Span())
	head, err := slot.ReadHead(upload, entry)
	s.must(err)
	s.must(slot.Write(kept, 0, head, s.code.N-1, upload))
	open := func(int64) (*slot.Stored, error) { return slot.Open(bytes.NewReader(kept), 0) }
	damaged, err := open(0)
	s.must(err)
	kept[damaged.BodyAt()+entry.Layout().Body()*3/4]++
	api.ReadShelf.Handle(front.Server, func(_ context.Context, _ rpc.Caller, req api.ReadRequest, w io.Writer) error {
		reply := gather.Reply{Self: holder.self, Slot: open, Failed: func(int64, error) {}}
		return reply.Send(w, req)
	})
	return func(seed slot.Seed) []byte {
		sum := slot.NewFingerprinter(s.code, seed)
		for stripe := int64(0); stripe < entry.Layout().Stripes(); {
			next, err := sum.AddRun(damaged, stripe, false)
			s.must(err)
			stripe = next
		}
		return sum.Sum()
	}
}
