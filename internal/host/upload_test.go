package host

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func TestTicketsAreChecked(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(300_000)
	sl := s.Slots[0]
	try := func(signer *identity.Self, change func(*api.Ticket)) error {
		ticket := r.ticket(s, sl)
		change(&ticket)
		return r.upload(t.Context(), identity.Sign(signer, ticket), sl, sl.Reader())
	}
	r.want(rpc.Denied, try(r.operator, func(*api.Ticket) {}))
	r.want(rpc.Denied, try(r.keeper, func(t *api.Ticket) { t.Operator = r.keeper.ID() }))
	r.want(rpc.Conflict, try(r.keeper, func(t *api.Ticket) { t.Group[0]++ }))
	r.want(rpc.Usage, try(r.keeper, func(t *api.Ticket) { t.Places[0].Offset = 1 }))
	r.want(rpc.Usage, try(r.keeper, func(t *api.Ticket) { t.Places[0].Offset = 1 << 44 }))
	r.want(rpc.Usage, try(r.keeper, func(t *api.Ticket) { t.Places[0].Entry.Root[0]++ }))
	r.want(rpc.Usage, r.put(s, sl.Spoiled()))
	r.wantProofs(s, "--")
}

func TestAReplayedTicketHarmsNothing(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(900_000)
	r.want("", r.put(s, s.Slots[0]))
	r.want("", r.put(s, s.Slots[0].Spoiled()))
	if !r.locate(s, 0).OK {
		t.Error("the slot was overwritten")
	}
}

// B410
func TestUploadsLeaveTheRoomThatIsKeptForRepairs(t *testing.T) {
	r, fsys := newRig(t, time.Hour), disktest.New()
	r.restartOn(fsys)
	s := r.open(300_000)
	fsys.SetCapacity(fsys.Used() + 64<<20)
	ping := func(keep *int64) {
		_, err := r.host.ping(t.Context(), rpc.Caller{}, api.PingRequest{Keep: keep})
		r.want("", err)
	}
	free := r.reply().Free
	ping(&free)
	ping(nil) // as from a prober
	r.want(rpc.Busy, r.put(s, s.Slots[0]))
	if left := r.reply().Free; left < free-1<<20 {
		t.Errorf("repairs are offered %d of %d bytes", left, free)
	}
	ping(new(free - 1<<20))
	r.want("", r.put(s, s.Slots[0]))
}

func TestAFullDiskIsBusy(t *testing.T) {
	r, fsys := newRig(t, time.Hour), disktest.New()
	r.restartOn(fsys)
	s := r.open(5000, 6000)
	r.want("", r.put(s, s.Slots[0]))
	fsys.SetCapacity(fsys.Used())
	r.want(rpc.Busy, r.put(s, s.Slots[1]))
	r.want(rpc.Busy, errOf(order(r, api.OpenShelf, shelftest.New(r.keeper, r.peer.ID).SignedLabel(1))))
	if free := r.reply().Free; free != 0 {
		t.Errorf("%d bytes are said to be free", free)
	}
	r.wantProofs(s, "+--")
}

// stall blocks until its context ends.
type stall struct{ context.Context }

func (s stall) Read([]byte) (int, error) {
	<-s.Done()
	return 0, s.Err()
}

func TestStalledUploadsAreBoundedAndCutOff(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 6*time.Second)
		s := r.open(slices.Repeat([]int64{400_000}, operatorUploads+2)...)
		empty := r.host.store.Used()
		ctx, hangUp := context.WithCancel(t.Context())
		var uploads sync.WaitGroup
		defer uploads.Wait()
		defer hangUp()
		for _, sl := range s.Slots[:operatorUploads] {
			body := io.MultiReader(io.LimitReader(sl.Reader(), 199_000), stall{ctx})
			uploads.Go(func() { _ = r.upload(ctx, identity.Sign(r.keeper, r.ticket(s, sl)), sl, body) })
		}
		r.await("the uploads to begin", func() bool { return r.host.uploads.count() == operatorUploads })
		r.want(rpc.Busy, r.put(s, s.Slots[operatorUploads]))
		other := &rig{t: t, peer: r.peer, keeper: r.keeper, operator: r.network.Operator()}
		other.asOperator = rpctest.Client(t, other.operator)
		r.want("", other.put(s, s.Slots[operatorUploads+1])) // One operator holds up no other.

		r.await("the uploads to be cut off", func() bool { return r.host.uploads.count() == 0 })
		// A file system may keep a block or two of its own for a file that had holes.
		// The places stay in the log: two pages of it, and two for the list.
		if used := r.host.store.Used(); used > empty+s.Slots[0].Entry.Layout().Span()+16<<10+4*slot.Align {
			t.Errorf("%d bytes are still used", used)
		}
		r.want("", r.put(s, s.Slots[0]))
	})
}

func TestProofsAndPingsDoNotWaitForAStuckSync(t *testing.T) {
	r, fsys := newRig(t, time.Hour), disktest.New()
	r.restartOn(fsys)
	s := r.open(5000, 6000)
	r.want("", r.put(s, s.Slots[0]))

	stuck, release := make(chan struct{}, 1), make(chan struct{})
	fsys.SetHook(func(op disktest.Op) error {
		if op == disktest.Sync {
			signal(stuck)
			<-release
		}
		return nil
	})
	var writes sync.WaitGroup
	defer writes.Wait()
	defer close(release)
	writes.Go(func() { _ = r.put(s, s.Slots[1]) })
	writes.Go(func() { _ = r.seal(s, 2, 0, 1) })
	<-stuck
	for range 20 {
		r.reply()
		if got := r.challenge(s); got[0] != '+' {
			t.Fatalf("challenge: %q", got)
		}
	}
}

func TestOnlyASlotThatMayHaveBeenAcknowledgedIsDescribed(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(1000, 2000)
	wantDescribed := func(slots ...int) {
		t.Helper()
		if d := must(order(r, api.Describe, s.ID)); !slices.Equal(d.Places, s.List(slots...)) {
			t.Fatalf("described %d places, want %d", len(d.Places), len(slots))
		}
	}
	r.want("", r.put(s, s.Slots[0]))
	wantDescribed()
	r.wantProofs(s, "+--")
	wantDescribed(0)

	r.want("", r.put(s, s.Slots[0])) // a replay must not hide it again
	r.want("", r.put(s, s.Slots[1]))
	wantDescribed(0)
	r.kill()
	r.restart() // now it cannot know
	wantDescribed(0, 1)
}

func TestManyOperatorsTogetherHaveOnlySoManyUploads(t *testing.T) {
	turns := newUploadLimiter()
	take := func(operator int) bool { return turns.take(t.Context(), identity.ID{byte(operator)}, 1, 0) }
	for operator := range maxUploads {
		if !take(operator) {
			t.Fatalf("upload %d was refused", operator)
		}
	}
	if take(maxUploads) {
		t.Fatal("one more upload had a turn")
	}
	if turns.end(identity.ID{}, 1); !take(maxUploads) {
		t.Error("a turn that has ended is not given again")
	}
}

func TestUploadsOfTilesStayWithinTheMemoryOfTheirTurns(t *testing.T) {
	code := must(erasure.NewCode(erasure.Lanes, 8, 24))
	small, large := group.List{{Entry: slot.Entry{Code: code, Size: 1 << 20}}}, group.List{{Entry: slot.Entry{Code: code, Size: 256 << 20}}}
	turns, admitted := newUploadLimiter(), 0
	for turns.take(t.Context(), identity.ID{byte(admitted)}, turnsFor(large), 0) {
		admitted++
	}
	if turnsFor(small) != 1 || admitted != maxUploads/3 {
		t.Errorf("a small upload takes %d turns, and %d large ones were admitted", turnsFor(small), admitted)
	}
	if turns.end(identity.ID{}, turnsFor(large)); !turns.take(t.Context(), identity.ID{}, turnsFor(large), 0) {
		t.Error("turns that have ended are not given again")
	}
}

func TestRebuildsBorrowOnlyWhatUploadsDoNotWant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newUploadLimiter()
		lent := turns.Borrow(1 << 30)
		if lent != gather.MaxBorrowed || turns.Borrow(1) != 0 {
			t.Errorf("an idle host lent %d bytes", turns.lent)
		}
		taken := 0
		for turns.take(t.Context(), identity.ID{}, 1, time.Second) {
			taken++
		}
		if taken < maxUploads/4 || int64(taken)*turnMemory+lent > maxUploads*turnMemory {
			t.Errorf("uploads got %d turns beside the loan", taken)
		}
		admitted := make(chan bool)
		go func() { admitted <- turns.take(t.Context(), identity.ID{}, 3, time.Second) }()
		synctest.Wait()
		if turns.Repay(turnMemory); turns.Borrow(1) != 0 {
			t.Error("memory was lent while an upload waited for it")
		}
		if turns.Repay(2 * turnMemory); !<-admitted {
			t.Error("what was repaid did not go to the upload")
		}
	})
}
