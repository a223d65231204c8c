package host

import (
	"context"
	"io"

	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/shelf"
	"github.com/ferrowood/holdfast/internal/wire"
)

// readShelf serves a reader or a rebuilder. Whatever it finds amiss on the way
// is checked properly, and so reaches the keepers before any challenge would.
func (h *Host) readShelf(_ context.Context, _ wire.Caller, req wire.ReadRequest, w io.Writer) error {
	sh, err := h.store.Get(req.Shelf)
	if err != nil {
		return refusal(err)
	}
	defer sh.Close()
	load := h.load()
	h.reads.Add(1)
	defer h.reads.Add(-1)

	reply := gather.Reply{Self: h.cfg.Self, Slot: sh.Slot, Load: load, Failed: func(offset int64, err error) {
		if shelf.IsLoss(err) {
			h.suspect(req.Shelf, offset)
		}
	}}
	return reply.Send(w, req)
}

func (h *Host) askLoad(context.Context, wire.Caller, wire.None) (wire.Load, error) {
	return h.load(), nil
}

func (h *Host) load() wire.Load {
	up, _ := h.link.Rates()
	return wire.NewLoad(int(h.reads.Load()), up)
}
