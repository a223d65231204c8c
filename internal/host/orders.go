package host

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// openLabel checks that a keeper signed a label, and for this host.
func (h *Host) openLabel(signed identity.Signed[group.Label]) (group.Label, error) {
	label, err := signed.Open(h.cfg.Self.Trust())
	if err != nil {
		return label, rpc.Errorf(rpc.Denied, "label: %v", err)
	}
	h.state.noteMark(label.Mark, api.SignedMark{Label: &signed})
	return label, h.checkOurs(label)
}

func (h *Host) checkOurs(label group.Label) error {
	if label.Host != h.cfg.Self.ID() {
		return rpc.Errorf(rpc.Denied, "the label is for host %s, and this is %s", label.Host.Short(), h.cfg.Self.ID().Short())
	}
	return nil
}

// openSeal checks that a keeper signed a seal.
func (h *Host) openSeal(signed identity.Signed[group.Seal]) (group.Seal, error) {
	seal, err := signed.Open(h.cfg.Self.Trust())
	if err != nil {
		return seal, rpc.Errorf(rpc.Denied, "seal: %v", err)
	}
	h.state.noteMark(seal.Mark, api.SignedMark{Seal: &signed})
	return seal, nil
}

func (h *Host) openShelf(_ context.Context, _ rpc.Caller, signed identity.Signed[group.Label]) (rpc.None, error) {
	if err := h.acceptLabel(signed); err != nil && !h.trashedUnder(signed) {
		return rpc.None{}, err
	}
	err := h.store.Create(signed)
	if err != nil {
		signal(h.writes.due)
	}
	return rpc.None{}, refusal(err)
}

// trashedUnder reports whether a shelf in the trash has that very label. It may come back under it, though
// the signer has been removed or the host is leaving: a lost catalog lists its files only once they are proved.
func (h *Host) trashedUnder(signed identity.Signed[group.Label]) bool {
	label, err := signed.Peek()
	if err != nil || h.store.Has(label.Shelf) {
		return false
	}
	sh, err := h.store.GetTrashed(label.Shelf)
	if err != nil {
		return false
	}
	defer sh.Close()
	head, _, _ := sh.Describe()
	return head.Label == label && bytes.Equal(head.SignedLabel.Sig, signed.Sig) && bytes.Equal(head.SignedLabel.Cert, signed.Cert)
}

func (h *Host) sealShelf(_ context.Context, _ rpc.Caller, order api.SealOrder) (rpc.None, error) {
	seal, err := h.openSeal(order.Seal)
	if err != nil {
		return rpc.None{}, err
	}
	sh, err := h.store.Get(group.ShelfID{Group: seal.Group, Index: order.Index})
	if err != nil {
		return rpc.None{}, refusal(err)
	}
	defer sh.Close()
	return rpc.None{}, refusal(sh.Seal(order.Seal, order.List))
}

// inventory lists one page of the host's shelves. It leaves out a shelf that has lost its head, which is
// reported as damaged instead, and one that the disk keeps refusing, which must not hide the others.
// It fails rather than leave out a shelf that may be fine.
func (h *Host) inventory(ctx context.Context, _ rpc.Caller, req api.InventoryRequest) ([]api.Holding, error) {
	if err := h.state.adopt(req.Set); err != nil {
		return nil, rpc.Errorf(rpc.Denied, "%v", err)
	}
	ids, err := h.store.Shelves()
	if err != nil {
		return nil, refusal(err)
	}
	if req.WithTrash {
		ids = slices.Compact(slices.SortedFunc(slices.Values(append(ids, h.store.InTrash()...)), group.ShelfID.Compare))
	}
	ids = slices.DeleteFunc(ids, func(id group.ShelfID) bool { return !req.Includes(id) })
	holdings := make([]api.Holding, 0, min(len(ids), api.InventoryPage))
	for _, id := range ids {
		if len(holdings) == api.InventoryPage {
			break
		}
		held, err := h.holding(id)
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err == nil:
			holdings = append(holdings, held)
		case req.WithTrash && errors.Is(err, shelf.ErrMissing) && h.store.HasTrashed(id):
			holdings = append(holdings, h.trashedHolding(id, req.ExamineTrash))
		case shelf.IsLoss(err):
			h.suspect(id, noSlot)
		case disk.IsLasting(err):
			h.log.Warn("cannot read a shelf; repair or delete its file", "error", err)
		default:
			return nil, refusal(err)
		}
		if err != nil && !errors.Is(err, shelf.ErrMissing) && req.WithUnreadable && h.store.IsUnreadable(id) {
			holdings = append(holdings, api.Holding{Shelf: id, Unreadable: true})
		}
	}
	if !req.WithLabels {
		for i := range holdings {
			holdings[i].Label = nil
		}
	}
	return holdings, nil
}

// trashedHolding leaves out what it cannot read. The keeper then asks for a description, and is told the error.
func (h *Host) trashedHolding(id group.ShelfID, examine bool) api.Holding {
	held := api.Holding{Shelf: id, Trashed: true}
	if !examine {
		return held
	}
	sh, err := h.store.GetTrashed(id)
	if err != nil {
		return held
	}
	defer sh.Close()
	if head, err := sh.Head(); err == nil {
		held.Sealed, held.Void, held.List, held.Label = head.Sealed(), h.isVoid(head), head.Seal.Contents.List, &head.SignedLabel
	}
	return held
}

func (h *Host) isVoid(head shelf.Head) bool {
	trust := h.cfg.Self.Trust()
	return head.SignedLabel.Void(trust) || head.Sealed() && head.SignedSeal.Void(trust)
}

func (h *Host) holding(id group.ShelfID) (api.Holding, error) {
	sh, err := h.store.Examine(id)
	if err != nil {
		return api.Holding{}, err
	}
	defer sh.Close()
	sh.Schedule(h.disk.proofs)
	var maxAge time.Duration
	if h.isHelping() {
		// A storm has inventories taken up to eight times in a period. Challenges go on reading the heads and lists.
		maxAge = h.deadline().SummaryLife()
	}
	s, err := sh.Summarize(maxAge)
	if err != nil {
		return api.Holding{}, err
	}
	return api.Holding{
		Shelf: id, Assigned: s.Label.Assigned, Sealed: s.Sealed(), Void: h.isVoid(s.Head), Unlisted: s.Unlisted,
		List: s.Seal.Contents.List, Generation: s.Label.Mark.Generation, HidesFiles: s.HidesFiles, Label: &s.SignedLabel,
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

// describe returns a shelf's label, seal and packing list. If the list is damaged it returns the rest,
// since the group's other shelves have the list.
func (h *Host) describe(_ context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
	sh, err := h.store.Examine(id)
	if err != nil {
		return api.Description{}, refusal(err)
	}
	defer sh.Close()
	head, places, err := sh.Describe()
	if head.Sealed() && errors.Is(err, shelf.ErrDamaged) {
		h.suspect(id, noSlot)
	} else if err != nil {
		return api.Description{}, refusal(err)
	}
	unlisted, err := sh.Unlisted()
	if err != nil && !errors.Is(err, shelf.ErrDamaged) {
		return api.Description{}, refusal(err)
	}
	unlisted = unlisted[:min(len(unlisted), group.MaxFiles)]
	hidden := errors.Is(err, shelf.ErrHidden) || sh.HidesFiles(places, unlisted)
	var encoded []byte
	if len(places)*group.PlaceSize != head.Seal.Contents.ListSize() {
		encoded, _ = sh.List() // The shelf may be open, or its list damaged.
	}
	return api.Description{
		Label: head.SignedLabel, Seal: head.SignedSeal, Places: places, EncodedList: encoded,
		Unlisted: unlisted, PurgeNonce: sh.PurgeNonce(unlisted), Unreadable: hidden,
	}, nil
}

// busyRetry is how long a caller is told to wait when the host has no room for its call.
const busyRetry = time.Second

// refusal gives an error from package shelf its code on the wire. Only a certain loss is NotFound, since a
// keeper takes that as an admission.
func refusal(err error) error {
	if other, ok := errors.AsType[shelf.OtherShelfError](err); ok {
		return api.HoldsOtherShelf(other.Index)
	}
	code := rpc.Unavailable
	switch {
	case err == nil, rpc.CodeOf(err) != rpc.Failed:
		return err
	case errors.Is(err, shelf.ErrFull):
		return &rpc.Error{Code: rpc.Busy, Message: err.Error(), RetryAfter: busyRetry}
	case errors.Is(err, shelf.ErrBusy):
		return api.ErrHandingOver
	case errors.Is(err, shelf.ErrStale):
		code = rpc.Conflict
	case errors.Is(err, shelf.ErrInvalid):
		code = rpc.Usage
	case shelf.IsLoss(err):
		code = rpc.NotFound
	}
	return rpc.Errorf(code, "%v", err)
}
