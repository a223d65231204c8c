package host

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/shelf"
	"github.com/ferrowood/holdfast/internal/wire"
)

// asSuccessor runs answer on our own shelf, if a keeper has named this host as the
// successor to another's.
func (h *Host) asSuccessor(ctx context.Context, req wire.SuccessorRequest, answer func(*shelf.Shelf) error) error {
	drop, err := req.Drop.Open(h.cfg.Self.Trust())
	switch {
	case err != nil:
		return wire.Errorf(wire.Denied, "drop: %v", err)
	case drop.Successor == nil || drop.Successor.ID != h.cfg.Self.ID():
		return wire.Errorf(wire.Denied, "this host is not the drop's successor")
	case len(req.Places) > wire.MaxChallenge:
		return wire.Errorf(wire.Usage, "%d places: the most is %d", len(req.Places), wire.MaxChallenge)
	}
	if err := h.handovers.answering.enter(ctx); err != nil {
		return err
	}
	defer h.handovers.answering.leave()
	sh, err := h.store.Get(drop.Label.Shelf)
	if err != nil {
		return refusal(err)
	}
	defer sh.Close()
	return refusal(answer(sh))
}

func (h *Host) askSuccessor(ctx context.Context, _ wire.Caller, req wire.SuccessorRequest) (lacking []int64, err error) {
	err = h.asSuccessor(ctx, req, func(sh *shelf.Shelf) error {
		for _, p := range req.Places {
			if stored, err := sh.Slot(p.Offset); err != nil && !shelf.IsLoss(err) {
				return err
			} else if err != nil || stored.Entry != p.Entry {
				lacking = append(lacking, p.Offset)
			}
		}
		return nil
	})
	return lacking, err
}

// proveSuccessor syncs after reading, so that every slot that it proves is durable
// by the time that the other copy goes to the trash.
func (h *Host) proveSuccessor(ctx context.Context, from wire.Caller, req wire.SuccessorRequest) (answer wire.Answer, err error) {
	err = h.asSuccessor(ctx, req, func(sh *shelf.Shelf) (err error) {
		c := wire.Challenge{Shelf: sh.ID, Seed: req.Seed}
		for _, p := range req.Places {
			c.Offsets = append(c.Offsets, p.Offset)
		}
		if answer, err = h.prove(ctx, from, c); err != nil {
			return err
		}
		return sh.Sync()
	})
	return answer, err
}

// copySlots needs no decoding, so it serves for slots that cannot be rebuilt too.
// Each is checked against its root.
func (h *Host) copySlots(ctx context.Context, _ wire.Caller, order wire.CopyOrder) (wire.None, error) {
	otherCode := func(p group.Place) bool { return p.Entry.Code != order.Places[0].Entry.Code }
	if order.Places.Validate() != nil || slices.ContainsFunc(order.Places, otherCode) {
		return wire.None{}, wire.Errorf(wire.Usage, "the places to copy could not be on one shelf")
	}
	if err := h.handovers.copying.enter(ctx); err != nil {
		return wire.None{}, err
	}
	defer h.handovers.copying.leave()
	sh, err := h.store.Get(order.Shelf)
	if err != nil {
		return wire.None{}, refusal(err)
	}
	defer sh.Close()
	if head, err := sh.Head(); err != nil {
		return wire.None{}, refusal(err)
	} else if len(order.Places) > 0 && order.Places[0].Entry.Code != head.Label.Code {
		return wire.None{}, wire.Errorf(wire.Usage, "the places to copy are of another code")
	}
	_, err = h.gatherer.Remake(ctx, gather.Job{
		ID: sh.ID, Shelf: sh, Places: slices.DeleteFunc(order.Places, func(p group.Place) bool { return sh.Check(p) == nil }),
		Sources:  func() []wire.Source { return []wire.Source{{Index: sh.ID.Index, Peer: order.From}} },
		Progress: func(int) {},
		Grace:    h.deadline().Grace(),
	})
	if err == nil {
		err = sh.Sync()
	}
	return wire.None{}, refusal(err)
}
