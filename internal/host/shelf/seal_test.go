package shelf

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func TestSealingFreesUnprovedUploadsThatTheListOmits(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 40_000, 50_000, 60_000, 70_000, 80_000).putAll()
	r.want(nil, r.shelf.Seal(r.Seal(2, 1, 3)))
	r.wantSlots(1, 3)
	r.wantPlaces(r.List(1, 3))
	want := headSize + logCopies*page + spanOf(r.Slots[1].Place) + spanOf(r.Slots[3].Place) + page
	if fsys.Used() != want || r.store.Used() != want {
		t.Errorf("%d bytes are used and %d booked, want %d", fsys.Used(), r.store.Used(), want)
	}
	r.want(ErrStale, r.put(r.Slots[0]))
}

func TestSealingStopsAnUploadThatTheListOmits(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000, 1<<20)
	r.want(nil, r.put(r.Slots[0]))
	finish := r.startPut(r.Slots[1])
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	r.want(ErrStale, finish())
	r.wantSlots(0)
	r.wantPlaces(r.List(0))
}

func TestOnlyALaterSealChangesTheList(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000, 6000, 7000).putAll()
	r.want(nil, r.shelf.Seal(r.Seal(5, 0, 1, 2)))
	r.want(ErrStale, r.shelf.Seal(r.Seal(4, 0)))
	r.want(ErrStale, r.shelf.Seal(r.Seal(5)))
	r.wantSlots(0, 1, 2)

	r.rot(r.listAt())
	r.want(nil, r.shelf.Seal(r.Seal(4, 0, 1, 2)))
	r.wantPlaces(r.List(0, 1, 2))
	if got := must(r.shelf.Head()).Seal.Mark.Revision; got != 5 {
		t.Errorf("the seal went back to revision %d", got)
	}

	r.want(nil, r.shelf.Seal(r.Seal(6, 0, 2)))
	r.wantSlots(0, 1, 2)
	r.wantPlaces(r.List(0, 2))
}

func TestASealMustGoWithItsListAndShelf(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000, 6000).putAll()
	seal, _ := r.Seal(2, 0, 1)
	r.want(ErrInvalid, r.shelf.Seal(seal, r.List(0).Encode()))
	r.want(ErrInvalid, r.shelf.Seal(seal, nil))
	r.want(ErrInvalid, r.shelf.Seal(r.another().Seal(2)))
	r.wantSlots(0, 1)
}

func TestAnEmptyListRemovesAShelfThatKeepsNothing(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000).putAll()
	r.want(nil, r.shelf.Seal(r.Seal(2)))
	if left := must(fsys.Crash(nil).List()); len(left) > 0 || r.store.Used() != 0 {
		t.Errorf("left behind: %v, and %d bytes booked", left, r.store.Used())
	}
}

func TestRelabellingKeepsAllAndOnlyGoesForward(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000).putAll()
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	r.want(nil, r.store.Create(r.SignedLabel(7)))
	r.want(nil, r.store.Create(r.SignedLabel(7)))
	r.want(ErrStale, r.store.Create(r.SignedLabel(6)))

	reborn := r.Label(2) // The catalog went back in time.
	reborn.Mark.Generation++
	r.want(nil, r.store.Create(identity.Sign(keeper, reborn)))
	if head := must(r.shelf.Head()); head.Label != reborn || !head.Sealed() {
		t.Errorf("order %d, sealed %v", head.Label.Order, head.Sealed())
	}
	r.wantSlots(0)
	r.wantPlaces(r.List(0))
}

// The order for a rebuild may come again, late, once the shelf has its seat.
func TestAnAssignmentOutlastsTheOrderThatCameBeforeIt(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000).putAll()
	assignment := r.Label(2)
	assignment.Assigned = true
	r.want(nil, r.store.Create(identity.Sign(keeper, assignment)))
	r.want(ErrStale, r.store.Create(r.SignedLabel(1)))
	if head := must(r.shelf.Head()); head.Label != assignment {
		t.Errorf("its label is %+v", head.Label)
	}
	r.wantSlots(0)
}

func TestADropNamesTheVeryShelf(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 1<<20)
	r.want(nil, r.store.Create(r.SignedLabel(2)))
	if must(r.store.Drop(r.Label(1), succeeded)) {
		t.Fatal("an old drop hit a shelf that was ordered since")
	}
	finish := r.startPut(r.Slots[0])
	if !must(r.store.Drop(r.Label(2), succeeded)) || must(r.store.Drop(r.Label(2), succeeded)) {
		t.Fatal("the shelf was not dropped exactly once")
	}
	r.want(ErrStale, finish())
	if ids := must(r.store.Shelves()); len(ids) > 0 {
		t.Errorf("still listed: %v", ids)
	}
}
