package proofs_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// One byte is spoiled in every slot, each in another stripe. Only the first host is made to look.
func TestDamageToOneSlotHasTheOtherHostsCheckTheirs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		f := s.Put(rig.OwnGroup)
		entry, _ := s.Encode(f.Data)
		time.Sleep(s.Deadline.Beat())
		holders := s.AwaitWhole(f)
		for i, h := range holders {
			s.RotByteAt(h, entry, entry.Layout().Body()*int64(2*i+1)/9)
		}
		c := api.Challenge{Shelf: s.ShelfOf(f, 0), Offsets: []int64{0}}
		_, err := api.Verify.Do(t.Context(), rpctest.Client(t, s.Operator), holders[0].Peer(), c)
		s.Must(err)

		time.Sleep(s.Deadline.Grace() / 2)
		for i, h := range s.AwaitWhole(f) {
			if _, stored := s.SlotOn(h, entry); stored.Verify() != nil {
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
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f := s.Put(rig.OwnGroup)
			entry, _ := s.Encode(f.Data)
			holder := s.AwaitWhole(f)[s.Code.N-1]
			verify := func() client.Verdict {
				return slices.Collect(s.Client.Verify(t.Context(), []client.Stored{{CID: f.Cid, Root: entry.Root}}, client.ProofsOnly))[0]
			}
			front, reads := s.PutFrontOn(holder), new(atomic.Int32)
			front.OnRead(func(_ context.Context, from rpc.Caller) error {
				if from.Role == identity.Operator {
					reads.Add(1)
				}
				return nil
			})
			if v := verify(); v.Err != nil || reads.Load() > 0 {
				t.Fatalf("a sound file took %d reads: %+v", reads.Load(), v)
			}

			sum := damageBehind(s, front, holder, f)
			api.Verify.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				answer, err := api.Prove.Do(ctx, front.Client, front.Real, c) // The challenge misses that byte.
				if sums {
					answer.Fingerprints = [][]byte{sum(c.Fingerprint)}
				}
				return answer, err
			})
			if v := verify(); len(v.Unproved) != 1 || v.Unproved[0].Host != holder.Self.ID() {
				t.Fatalf("%+v", v)
			}
			s.Must(s.RefilledInTime(f, time.Now(), holder))
		})
	}
}

// B1506
func TestACopyDownloadsNoSlotOfAHostThatGivesNoFingerprint(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(200_000)
		s.Write(s.OpenName("n"), rig.Contents{"a": string(f.Data)})
		object, err := s.SnapshotOf("n").Stat(t.Context(), "a")
		s.Must(err)
		reads := new(atomic.Int32)
		for _, holder := range s.AwaitWhole(f) {
			front := s.PutFrontOn(holder)
			front.OnRead(func(_ context.Context, from rpc.Caller) error {
				if from.Role == identity.Operator {
					reads.Add(1)
				}
				return nil
			})
			api.Verify.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				return api.Prove.Do(ctx, front.Client, front.Real, c)
			})
		}
		var beforeTheWrite int32
		_, err = s.Apply(s.OpenName("other"), client.Change{Object: object, If: func(*client.Object) error { beforeTheWrite = reads.Load(); return io.EOF }})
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
			s := rig.StartSwarmOf(t, 4, 5, settings.DefaultDeadline, false)
			f := s.Put(rig.OwnGroup)
			s.AwaitIndexed(f)
			holders, turn := s.AwaitWhole(f), audit.NextComparison(s.Deadline, s.ShelfOf(f, 0).Group, time.Now())
			if time.Until(turn) > s.Deadline.Scrub() {
				t.Fatalf("the group's turn is in %v", time.Until(turn))
			}
			everyone := append(s.Hosts, s.Keeper)
			rig.Stop(everyone...) // A week of pings would take minutes.
			time.Sleep(time.Until(turn) - 2*s.Deadline.Grace())
			for _, n := range everyone {
				s.Start(n)
			}
			time.Sleep(s.Deadline.Grace() * 3 / 2)

			hider := holders[s.Code.N-1]
			front := s.PutFrontOn(hider)
			api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				a, err := api.Prove.Do(ctx, front.Client, front.Real, c)
				if err == nil && c.Fingerprint != (slot.Seed{}) {
					err = answer(&a, damageBehind(s, front, hider, f)(c.Fingerprint)) // Not sooner, or a routine probe might draw that stripe.
				}
				return a, err
			})
			s.Must(s.RefilledInTime(f, turn, hider))
			if now := s.Holders(f); !slices.Equal(now[:s.Code.N-1], holders[:s.Code.N-1]) {
				t.Error("a sound shelf has moved")
			}
		})
	}
}

// damageBehind has a front serve the last slot of a file with one wrong byte. It returns what makes that slot's fingerprint.
func damageBehind(s *rig.Swarm, front rig.Front, holder *rig.Node, f rig.File) func(slot.Seed) []byte {
	entry, uploads := s.Encode(f.Data)
	upload, kept := bytes.NewReader(uploads[s.Code.N-1]), make(rig.Scratch, entry.Layout().Span())
	head, err := slot.ReadHead(upload, entry)
	s.Must(err)
	s.Must(slot.Write(kept, 0, head, s.Code.N-1, upload))
	open := func(int64) (*slot.Stored, error) { return slot.Open(bytes.NewReader(kept), 0) }
	damaged, err := open(0)
	s.Must(err)
	kept[damaged.BodyAt()+entry.Layout().Body()*3/4]++
	api.ReadShelf.Handle(front.Server, func(_ context.Context, _ rpc.Caller, req api.ReadRequest, w io.Writer) error {
		reply := gather.Reply{Self: holder.Self, Slot: open, Failed: func(int64, error) {}}
		return reply.Send(w, req)
	})
	return func(seed slot.Seed) []byte {
		sum := slot.NewFingerprinter(s.Code, seed)
		for stripe := int64(0); stripe < entry.Layout().Stripes(); {
			next, err := sum.AddRun(damaged, stripe, false)
			s.Must(err)
			stripe = next
		}
		return sum.Sum()
	}
}
