package shelf

import (
	"bytes"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func TestRowsOfALaterVersionAreKeptAndSkipped(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000, 6000, 7000).putAll()
	seal, list := r.LaterSeal(2, []int{0, 2}, 1)
	r.want(nil, r.shelf.Seal(seal, list))
	r = r.restart(r.fs, Options{})
	r.scrub()
	r.wantDamaged(false)
	r.wantPlaces(r.List(0, 2))
	if !bytes.Equal(must(r.shelf.List()), list) {
		t.Error("the list is not kept as it was sent")
	}

	_, err := r.store.Drop(r.Label(1), succeeded)
	r.want(ErrUnknownVersion, err)
	r.want(ErrUnknownVersion, r.shelf.Purge(r.List(1), r.shelf.PurgeNonce(r.List(1))))
	r.wantSlots(0, 1, 2)
}

func TestAListOfOnlyUnknownRowsIsNotEmpty(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000).putAll()
	r.want(nil, r.shelf.Seal(r.LaterSeal(2, nil, 0)))
	r.restart(r.fs, Options{}).wantSlots(0)
}

func TestLongerRowsThatAreAllKnownChangeNothing(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000, 6000).putAll()
	r.want(nil, r.shelf.Seal(r.LaterSeal(2, []int{0})))
	r.wantKept(0)
	r.wantSlots(0)
}

func TestALaterLayoutIsRefusedAndItsShelfKept(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000).putAll()
	label := r.Label(2)
	label.Layout++
	signed := identity.Sign(keeper, label)
	r.want(ErrInvalid, r.store.Create(signed))

	head := must(r.shelf.Head())
	later := head.next()
	later.Label = signed
	r.want(nil, r.shelf.writeHead(head, later)) // as a later version would
	r = r.restart(r.fs, Options{})
	r.want(ErrUnknownVersion, r.shelf.Seal(r.Seal(2)))
	_, err := r.store.Drop(label, succeeded)
	r.want(ErrUnknownVersion, err)
	r.wantSlots(0)
}
