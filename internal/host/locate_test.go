package host

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// askFor asks the host, as a stranger would, for its slots of some slots' files.
func (r *rig) askFor(slots ...shelftest.Slot) (held []api.HeldSlot, replies int) {
	var req api.LocateRequest
	for _, sl := range slots {
		req.Files = append(req.Files, slot.PrefixOf(sl.Entry.CID))
	}
	slices.Sort(req.Files)
	stranger := rpctest.Client(r.t, r.network.Anyone())
	for {
		reply := must(api.Locate.Do(r.t.Context(), stranger, r.peer, req))
		if held, replies, req.From = append(held, reply.Slots...), replies+1, reply.Next; req.From == nil {
			return held, replies
		}
	}
}

func (r *rig) wantLocated(s *shelftest.Shelf, slots ...int) {
	r.t.Helper()
	var want []api.HeldSlot
	for _, place := range s.List(slots...) {
		want = append(want, api.HeldSlot{Shelf: s.ID, Place: place})
	}
	if got, _ := r.askFor(s.Slots...); !slices.Equal(got, want) {
		r.t.Fatalf("the host names %d slots, and has %v", len(got), slots)
	}
}

func TestAHostLocatesEverySlotThatItWouldServe(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Minute)
		s := r.open(100, 200, 300)
		r.wantLocated(s)
		r.want("", r.put(s, s.Slots[0]))
		r.wantLocated(s, 0)
		r.want("", r.put(s, s.Slots[1]))
		r.wantLocated(s, 0, 1)
		r.want("", r.seal(s, 2, 0, 1))
		r.wantLocated(s, 0, 1)
		r.wantDropped(s, r.successorOf(s, 0, 1).peer)
		r.wantLocated(s, 0, 1)
		r.restart()
		r.wantLocated(s, 0, 1)
	})
}

func TestALongAnswerComesInSeveralReplies(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Minute)
		r.restartOn(disktest.New())
		s := r.stock(slices.Repeat([]int64{100}, api.MaxLocated+1)...)
		if held, replies := r.askFor(s.Slots...); len(held) != len(s.Slots) || replies != 2 {
			t.Errorf("%d slots in %d replies", len(held), replies)
		}
	})
}

func TestQuestionsTakeABoundedShareOfTheDisk(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const seek, flood = 10 * time.Millisecond, time.Minute
		r, fsys := newRig(t, 30*time.Minute), disktest.New()
		r.restartOn(fsys)
		s := r.stock(100)
		time.Sleep(r.host.deadline().Grace() + time.Second) // for the index
		var reads atomic.Int64
		fsys.SetHook(func(op disktest.Op) error {
			if op == disktest.Read {
				reads.Add(1)
			}
			return nil
		})
		if r.askFor(shelftest.Slot{}); reads.Load() != 0 {
			t.Errorf("a question about a file that the host lacks took %d reads", reads.Load())
		}
		if r.wantLocated(s, 0); reads.Load() == 0 {
			t.Error("the answer was not read from the shelf")
		}

		ctx, cancel := context.WithTimeout(t.Context(), flood)
		defer cancel()
		var seeks atomic.Int64
		var strangers sync.WaitGroup
		for range 20 {
			strangers.Go(func() {
				for r.host.locates.step(ctx, func() { seeks.Add(1); time.Sleep(seek) }) == nil {
				}
			})
		}
		strangers.Wait()
		if used := time.Duration(seeks.Load()) * seek; used < flood/locateShare || used > flood/locateShare+locateBurst+2*seek {
			t.Errorf("the disk was in use for %v of %v", used, flood)
		}
	})
}

func TestOneAddressCannotFillTheQueueOfQuestions(t *testing.T) {
	l := newLocateLimiter()
	from := func(ip string) (func(), error) { return l.admit(rpc.Caller{IP: netip.MustParseAddr(ip)}.Origin()) }
	var leave func()
	for i := range maxLocatesPerOrigin {
		leave = must(from(fmt.Sprint("2001:db8::", i+1)))
	}
	if _, err := from("2001:db8::99"); rpc.CodeOf(err) != rpc.Busy {
		t.Errorf("one more from that subnet: %v", err)
	}
	must(from("192.0.2.1"))
	leave()
	must(from("2001:db8::99"))
}
