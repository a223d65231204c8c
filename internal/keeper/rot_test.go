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

			_, uploads := s.encode(f.data)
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
			api.Verify.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				answer, err := api.Prove.Do(ctx, front.client, front.real, c) // The challenge misses that byte.
				sum := slot.NewFingerprinter(s.code, c.Fingerprint)
				for stripe := int64(0); err == nil && stripe < entry.Layout().Stripes(); {
					stripe, err = sum.AddRun(damaged, stripe, false)
				}
				if sums {
					answer.Fingerprints = [][]byte{sum.Sum()}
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
