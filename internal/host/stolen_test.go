package host

import (
	"bytes"
	"context"
	"io"
	"math"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// setWithout returns the network's second set, which omits a keeper.
func (r *rig) setWithout(keeper *identity.Self) identity.SignedSet {
	first := r.host.cfg.Self.Trust().Set()
	return r.network.Set(2, first.Code, first.Deadline, keeper.ID())
}

// A keeper hides a copy of a file's slot inside an upload of its own, and tells the
// file's owner that it is already stored there. The next seal would free it.
func TestASlotInsideAnUploadIsNotConfirmed(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(2<<20, 5000)
	outer, inner := s.Slots[0], s.Slots[1]
	inner.Offset = 32 * slot.Align
	image := &buffer{at: shelf.SlotsAt + outer.Entry.Layout().BodyAt(), bytes: make([]byte, 512<<10)}
	r.want("", slot.Write(image, shelf.SlotsAt+inner.Offset, inner.Head, shelftest.Index, inner.Reader()))
	sh := must(r.host.store.Get(s.ID))
	defer sh.Close()
	upload, w := io.Pipe()
	defer w.Close()
	go func() { _ = sh.Put(group.List{outer.Place}, outer.Upload(upload)) }()
	must(io.Copy(w, bytes.NewReader(image.bytes)))
	r.want("", r.forged(s, inner.Offset).Verify())

	r.want(rpc.NotFound, errOf(r.confirm(api.Confirmation{Shelf: s.ID, Places: group.List{inner.Place}})))
}

// forged opens what passes for a slot with a reader who lacks the host's key.
func (r *rig) forged(s *shelftest.Shelf, offset int64) *slot.Stored {
	f := must(disk.ReadOnly(r.cfg.DataDir).Open(shelf.Name(s.ID) + ".shelf"))
	r.t.Cleanup(func() { f.Close() })
	return must(slot.Open(f, shelf.SlotsAt+offset))
}

// A thief can keep drops waiting for as long as it likes, by stalling the successors of
// those ahead. They would send shelves back to the trash after `untrash`.
func TestADropThatIsUnderWayEndsWithItsSignersRemoval(t *testing.T) {
	r := newRig(t, time.Hour)
	s, thief := r.stock(5000), r.network.Keeper()
	r.wantProofs(s, "++")
	accomplice := r.successorOf(s, 0)
	successor := r.impostor(func(_ context.Context, req api.SuccessorRequest) (api.Answer, error) {
		must(order(r, api.AdoptSet, r.setWithout(thief)))
		return accomplice.relay(req)
	})
	drop := identity.Sign(thief, api.Drop{Label: s.Label(1), Successor: &successor})
	r.want(rpc.Denied, errOf(api.DropShelf.Do(t.Context(), rpctest.Client(t, thief), r.peer, drop)))
	r.wantProofs(s, "++")
}

// No label or seal can be later than the thief's, so they must give way for another reason.
func TestARemovedKeysLabelAndSealGiveWayToAnyCurrentKeepers(t *testing.T) {
	r := newRig(t, time.Hour)
	s, thief := r.stock(5000, 6000), r.network.Keeper()
	r.wantProofs(s, "+++")
	last := group.Mark{Generation: math.MaxUint64, Revision: math.MaxInt64}
	label, short := s.Label(math.MaxUint32), s.List(0)
	label.Mark = last
	seal := identity.Sign(thief, group.Seal{Mark: last, Group: s.ID.Group, Contents: short.Contents()})
	must(order(r, api.OpenShelf, identity.Sign(thief, label)))
	must(order(r, api.SealShelf, api.SealOrder{Index: s.ID.Index, Seal: seal, List: short.Encode()}))
	r.want(rpc.Conflict, r.seal(s, 3, 0, 1))

	must(order(r, api.AdoptSet, r.setWithout(thief)))
	r.want("", errOf(order(r, api.OpenShelf, s.SignedLabel(3))))
	r.want("", r.seal(s, 3, 0, 1))
	r.wantProofs(s, "+++")
	if held := must(order(r, api.Inventory, api.InventoryRequest{})); held[0].Void {
		t.Error("the shelf still bears the removed key's signature")
	}
	r.want(rpc.Conflict, errOf(order(r, api.OpenShelf, s.SignedLabel(2))))
}

// A thief can delete a host from the catalog, so that no other keeper calls it, and
// ping it, so that it never joins again. It would then never get the order to untrash.
func TestAHostThatOnlyARemovedKeyPingsHearsOfTheRemoval(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3*time.Second)
	thief := r.network.Keeper()
	asThief, news := rpctest.Client(t, thief), api.News{Keepers: []rpc.Peer{{ID: thief.ID(), Addr: "127.0.0.1:1"}}}
	set := r.setWithout(thief)
	api.Hello.Handle(r.keeperNode.Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		return api.Welcome{Set: set}, nil
	})
	r.await("the thief to be refused", func() bool {
		return rpc.CodeOf(errOf(api.Ping.Do(t.Context(), asThief, r.peer, api.PingRequest{News: &news}))) == rpc.Denied
	})
}

// overfill takes a host past its limit with orders alone. Room for a page of a shelf's
// log is reserved only while its first copy is written.
func (r *rig) overfill() {
	var shelves []*shelftest.Shelf
	for range 8 {
		s := r.open(0, 0, 0)
		shelves = append(shelves, s)
		r.want("", r.put(s, s.Slots[0]))
	}
	expect := func(s *shelftest.Shelf, places group.List) error {
		sh := must(r.host.store.Get(s.ID))
		defer sh.Close()
		return errOf(sh.Expect(places)) // as a rebuild with no source does
	}
	for next := shelves[0].Slots[2].Place; ; {
		next.Offset = next.End()
		if expect(shelves[0], group.List{next}) != nil {
			break
		}
	}
	for _, s := range shelves[1:] {
		r.want("", expect(s, s.List(1)))
		r.want("", expect(s, s.List(2)))
	}
}

func TestOnlyALowerLimitThanBeforeEmptiesTheTrashEarly(t *testing.T) {
	r, fsys := newRig(t, time.Hour), disktest.New()
	r.cfg.Space = 1 << 20
	r.restartOn(fsys)
	s := r.stock(5000)
	r.wantDropped(s, r.successorOf(s, 0).peer)
	r.overfill()
	if r.restartOn(fsys); fsys.Used() <= r.cfg.Space {
		t.Fatalf("the host uses only %d bytes", fsys.Used())
	}
	if r.host.emptyTrash(t.Context()); r.reply().Trashed != 1 {
		t.Error("a restart emptied the trash")
	}
	r.cfg.Space--
	r.restartOn(fsys)
	if r.host.emptyTrash(t.Context()); r.reply().Trashed != 0 {
		t.Error("a lower limit did not empty the trash")
	}
}
