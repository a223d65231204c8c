package host

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A host reports its link as full once fullShare of the upload is in use. That is an average and lags, so
// serving busyRebuilders at once counts as full too.
const (
	fullShare      = 0.8
	busyRebuilders = 4
)

// readShelf serves a reader or a rebuilder. Damage that it meets is queued for a full check, and so reaches
// the keepers before any challenge would find it.
func (h *Host) readShelf(_ context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
	reply := gather.Reply{Self: h.cfg.Self, Permitted: h.isPermitted(from, req)}
	serving, meter, turns := &h.reads, &h.readers, h.disk.reads
	if isRepair(from.Class) {
		serving, meter, turns = &h.helps, &h.rebuilders, h.disk.repairs
	} else if from.Class == rpc.Background { // It yields to every other read, so none need be steered away.
		serving, turns = new(atomic.Int32), h.disk.background
	}
	if isForTags(req) {
		return h.readTags(reply, req, w)
	}
	open := h.store.Get
	if req.Data { // If such a read fails, its reader blames nobody, and asks for whole blocks.
		open = h.store.GetLingering
	}
	if sh, err := open(req.Shelf); err == nil {
		defer sh.Close()
		sh.CountReads(&meter.read)
		if sh.Schedule(turns); isRepair(from.Class) {
			sh.AllowSweeps(h.disk.sweeps)
		}
		h.planFronts(sh, req)
		reply.Plan = sh.Plan
		reply.Slot, reply.Failed = sh.Slot, func(offset int64, err error) {
			if shelf.IsLoss(err) {
				h.suspect(req.Shelf, offset)
			}
		}
		if req.Form == api.Shares {
			reply.Slot = sh.SlotForShares
		}
	} else if !errors.Is(err, shelf.ErrMissing) {
		return refusal(err)
	} else if trashed, err := h.store.GetTrashed(req.Shelf); err == nil {
		defer trashed.Close()
		reply.Slot, reply.Failed = trashed.Slot, func(int64, error) {}
	} else {
		return refusal(err)
	}
	reply.Load = h.load(from.Class)
	serving.Add(1)
	defer serving.Add(-1)
	return reply.Send(countingWriter{w, &meter.sent}, req)
}

// planFronts has a request's slots opened with reads that reach what it wants, where that is near. The
// shelf's code would take a seek to learn, so it goes by the network's. A wrong guess only wastes bytes.
func (h *Host) planFronts(sh *shelf.Shelf, req api.ReadRequest) {
	code, offsets := h.cfg.Self.Trust().Set().Code, make([]int64, len(req.Spans))
	for i, span := range req.Spans {
		offsets[i] = span.Offset
	}
	sh.PlanSlots(offsets, func(i int) []merkle.Range {
		if span := req.Spans[i]; req.Form == api.Shares && code.SharesAreSymbols() {
			return []merkle.Range{slot.FrontForShares(code, req.Shelf.Index, req.Target, span.From, span.To)}
		}
		return nil
	})
}

// isHelping reports whether the host is serving a rebuilder, who needs every seek that other work can spare.
func (h *Host) isHelping() bool { return h.helps.Load() > 0 }

func isRepair(class rpc.Class) bool { return class == rpc.Repair || class == rpc.ExtraRepair }

func (h *Host) askLoad(context.Context, rpc.Caller, rpc.None) (api.Load, error) {
	return h.load(rpc.Repair), nil
}

// load returns how many reads a new one of some class would share the link with. Rebuilders do not count
// against a reader, who goes ahead of them: otherwise readers would be steered to slow hosts, which look
// idle. A rebuilder is also told of those that wait for a turn, or all full helpers would look alike.
func (h *Host) load(class rpc.Class) api.Load {
	up, _ := h.link.Rates()
	others := h.reads.Load()
	if isRepair(class) {
		others += h.helps.Load() + int32(h.server.Waiting(rpc.Queue{Class: class}))
	}
	load := api.NewLoad(int(others), up)
	if busy, _ := h.link.Busy(); busy > fullShare || h.helps.Load() >= busyRebuilders {
		return load.Filled()
	}
	return load
}
