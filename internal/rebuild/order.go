package rebuild

import (
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/shelf"
	"github.com/ferrowood/holdfast/internal/wire"
)

// order is a [wire.RebuildOrder] whose parts have been found to go together.
type order struct {
	wire.RebuildOrder
	shelf    group.ShelfID
	code     erasure.Code
	contents group.Contents
	places   group.List
}

func openOrder(signed wire.RebuildOrder) (*order, error) {
	label, labelErr := signed.Label.Peek()
	seal, sealErr := signed.Seal.Peek()
	places, listErr := group.DecodeList(signed.List)
	if err := errors.Join(labelErr, sealErr, listErr, label.Code.Validate()); err != nil {
		return nil, wire.Errorf(wire.Usage, "rebuild order: %v", err)
	}
	otherCode := func(p group.Place) bool { return p.Entry.Code != label.Code }
	if seal.Group != label.Shelf.Group || places.Contents() != seal.Contents || slices.ContainsFunc(places, otherCode) {
		return nil, wire.Errorf(wire.Usage, "rebuild order: its label, seal and packing list are not of one group")
	}
	// What the host itself has left of the shelf is read from its disk.
	signed.Sources = slices.DeleteFunc(slices.Clone(signed.Sources), func(s wire.Source) bool {
		return s.Peer.ID == label.Host && s.Index == label.Shelf.Index
	})
	return &order{RebuildOrder: signed, shelf: label.Shelf, code: label.Code, contents: seal.Contents, places: places}, nil
}

// prepare makes the shelf, or relabels it. The seal of one that had the seat long
// ago must not vouch for the new label.
func (o *order) prepare(store *shelf.Store) error {
	if o.Unseated {
		return store.CreateUnsealed(o.Label)
	}
	return store.Create(o.Label)
}

// finish makes the shelf durable.
func (o *order) finish(sh *shelf.Shelf) error {
	if o.Unseated {
		return sh.Sync()
	}
	return sh.Seal(o.Seal, o.List)
}

// lacking returns the bytes of the slots that the store has no trace of.
func (o *order) lacking(store *shelf.Store) int64 {
	sh, err := store.Get(o.shelf)
	if err != nil {
		return spanOf(o.places)
	}
	defer sh.Close()
	return spanOf(slices.DeleteFunc(slices.Clone(o.places), func(p group.Place) bool {
		_, err := sh.Slot(p.Offset)
		return err == nil
	}))
}

func spanOf(places group.List) (bytes int64) {
	for _, p := range places {
		bytes += p.Entry.Layout().Span()
	}
	return bytes
}
