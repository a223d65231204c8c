package host

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func (r *rig) confirm(c api.Confirmation) (api.Answer, error) {
	return api.Confirm.Do(r.t.Context(), r.asOperator, r.peer, c)
}

func TestAConfirmationNeedsEverySlotAndProvesTheOneThatTheSeedPicks(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(5000, 6000, 7000)
	r.want("", r.put(s, s.Slots[0]))
	r.want("", r.put(s, s.Slots[1]))
	c := api.Confirmation{Shelf: s.ID, Places: s.List(0, 1, 2), Sample: true}
	r.want(rpc.NotFound, errOf(r.confirm(c)))
	r.want("", r.put(s, s.Slots[2]))

	for i, p := range c.Places {
		c.Seed = slot.Seed{byte(i)}
		answer := must(r.confirm(c))
		if len(answer.Proofs) != 1 || slot.Check(p.Entry, s.ID.Index, c.Seed, p.Offset, answer.Proofs[0]) != nil {
			t.Errorf("seed %d did not prove slot %[1]d alone", i)
		}
	}
	if c.Sample = false; len(must(r.confirm(c)).Proofs) != 3 {
		t.Error("not every duplicate was proved")
	}
	c.Sample, c.Seed, c.Places[2].Entry = true, slot.Seed{}, c.Places[1].Entry
	r.want(rpc.NotFound, errOf(r.confirm(c)))
}

func TestAConfirmedSlotIsKeptThoughAnotherWasSampled(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(5000, 6000, 7000)
	for _, sl := range s.Slots {
		r.want("", r.put(s, sl))
	}
	must(r.confirm(api.Confirmation{Shelf: s.ID, Places: s.List(0, 1), Sample: true}))
	r.want("", r.seal(s, 2, 0))
	if got := r.challenge(s)[:3]; got != "++-" {
		t.Errorf("after a seal that lists only the first, the slots are %q", got)
	}
}

// A keeper can say "already stored" of the first file of an upload that has stalled,
// which the host has written and not yet synced.
func TestADuplicateIsNotConfirmedUntilItOutlastsAPowerCut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r, fsys := newRig(t, time.Hour), disktest.New()
		r.restartOn(fsys)
		s := r.open(5000, 6000)
		upload, sender := io.Pipe()
		defer sender.Close()
		go r.host.receive(s.ID, s.List(0, 1), upload)
		must(io.Copy(sender, s.Slots[0].Upload(s.Slots[0].Reader())))
		must(sender.Write([]byte{0})) // Once this is read, the first slot is finished.

		c := api.Confirmation{Shelf: s.ID, Places: s.List(0)}
		r.want(rpc.NotFound, errOf(r.confirm(c)))
		r.want("", r.put(s, s.Slots[0])) // The client sends it after all.
		must(r.confirm(c))
		r.restartOn(fsys.Crash(nil))
		r.wantProofs(s, "+--")
	})
}

// Between a client's upload and its challenge, a keeper removes the shelf and begins it
// again, and an operator in league with it sends the same slot in an upload that stalls.
func TestASampledSlotThatWasSentAgainOutlastsAPowerCut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r, fsys := newRig(t, time.Hour), disktest.New()
		r.restartOn(fsys)
		s := r.open(5000, 6000)
		r.want("", r.put(s, s.Slots[0]))
		r.want("", r.seal(s, 2))
		r.want("", r.host.store.Create(s.SignedLabel(3)))
		upload, sender := io.Pipe()
		defer sender.Close()
		go r.host.receive(s.ID, s.List(0, 1), upload)
		must(io.Copy(sender, s.Slots[0].Upload(s.Slots[0].Reader())))
		must(sender.Write([]byte{0}))

		c := api.Confirmation{Shelf: s.ID, Places: s.List(0), Sample: true}
		r.want(rpc.NotFound, errOf(r.confirm(c)))
		r.kill()
		r.restartOn(fsys) // The slot is now kept, and still in the page cache alone.
		must(r.confirm(c))
		r.restartOn(fsys.Crash(nil))
		r.wantProofs(s, "+--")
	})
}

func TestOneOperatorCannotFillTheQueueOfConfirmations(t *testing.T) {
	q := newConfirmQueue()
	for operator := range maxConfirms / maxConfirmsEach {
		id := identity.ID{byte(operator)}
		for range maxConfirmsEach {
			if !q.join(id) {
				t.Fatalf("operator %d was refused within its share", operator)
			}
		}
		if q.join(id) {
			t.Fatalf("operator %d got more than its share", operator)
		}
	}
	late := func() error { return q.do(context.Background(), identity.ID{99}, func() error { return nil }) }
	if err := late(); rpc.CodeOf(err) != rpc.Busy {
		t.Errorf("a full queue gave %v", err)
	}
	if q.leave(identity.ID{}); late() != nil {
		t.Error("a place that was left stays taken")
	}
}
