package host

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// asSuccessor runs answer on our own shelf, if a keeper has named this host as the
// successor to another's, or as the holder of the other seat that the request is about.
func (h *Host) asSuccessor(ctx context.Context, req api.SuccessorRequest, answer func(*shelf.Shelf) error) error {
	drop, err := req.Drop.Open(h.cfg.Self.Trust())
	id := drop.Label.Shelf
	if req.OtherSeat != nil {
		id.Index = *req.OtherSeat
	}
	switch named := drop.HolderOf(id.Index); {
	case err != nil:
		return rpc.Errorf(rpc.Denied, "drop: %v", err)
	case named == nil || named.ID != h.cfg.Self.ID():
		return rpc.Errorf(rpc.Denied, "this host is not the drop's successor")
	case len(req.Places) > api.MaxChallenge:
		return rpc.Errorf(rpc.Usage, "%d places: the most is %d", len(req.Places), api.MaxChallenge)
	}
	if err := h.handovers.answering.enter(ctx); err != nil {
		return err
	}
	defer h.handovers.answering.leave()
	sh, err := h.store.Get(id)
	if err != nil {
		return refusal(err)
	}
	defer sh.Close()
	if id == drop.Label.Shelf && h.hasOlder(id) {
		return rpc.Errorf(rpc.Conflict, "this host has yet to hand over another shelf of that group")
	}
	return refusal(answer(sh))
}

func (h *Host) askSuccessor(ctx context.Context, _ rpc.Caller, req api.SuccessorRequest) (lacking []int64, err error) {
	err = h.asSuccessor(ctx, req, func(sh *shelf.Shelf) error {
		for _, p := range req.Places {
			if absent, err := lacks(sh, p); err != nil {
				return err
			} else if absent {
				lacking = append(lacking, p.Offset)
			}
		}
		return nil
	})
	return lacking, err
}

// askOtherShelves leaves out only the slots that are known to be absent or lost.
func (h *Host) askOtherShelves(ctx context.Context, _ rpc.Caller, req api.SuccessorRequest) (others []api.OtherSlots, err error) {
	err = h.asSuccessor(ctx, req, func(sh *shelf.Shelf) error {
		for _, id := range h.store.Others(sh.ID) {
			if offsets := h.mayKeep(id, req.Places); len(offsets) > 0 {
				others = append(others, api.OtherSlots{Index: id.Index, Offsets: offsets})
			}
		}
		return nil
	})
	return others, err
}

// mayKeep returns the offsets of those of some places that a shelf may have.
func (h *Host) mayKeep(id group.ShelfID, places group.List) (offsets []int64) {
	sh, openErr := h.store.Get(id)
	if openErr == nil {
		defer sh.Close()
	}
	for _, p := range places {
		lacking, err := false, openErr
		if err == nil {
			lacking, err = lacks(sh, p)
		}
		if !lacking && !shelf.IsLoss(err) {
			offsets = append(offsets, p.Offset)
		}
	}
	return offsets
}

func lacks(sh *shelf.Shelf, p group.Place) (bool, error) {
	stored, err := sh.Slot(p.Offset)
	if err != nil && !shelf.IsLoss(err) {
		return false, err
	}
	return err != nil || stored.Entry != p.Entry, nil
}

func (h *Host) listSuccessor(ctx context.Context, _ rpc.Caller, req api.SuccessorRequest) (kept group.List, err error) {
	err = h.asSuccessor(ctx, req, func(sh *shelf.Shelf) (err error) {
		kept, err = sh.Kept()
		return err
	})
	return kept[:min(len(kept), group.MaxFiles)], err
}

// proveSuccessor fails for a shelf whose last sync has failed, even if the slots are
// older than that. The other copy should stay until this one has been written again.
func (h *Host) proveSuccessor(ctx context.Context, from rpc.Caller, req api.SuccessorRequest) (answer api.Answer, err error) {
	err = h.asSuccessor(ctx, req, func(sh *shelf.Shelf) (err error) {
		c := api.Challenge{Shelf: sh.ID, Seed: req.Seed}
		for _, p := range req.Places {
			c.Offsets = append(c.Offsets, p.Offset)
		}
		// A temporary copy has the same cells as a permanent one, so it could pass for it.
		proveSame := func(stored *slot.Stored, seed slot.Seed, offset int64) ([]byte, error) {
			if !req.Places.Has(group.Place{Offset: offset, Entry: stored.Entry}) {
				return nil, rpc.Errorf(rpc.NotFound, "another file's slot is at offset %d", offset)
			}
			return stored.ProveForHandover(seed, offset)
		}
		if answer, err = h.proveBy(ctx, from, c, proveSame); err != nil {
			return err
		}
		return sh.Sync()
	})
	return answer, err
}

// copySlots copies slots from the host that is handing a shelf over, and checks each against its root. That
// needs no decoding, so it also saves slots that could not be rebuilt.
func (h *Host) copySlots(ctx context.Context, _ rpc.Caller, order api.CopyOrder) (rpc.None, error) {
	otherCode := func(p group.Place) bool { return p.Entry.Code != order.Places[0].Entry.Code }
	if order.Places.Validate() != nil || slices.ContainsFunc(order.Places, otherCode) {
		return rpc.None{}, rpc.Errorf(rpc.Usage, "the places to copy could not be on one shelf")
	}
	if err := h.handovers.copying.enter(ctx); err != nil {
		return rpc.None{}, err
	}
	defer h.handovers.copying.leave()
	sh, err := h.store.Get(order.Shelf)
	if err != nil {
		return rpc.None{}, refusal(err)
	}
	defer sh.Close()
	if head, err := sh.Head(); err != nil {
		return rpc.None{}, refusal(err)
	} else if len(order.Places) > 0 && order.Places[0].Entry.Code != head.Label.Code {
		return rpc.None{}, rpc.Errorf(rpc.Usage, "the places to copy are of another code")
	}
	_, err = h.gatherer.Rebuild(ctx, gather.Job{
		ID: sh.ID, Shelf: sh, Places: slices.DeleteFunc(order.Places, func(p group.Place) bool { return sh.Check(p) == nil }),
		Sources:  func() []api.Source { return []api.Source{{Index: sh.ID.Index, Peer: order.From}} },
		Progress: func(int) {},
		Grace:    h.deadline().Grace(),
	})
	if err == nil {
		err = sh.Sync()
	}
	return rpc.None{}, refusal(err)
}
