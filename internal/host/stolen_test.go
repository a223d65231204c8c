package host

import (
	"bytes"
	"context"
	"io"
	"math"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/disk/disktest"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/shelf"
	"github.com/ferrowood/holdfast/internal/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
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
	r.want("", must(sh.Slot(inner.Offset)).Verify())

	r.want(wire.NotFound, errOf(r.confirm(wire.Confirmation{Shelf: s.ID, Places: group.List{inner.Place}})))
}

// A thief can keep drops waiting for as long as it likes, by stalling the successors of
// those ahead. They would send shelves back to the trash after `untrash`.
func TestADropThatIsUnderWayEndsWithItsSignersRemoval(t *testing.T) {
	r := newRig(t, time.Hour)
	s, thief := r.stock(5000), r.network.Keeper()
	r.wantProofs(s, "++")
	accomplice := r.successorOf(s, 0)
	successor := r.impostor(func(_ context.Context, req wire.SuccessorRequest) (wire.Answer, error) {
		must(order(r, wire.AdoptSet, r.setWithout(thief)))
		return accomplice.relay(req)
	})
	drop := identity.Sign(thief, wire.Drop{Label: s.Label(1), Successor: &successor})
	r.want(wire.Denied, errOf(wire.DropShelf.Do(t.Context(), wiretest.Client(t, thief), r.peer, drop)))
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
	must(order(r, wire.OpenShelf, identity.Sign(thief, label)))
	must(order(r, wire.SealShelf, wire.SealOrder{Index: s.ID.Index, Seal: seal, List: short.Encode()}))
	r.want(wire.Conflict, r.seal(s, 3, 0, 1))

	must(order(r, wire.AdoptSet, r.setWithout(thief)))
	r.want("", errOf(order(r, wire.OpenShelf, s.SignedLabel(3))))
	r.want("", r.seal(s, 3, 0, 1))
	r.wantProofs(s, "+++")
	if held := must(order(r, wire.Inventory, wire.None{})); held[0].Void {
		t.Error("the shelf still bears the removed key's signature")
	}
	r.want(wire.Conflict, errOf(order(r, wire.OpenShelf, s.SignedLabel(2))))
}

// A thief can delete a host from the catalog, so that no other keeper calls it, and
// ping it, so that it never joins again. It would then never get the order to untrash.
func TestAHostThatOnlyARemovedKeyPingsHearsOfTheRemoval(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3*time.Second)
	thief := r.network.Keeper()
	asThief, news := wiretest.Client(t, thief), wire.News{Keepers: []wire.Peer{{ID: thief.ID(), Addr: "127.0.0.1:1"}}}
	set := r.setWithout(thief)
	wire.Hello.Handle(r.keeperNode.Server, func(context.Context, wire.Caller, wire.None) (wire.Welcome, error) {
		return wire.Welcome{Set: set}, nil
	})
	r.await("the thief to be refused", func() bool {
		return wire.CodeOf(errOf(wire.Ping.Do(t.Context(), asThief, r.peer, wire.PingRequest{News: &news}))) == wire.Denied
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
	if r.host.emptyTrash(); r.vitals().Trashed != 1 {
		t.Error("a restart emptied the trash")
	}
	r.cfg.Space--
	r.restartOn(fsys)
	if r.host.emptyTrash(); r.vitals().Trashed != 0 {
		t.Error("a lower limit did not empty the trash")
	}
}
