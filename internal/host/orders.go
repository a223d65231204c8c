package host

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/shelf"
	"github.com/ferrowood/holdfast/internal/wire"
)

// openLabel checks that a keeper signed a label, and for this host.
func (h *Host) openLabel(signed identity.Signed[group.Label]) (group.Label, error) {
	label, err := signed.Open(h.cfg.Self.Trust())
	if err != nil {
		return label, wire.Errorf(wire.Denied, "label: %v", err)
	}
	h.memory.see(label.Mark, wire.SignedMark{Label: &signed})
	return label, h.checkOurs(label)
}

func (h *Host) checkOurs(label group.Label) error {
	if label.Host != h.cfg.Self.ID() {
		return wire.Errorf(wire.Denied, "the label is for host %s, and this is %s", label.Host.Short(), h.cfg.Self.ID().Short())
	}
	return nil
}

// openSeal checks that a keeper signed a seal.
func (h *Host) openSeal(signed identity.Signed[group.Seal]) (group.Seal, error) {
	seal, err := signed.Open(h.cfg.Self.Trust())
	if err != nil {
		return seal, wire.Errorf(wire.Denied, "seal: %v", err)
	}
	h.memory.see(seal.Mark, wire.SignedMark{Seal: &signed})
	return seal, nil
}

func (h *Host) openShelf(_ context.Context, _ wire.Caller, signed identity.Signed[group.Label]) (wire.None, error) {
	if err := h.acceptLabel(signed); err != nil {
		return wire.None{}, err
	}
	return wire.None{}, refusal(h.store.Create(signed))
}

func (h *Host) sealShelf(_ context.Context, _ wire.Caller, order wire.SealOrder) (wire.None, error) {
	seal, err := h.openSeal(order.Seal)
	if err != nil {
		return wire.None{}, err
	}
	sh, err := h.store.Get(group.ShelfID{Group: seal.Group, Index: order.Index})
	if err != nil {
		return wire.None{}, refusal(err)
	}
	defer sh.Close()
	return wire.None{}, refusal(sh.Seal(order.Seal, order.List))
}

// inventory leaves out a shelf that has lost its head, which is reported as
// damaged instead. It fails rather than leave out one that may be fine.
func (h *Host) inventory(ctx context.Context, _ wire.Caller, _ wire.None) ([]wire.Holding, error) {
	ids, err := h.store.Shelves()
	if err != nil {
		return nil, refusal(err)
	}
	holdings := make([]wire.Holding, 0, len(ids))
	for _, id := range ids {
		switch held, err := h.holding(id); {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err == nil:
			holdings = append(holdings, held)
		case shelf.IsLoss(err):
			h.suspect(id, noSlot)
		default:
			return nil, refusal(err)
		}
	}
	return holdings, nil
}

func (h *Host) holding(id group.ShelfID) (wire.Holding, error) {
	sh, err := h.store.Examine(id)
	if err != nil {
		return wire.Holding{}, err
	}
	defer sh.Close()
	head, err := sh.Head()
	if err != nil {
		return wire.Holding{}, err
	}
	unlisted, err := sh.Unlisted()
	if err != nil && !errors.Is(err, shelf.ErrDamaged) {
		return wire.Holding{}, err
	}
	trust := h.cfg.Self.Trust()
	void := head.SignedLabel.Void(trust) || head.Sealed() && head.SignedSeal.Void(trust)
	return wire.Holding{
		Shelf: id, Order: head.Label.Order, Sealed: head.Sealed(), Void: void, Unlisted: len(unlisted),
		List: head.Seal.Contents.List, Generation: head.Label.Mark.Generation,
	}, nil
}

func (h *Host) headOf(id group.ShelfID) (shelf.Head, error) {
	sh, err := h.store.Examine(id)
	if err != nil {
		return shelf.Head{}, err
	}
	defer sh.Close()
	return sh.Head()
}

// describe gives no places for a shelf whose packing list is damaged. Its label
// and seal are still of use, and the other shelves have the list.
func (h *Host) describe(_ context.Context, _ wire.Caller, id group.ShelfID) (wire.Description, error) {
	sh, err := h.store.Examine(id)
	if err != nil {
		return wire.Description{}, refusal(err)
	}
	defer sh.Close()
	head, places, err := sh.Describe()
	if head.Sealed() && errors.Is(err, shelf.ErrDamaged) {
		h.suspect(id, noSlot)
	} else if err != nil {
		return wire.Description{}, refusal(err)
	}
	unlisted, err := sh.Unlisted()
	if err != nil && !errors.Is(err, shelf.ErrDamaged) {
		return wire.Description{}, refusal(err)
	}
	unlisted = unlisted[:min(len(unlisted), group.MaxFiles)]
	return wire.Description{
		Label: head.SignedLabel, Seal: head.SignedSeal, Places: places,
		Unlisted: unlisted, PurgeNonce: sh.PurgeNonce(unlisted), Unproved: sh.Unproved(),
	}, nil
}

// refusal gives an error from the shelves its code. Only a sure loss is
// NotFound, since a keeper takes that as an admission.
func refusal(err error) error {
	if other, ok := errors.AsType[shelf.OtherShelfError](err); ok {
		return wire.HoldsOtherShelf(other.Index)
	}
	code := wire.Unavailable
	switch {
	case err == nil, wire.CodeOf(err) != wire.Failed:
		return err
	case errors.Is(err, shelf.ErrFull):
		return &wire.Error{Code: wire.Busy, Message: err.Error(), RetryAfter: time.Second}
	case errors.Is(err, shelf.ErrBusy):
		return wire.ErrHandingOver
	case errors.Is(err, shelf.ErrStale):
		code = wire.Conflict
	case errors.Is(err, shelf.ErrInvalid):
		code = wire.Usage
	case shelf.IsLoss(err):
		code = wire.NotFound
	}
	return wire.Errorf(code, "%v", err)
}
