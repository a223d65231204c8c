package rebuild

import (
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// order is a [api.RebuildOrder] whose parts have been found to go together.
type order struct {
	api.RebuildOrder
	shelf    group.ShelfID
	code     erasure.Code
	contents group.Contents
	places   group.List
}

func openOrder(signed api.RebuildOrder) (*order, error) {
	label, labelErr := signed.Label.Peek()
	seal, sealErr := signed.Seal.Peek()
	places, unknown, listErr := seal.Contents.ReadList(signed.List)
	if err := errors.Join(labelErr, sealErr, listErr, label.Code.Validate()); err != nil {
		return nil, rpc.Errorf(rpc.Usage, "rebuild order: %v", err)
	} else if unknown > 0 {
		return nil, rpc.Errorf(rpc.Usage, "rebuild order: %d of its files need a later version of holdfast", unknown)
	}
	otherCode := func(p group.Place) bool { return p.Entry.Code != label.Code }
	if seal.Group != label.Shelf.Group || slices.ContainsFunc(places, otherCode) {
		return nil, rpc.Errorf(rpc.Usage, "rebuild order: its label, seal and packing list are not of one group")
	}
	// What the host itself has left of the shelf is read from its disk.
	signed.Sources = slices.DeleteFunc(slices.Clone(signed.Sources), func(s api.Source) bool {
		return s.Peer.ID == label.Host && s.Index == label.Shelf.Index
	})
	signed.Sources = api.Pool(signed.Sources, signed.Copies)
	return &order{RebuildOrder: signed, shelf: label.Shelf, code: label.Code, contents: seal.Contents, places: places}, nil
}

// roomNeeded returns the bytes that the rebuild will add to the disk. An unfinished slot has taken some of
// its room already, and so has a shelf in the trash, which the order brings back.
func (o *order) roomNeeded(store *shelf.Store) int64 {
	return min(o.lacking(store), spanOf(o.places)-store.SizeOf(o.shelf))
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
