package host

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/shelf"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	// uploadWait rides out a burst, which is cheaper than having the client
	// send all n slots again.
	uploadWait = time.Second
	// minPatience keeps a short deadline from cutting off healthy clients.
	minPatience = 5 * time.Second
)

// patience is how long an upload may stall before it loses its turn and its space.
func (h *Host) patience() time.Duration { return max(h.deadline().Grace(), minPatience) }

func (h *Host) putSlot(ctx context.Context, from wire.Caller, req wire.SlotUpload, body io.Reader) (wire.None, error) {
	ticket, err := h.openTicket(req, from)
	if err != nil {
		return wire.None{}, err
	}
	if !h.uploads.take(ctx, from.ID, uploadWait) {
		return wire.None{}, &wire.Error{Code: wire.Busy, Message: "the host has too many uploads; try again", RetryAfter: uploadWait}
	}
	defer h.uploads.end(from.ID)
	id := group.ShelfID{Group: ticket.Group, Index: req.Index}
	return wire.None{}, uploadRefusal(h.receive(id, ticket.Places(), body))
}

func (h *Host) openTicket(req wire.SlotUpload, from wire.Caller) (wire.Ticket, error) {
	ticket, err := req.Ticket.Open(h.cfg.Self.Trust())
	if err != nil {
		return ticket, wire.Errorf(wire.Denied, "ticket: %v", err)
	}
	if ticket.Operator != from.ID || from.Role == identity.Anyone {
		return ticket, wire.Errorf(wire.Denied, "the ticket is operator %s's", ticket.Operator.Short())
	}
	if err := ticket.Places().Validate(); err != nil {
		return ticket, wire.Errorf(wire.Usage, "ticket: %v", err)
	}
	return ticket, nil
}

func (h *Host) receive(id group.ShelfID, places group.List, body io.Reader) error {
	sh, err := h.store.Get(id)
	if err != nil {
		return err
	}
	defer sh.Close()
	return sh.Put(places, body)
}

// uploadRefusal is [refusal] for a caller who may be the one at fault.
func uploadRefusal(err error) error {
	switch {
	case errors.Is(err, shelf.ErrMissing), errors.Is(err, shelf.ErrDamaged):
		return wire.Errorf(wire.Conflict, "%v", err)
	case errors.Is(err, slot.ErrDamaged):
		return wire.Errorf(wire.Usage, "what was sent does not match the ticket's root: %v", err)
	case shelf.IsLoss(err): // cut short, or a failing disk
		return wire.Errorf(wire.Unavailable, "%v", err)
	}
	return refusal(err)
}
