package shelf

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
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

// Release 0f04413 leaves a shelf alone if it cannot decode the head. It knew no negative key.
func TestAShelfIsClosedToTheFirstReleaseBeforeItTakesAPart(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000).putAll()
	wantHead := func(want error) {
		t.Helper()
		for at := range int64(headCopies) {
			p := make([]byte, page)
			must(r.shelf.file.ReadAt(p, at*page))
			r.want(want, codec.Unmarshal(p[bodyAt:][:binary.LittleEndian.Uint16(p[len(magic):])], new(struct{})))
		}
	}
	wantHead(nil)

	r.Add(slot.PartAt(slot.DefaultPartSize), 600_000)
	r.Add(slot.ListOfParts(slot.DefaultPartSize), 64)
	finish := r.startPut(r.Slots[1])
	wantHead(codec.ErrRequiredField)
	r.want(nil, finish())
	r.want(nil, r.put(r.Slots[2]))
	r.want(nil, r.shelf.Seal(r.Seal(2, 0, 1, 2)))
	r = r.restart(r.fs, Options{})
	r.scrub()
	r.wantPlaces(r.List(0, 1, 2))
	r.wantSlots(0, 1, 2)
	wantHead(codec.ErrRequiredField)

	r.rot(100)
	r.rot(page + 100)
	r.want(nil, r.store.Create(r.SignedLabel(3)))
	wantHead(codec.ErrRequiredField)
}
