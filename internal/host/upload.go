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

const (
	// uploadWait is how long an upload waits for a turn. Outlasting a burst is cheaper than having the client
	// send all n slots again.
	uploadWait = time.Second
	// minStallTimeout keeps a short deadline from cutting off healthy clients.
	minStallTimeout = 5 * time.Second
)

// stallTimeout is how long an upload may stall before it loses its turn and its space.
func (h *Host) stallTimeout() time.Duration { return max(h.deadline().Grace(), minStallTimeout) }

func (h *Host) putSlot(ctx context.Context, from rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
	ticket, err := h.openTicket(req, from)
	if err != nil {
		return rpc.None{}, err
	}
	turns := turnsFor(ticket.Places)
	if !h.uploads.take(ctx, from.ID, turns, uploadWait) {
		return rpc.None{}, &rpc.Error{Code: rpc.Busy, Message: "the host has too many uploads; try again", RetryAfter: uploadWait}
	}
	defer h.uploads.end(from.ID, turns)
	id := group.ShelfID{Group: ticket.Group, Index: req.Index}
	if slices.Contains(h.rebuilder.Building(), id) { // Its group is sealed, though the shelf is not yet.
		return rpc.None{}, errBeingRebuilt
	}
	return rpc.None{}, uploadRefusal(h.receive(id, ticket.Places, body))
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
