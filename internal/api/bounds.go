package api

import (
	"cmp"
	"errors"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// These messages have indexes, or counts of stripes, outside a [group.ShelfID]. Each is an
// [rpc.Bounded], so it is refused as it is decoded if one of them fits no group at all.

// CheckBounds implements [rpc.Bounded].
func (u SlotUpload) CheckBounds() error { return group.CheckIndexes(u.Index) }

// CheckBounds implements [rpc.Bounded].
func (o SealOrder) CheckBounds() error { return group.CheckIndexes(o.Index) }

// CheckBounds implements [rpc.Bounded].
func (r ReplaceRequest) CheckBounds() error { return group.CheckIndexes(r.Index) }

// CheckBounds implements [rpc.Bounded].
func (r AbandonRequest) CheckBounds() error { return group.CheckIndexes(r.Failed...) }

// CheckBounds implements [rpc.Bounded]. It counts the spans too, which a host holds while the read waits for its turn.
func (r ReadRequest) CheckBounds() error {
	if len(r.Spans) > MaxSpans {
		return errors.New("a read has too many spans")
	}
	return group.CheckIndexes(r.Target)
}

// CheckBounds implements [rpc.Bounded].
func (o RebuildOrder) CheckBounds() (err error) {
	for _, source := range o.Sources {
		err = cmp.Or(err, group.CheckIndexes(source.Index))
	}
	return err
}

// CheckBounds implements [rpc.Bounded].
func (r ReadProbeRequest) CheckBounds() error {
	return cmp.Or(group.CheckIndexes(r.Source.Index), checkStripe(r.Stripe), r.Evidence.checkBounds())
}

// CheckBounds implements [rpc.Bounded].
func (c Complaint) CheckBounds() error {
	return cmp.Or(checkStripe(c.Stripe), c.Evidence.checkBounds())
}

func (e *Evidence) checkBounds() error {
	if e == nil {
		return nil
	}
	return group.CheckIndexes(e.Receipt.Index, e.Receipt.Target)
}

func checkStripe(stripe int64) error {
	if stripe < 0 {
		return errors.New("no stripe has a negative number")
	}
	return nil
}
