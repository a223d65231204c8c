package host

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// uploadWait is how long an upload waits for a turn. Outlasting a burst is cheaper than having the client
// send all n slots again.
const uploadWait = time.Second

func (h *Host) stallTimeout() time.Duration { return h.deadline().UploadStall() }

func (h *Host) putSlot(ctx context.Context, from rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
	ticket, err := h.openTicket(req, from)
	if err != nil {
		return rpc.None{}, err
	}
	return rpc.None{}, h.putOnShelf(ctx, ticket, req.Index, body)
}

// putOnShelf stores the slots of a ticket that has been checked, whether they come from the client or from relays.
func (h *Host) putOnShelf(ctx context.Context, ticket api.Ticket, index int, body io.Reader) error {
	end, err := h.takeUploadTurns(ctx, ticket.Operator, turnsFor(ticket.Places))
	if err != nil {
		return err
	}
	defer end()
	id := group.ShelfID{Group: ticket.Group, Index: index}
	if slices.Contains(h.rebuilder.Building(), id) { // Its group is sealed, though the shelf is not yet.
		return errBeingRebuilt
	}
	return uploadRefusal(h.receive(id, ticket.Places, body))
}

func (h *Host) takeUploadTurns(ctx context.Context, operator identity.ID, turns int) (end func(), _ error) {
	if !h.uploads.take(ctx, operator, turns, uploadWait) {
		return nil, &rpc.Error{Code: rpc.Busy, Message: "the host has too many uploads; try again", RetryAfter: uploadWait}
	}
	return func() { h.uploads.end(operator, turns) }, nil
}

func (h *Host) discardSlot(_ context.Context, from rpc.Caller, req api.SlotUpload) (rpc.None, error) {
	ticket, err := h.openTicket(req, from)
	if err != nil {
		return rpc.None{}, err
	}
	sh, err := h.store.Get(group.ShelfID{Group: ticket.Group, Index: req.Index})
	if err != nil {
		return rpc.None{}, refusal(err)
	}
	defer sh.Close()
	return rpc.None{}, refusal(sh.Discard(ticket.Places))
}

func (h *Host) openTicket(req api.SlotUpload, from rpc.Caller) (api.Ticket, error) {
	ticket, err := req.Ticket.Open(h.cfg.Self.Trust())
	if err != nil {
		return ticket, rpc.Errorf(rpc.Denied, "ticket: %v", err)
	}
	if ticket.Operator != from.ID || from.Role == identity.Anyone {
		return ticket, rpc.Errorf(rpc.Denied, "the ticket is operator %s's", ticket.Operator.Short())
	}
	if err := ticket.Places.Validate(); err != nil {
		return ticket, rpc.Errorf(rpc.Usage, "ticket: %v", err)
	} else if len(ticket.Places) == 0 {
		return ticket, rpc.Errorf(rpc.Usage, "the ticket has no place")
	}
	return ticket, nil
}

func (h *Host) receive(id group.ShelfID, places group.List, body io.Reader) error {
	sh, err := h.store.Get(id)
	if err != nil {
		return err
	}
	defer sh.Close()
	var bytes int64
	for _, p := range places {
		bytes += p.Entry.Layout().Span()
	}
	done, err := h.spend(len(places), bytes)
	if err != nil {
		return err
	}
	defer done()
	return sh.Put(places, body)
}

// uploadRefusal is [refusal] for a caller who may be the one at fault.
func uploadRefusal(err error) error {
	switch {
	case errors.Is(err, shelf.ErrMissing), errors.Is(err, shelf.ErrDamaged):
		return rpc.Errorf(rpc.Conflict, "%v", err)
	case errors.Is(err, slot.ErrDamaged):
		return rpc.Errorf(rpc.Usage, "what was sent does not match the ticket's root: %v", err)
	case errors.Is(err, slot.ErrNotContent), errors.Is(err, slot.ErrPadding):
		return rpc.Errorf(rpc.Usage, "the file is wrongly encoded: %v", err)
	case shelf.IsLoss(err): // cut short, or a failing disk
		return rpc.Errorf(rpc.Unavailable, "%v", err)
	}
	return refusal(err)
}
