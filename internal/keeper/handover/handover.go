package handover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Stray is a shelf that has no seat. Only its host can decide that it is safe to
// drop, by challenging the seat's holder. A keeper decides when to ask.
type Stray struct {
	Host  catalog.Host
	Label group.Label
	// Ordered means that a current keeper signed the label. If none did, the
	// host may have invented the shelf, and no successor is made to copy from it.
	Ordered bool
}

// order returns the order that must never take the seat again. A label that no
// keeper would believe can take none.
func (stray Stray) order() uint32 {
	if stray.Ordered {
		return stray.Label.Order
	}
	return 0
}

// StrayOn asks a host for the label of a shelf that has no seat.
func (s *Service) StrayOn(ctx context.Context, h catalog.Host, rec *group.Record, shelf group.ShelfID) (Stray, error) {
	reply, err := node.Ask(ctx, s.Node, s.Deadline.Grace(), api.Describe, h.Peer, shelf)
	if rpc.CodeOf(err) == rpc.NotFound {
		// The shelf is gone, or has lost its head. No keeper gave this label, so its drop can hit no other shelf.
		return Stray{Host: h, Label: group.Label{Shelf: shelf, Code: rec.Code, Host: h.Peer.ID}}, nil
	} else if err != nil {
		return Stray{}, err
	}
	label, err := reply.Label.Peek()
	if err != nil || label.Shelf != shelf || label.Host != h.Peer.ID {
		return Stray{}, groups.ErrUnsound
	}
	_, err = reply.Label.Open(s.Self.Trust())
	return Stray{Host: h, Label: label, Ordered: err == nil}, nil
}

// DropStray has a stray handed over, if its group is whole until the end. It is no error if the stray
// has slots that no successor can take: it then stays until a purge.
func (s *Service) DropStray(ctx context.Context, stray Stray, rec *group.Record) error {
	if err := s.CheckWhole(rec); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var watch sync.WaitGroup
	defer watch.Wait()
	defer cancel()
	watch.Go(func() {
		s.awaitLoss(ctx, rec.ID)
		cancel()
	})
	_, err := s.HandOverShelf(ctx, stray, rec)
	return err
}

// awaitLoss returns once a group is no longer whole, or ctx has ended.
func (s *Service) awaitLoss(ctx context.Context, id group.ID) {
	for pause.For(ctx, s.Deadline.Beat()) {
		if rec, ok := s.Catalog.Group(id); ok && s.CheckWhole(rec) != nil {
			return
		}
	}
}

// DropTimeout returns how long a host has to hand over a shelf of a group.
func (s *Service) DropTimeout(rec *group.Record) time.Duration {
	return s.Deadline.Grace() + settings.TransferAllowance(api.SuccessorProofBytes(rec.Code, rec.Contents.Files))
}

// copyTimeout leaves time for the largest of some slots. The next try goes on from the last that was copied whole.
func (s *Service) copyTimeout(places group.List) time.Duration {
	var largest int64
	for _, p := range places {
		largest = max(largest, p.Entry.Layout().Span())
	}
	return s.Deadline.Grace() + settings.TransferAllowance(largest)
}

// CheckWhole fails unless a group is [seats.Whole], as it must be for a stray to be handed over.
func (s *Service) CheckWhole(rec *group.Record) error {
	if rec.Contents.Files > 0 && !seats.Whole(rec, s.View().ApparentHolder) {
		return errors.New("its group is not whole")
	}
	return nil
}

// confirmWhole is the last step before a drop is ordered, since those before it can take any time. It goes only by
// recent news of the holders: the view stands still while this keeper, or a holder's own, is short of processor.
func (s *Service) confirmWhole(ctx context.Context, id group.ID) error {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	since := time.Now().Add(-s.Deadline.HeardLately())
	for {
		rec, ok := s.Catalog.Group(id)
		if !ok {
			return catalog.ErrConflict
		}
		heard := holdersHeard(s.View(), rec, since)
		if err := s.CheckWhole(rec); err != nil || heard {
			return err
		} else if !pause.For(ctx, s.Deadline.BusyTick()) {
			return errors.New("there is no recent news of a holder in its group")
		}
	}
}

// holdersHeard reports whether each of a group's holders has answered a ping that was sent since some time, or is known to answer late.
func holdersHeard(v *view.View, rec *group.Record, since time.Time) bool {
	for i, seat := range rec.Seats {
		h := v.Host(seat.Host)
		outdated := h.Status.Standing == api.Good && h.Status.Replies > 0 && h.StatusAt.Before(since)
		if seats.OwesAny(rec, i) && (outdated || !h.Reachable()) {
			return false
		}
	}
	return true
}

// DropUnlabelled is [Service.DropStray] for a shelf that has lost its head, or
// whose label was signed by a key that is no longer trusted.
func (s *Service) DropUnlabelled(ctx context.Context, num group.HostNum, rec *group.Record, shelf group.ShelfID) error {
	if time.Since(s.headless.Get(num)) < s.Deadline.Grace() {
		return nil // A handover costs the successor a proof, on the word of the stray's host.
	}
	s.headless.Set(num)
	h, _ := s.Catalog.Host(num)
	stray, err := s.StrayOn(ctx, h, rec, shelf)
	if err != nil {
		return err
	} else if stray.Ordered {
		return errors.New("it is for an inventory to settle")
	}
	return s.DropStray(ctx, stray, rec)
}

// HandOverShelf orders a drop. If the successor lacks some slots, it has it copy
// them and orders the drop again. It returns those that are lacking even then. The group must be whole at each order.
func (s *Service) HandOverShelf(ctx context.Context, stray Stray, rec *group.Record) (api.DropReply, error) {
	drop, err := s.nameSuccessor(ctx, stray, rec)
	if err != nil {
		return api.DropReply{}, err
	}
	signed, shelf := identity.Sign(s.Self, drop), stray.Label.Shelf
	orderDrop := func() (api.DropReply, error) {
		if err := s.confirmWhole(ctx, rec.ID); err != nil {
			return api.DropReply{}, err
		}
		return node.Ask(ctx, s.Node, s.DropTimeout(rec), api.DropShelf, stray.Host.Peer, signed)
	}
	reply, err := orderDrop()
	if places := s.worthCopying(stray, rec, reply.Lacking); err == nil && drop.Successor != nil && len(places) > 0 {
		order := api.CopyOrder{Shelf: shelf, Places: places, From: stray.Host.Peer}
		_, err = node.Ask(ctx, s.Node, s.copyTimeout(places), api.CopySlots, *drop.Successor, order)
		if err == nil || rpc.CodeOf(err) == rpc.Conflict { // the successor keeps another slot at one of those places
			// The catalog knows of unlisted files by their host, and must hear of the new one first.
			if successor, ok := s.Catalog.HostByID(drop.Successor.ID); ok {
				if err := s.above.RecordShelves(ctx, successor); err != nil {
					return api.DropReply{}, err
				}
			}
			reply, err = orderDrop()
		}
	}
	if err == nil {
		s.noteDrop(stray, reply)
		s.callOffSecondDraw(ctx, stray, rec)
	} else if errors.Is(err, api.ErrSuccessorOutOfReach) {
		s.drawAgain(ctx, stray, rec)
	} else if rpc.CodeOf(err) == rpc.Unavailable {
		s.above.OnFailedSuccessor(shelf)
	}
	return reply, err
}

func (s *Service) noteDrop(stray Stray, reply api.DropReply) {
	shelf := stray.Label.Shelf
	log := s.Log.With("group", shelf.Group, "index", shelf.Index, "host", stray.Host.Peer.ID.Short())
	if len(reply.Lacking) == 0 {
		s.strays.forget(stray.Host.Peer.ID, shelf)
		log.Info("shelf dropped")
	} else if s.strays.markStuck(stray.Host.Peer.ID, stray.Label, len(reply.Lacking), time.Now()) {
		log.Warn("a stray shelf has slots that no successor can take; it stays until a purge", "slots", len(reply.Lacking))
	}
}

// worthCopying bounds what a host that once had an order for a shelf can make its
// successor keep, since unlisted slots are only that host's word.
func (s *Service) worthCopying(stray Stray, rec *group.Record, lacking group.List) group.List {
	if !stray.Ordered || lacking.Validate() != nil {
		return nil
	}
	end := rec.Contents.End + 2*s.intake.ShelfSize(s.View())
	return slices.DeleteFunc(slices.Clone(lacking), func(p group.Place) bool { return p.End() > end || p.Entry.Code != rec.Code })
}

// PrepareDrop returns the drop of a stray whose group is whole. The caller must order it at once.
func (s *Service) PrepareDrop(ctx context.Context, stray Stray, rec *group.Record) (api.Drop, error) {
	drop, err := s.nameSuccessor(ctx, stray, rec)
	if err != nil {
		return api.Drop{}, err
	}
	return drop, s.confirmWhole(ctx, rec.ID)
}

// nameSuccessor names a shelf's successor, once that has proved its own shelf and the
// stray can never take the seat. A seat that owes nothing has no successor, and nor has a temporary slot of a group that has ended.
func (s *Service) nameSuccessor(ctx context.Context, stray Stray, rec *group.Record) (api.Drop, error) {
	if s.View().Phase == view.Scanning {
		return api.Drop{}, node.ErrTooSoon // The catalog may be wrong about who has the seat.
	}
	index := stray.Label.Shelf.Index
	hasSeat := func(rec *group.Record) bool {
		return seats.OwesAny(rec, index) && index >= 0 && index < len(rec.Seats)
	}
	if hasSeat(rec) {
		if err := s.checkInvited(rec, index); err != nil {
			return api.Drop{}, err
		} else if err := s.confirmSeat(ctx, rec, index, stray.order()); err != nil {
			return api.Drop{}, err
		}
	}
	if err := s.Catalog.Sync(ctx); err != nil {
		return api.Drop{}, err
	}
	rec, ok := s.Catalog.Group(rec.ID)
	if !ok || rec.Stage == group.Open {
		return api.Drop{}, catalog.ErrConflict
	} else if !hasSeat(rec) {
		return api.Drop{Label: stray.Label, Expired: s.Catalog.HasEnded(rec)}, nil
	}
	seat := rec.Seats[index]
	successor, ok := s.Catalog.Host(seat.Host)
	if !ok || seat.Host == stray.Host.Num || seat.Since <= stray.order() || seats.InDoubt(rec, index) || rec.Redraw.Due.Has(index) || s.View().Host(seat.Host).OutOfReach() {
		return api.Drop{}, fmt.Errorf("shelf %v may still be needed", stray.Label.Shelf)
	} else if err := s.checkInvited(rec, index); err != nil { // The seat may have changed hands.
		return api.Drop{}, err
	}
	return api.Drop{Label: stray.Label, Successor: &successor.Peer, Voucher: successor.Voucher, Expired: s.Catalog.HasEnded(rec)}.WithHolders(s.PeersOf(rec)), nil
}

// checkInvited fails if a stand-in holds a seat. The stray's host would refuse it too.
func (s *Service) checkInvited(rec *group.Record, index int) error {
	if holder, _ := s.Catalog.Host(rec.Seats[index].Host); !s.Self.Trust().MaySit(rec.Code, index, holder.Peer.ID, holder.Voucher) {
		return errors.New("only a guest, or a host of another side, holds its seat")
	}
	return nil
}

// confirmSeat has a seat's holder prove its shelf, and then fences the seat
// against the given order.
func (s *Service) confirmSeat(ctx context.Context, rec *group.Record, index int, order uint32) error {
	holder, _ := s.Catalog.Host(rec.Seats[index].Host)
	held, _ := groups.HoldingOf(rec, holder.Num)
	if err := s.proveSeat(ctx, rec, index); err != nil || order < held.Seat.Since {
		return err
	}
	return s.groups.Amend(ctx, held, func(rec *group.Record) { seats.Fence(rec, index, order) }, holder)
}

func (s *Service) proveSeat(ctx context.Context, rec *group.Record, index int) error {
	v := s.View()
	holder, _ := s.Catalog.Host(rec.Seats[index].Host)
	held, _ := groups.HoldingOf(rec, holder.Num)
	q, ok := s.audit.QuestionFor(rec, index, holder.Peer)
	if !ok || holder.Standing != api.Good || !v.Host(holder.Num).Reachable() || seats.InDoubt(rec, index) {
		return errors.New("the seat's own shelf is in doubt")
	}
	proving, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout()+settings.TransferAllowance(api.ProofBytes(len(q.Places))))
	defer cancel()
	switch a := s.audit.Attempt(proving, held, q); {
	case a.Slots.Loss():
		return errors.Join(errors.New("the seat's own shelf is lost"), s.audit.RecordLoss(ctx, held, a.Slots))
	case a.Slots != judge.Passed:
		return errors.New("the seat's own shelf did not answer")
	case a.List.Loss():
		return errors.New("the seat's own shelf has yet to get its packing list")
	}
	return nil
}
