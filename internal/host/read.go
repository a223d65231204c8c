package host

import (
	"context"
	"io"

	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/shelf"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Queues form once fullAt of the upload is in use. That is an average, so a rush of
// rebuilders tells it sooner.
const (
	fullAt = 0.8
	rush   = 4
)

// readShelf serves a reader or a rebuilder. Whatever it finds amiss on the way
// is checked properly, and so reaches the keepers before any challenge would.
func (h *Host) readShelf(_ context.Context, from wire.Caller, req wire.ReadRequest, w io.Writer) error {
	sh, err := h.store.Get(req.Shelf)
	if err != nil {
		return refusal(err)
	}
	defer sh.Close()
	load, serving := h.load(from.Class), &h.reads
	if from.Class == wire.Repair {
		serving = &h.helps
	}
	serving.Add(1)
	defer serving.Add(-1)

	reply := gather.Reply{Self: h.cfg.Self, Slot: sh.Slot, Load: load, Failed: func(offset int64, err error) {
		if shelf.IsLoss(err) {
			h.suspect(req.Shelf, offset)
		}
	}}
	return reply.Send(w, req)
}

func (h *Host) askLoad(context.Context, wire.Caller, wire.None) (wire.Load, error) {
	return h.load(wire.Repair), nil
}

// load counts the reads that one of a class would share the link with. Readers
// go ahead of rebuilders, and must not be sent to slow hosts for being idle.
func (h *Host) load(class wire.Class) wire.Load {
	up, _ := h.link.Rates()
	others := h.reads.Load()
	if class == wire.Repair {
		others += h.helps.Load()
	}
	load := wire.NewLoad(int(others), up)
	if busy, _ := h.link.Busy(); busy > fullAt || h.helps.Load() >= rush {
		return load.Filled()
	}
	return load
}
