package host

import (
	"context"
	"io"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/relay"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func (h *Host) routeRelaying() {
	relays := relay.New(relay.Config{Client: h.client, Hold: h.holdForRelay, Spare: h.spareForRelay, Stall: h.stallTimeout})
	api.RelayStripe.Handle(h.server, relays.Relay)
	api.GiveBlocks.Handle(h.server, relays.TakeBlocks)
	api.AssembleSlot.Handle(h.server, func(ctx context.Context, from rpc.Caller, req api.AssembleRequest, w io.Writer) error {
		ticket, err := h.openTicket(req.Upload, from)
		if err != nil {
			return err
		}
		return relays.Assemble(ctx, ticket, req, w, func(slots io.Reader) error { return h.putOnShelf(ctx, ticket, req.Upload.Index, slots) })
	})
}

func (h *Host) holdForRelay(ctx context.Context, operator identity.ID, bytes int) (end func(), _ error) {
	free, err := h.takeUploadTurns(ctx, operator, (bytes+turnMemory-1)/turnMemory)
	if err != nil {
		return nil, err
	}
	h.relayHolds.Add(1)
	return func() { h.relayHolds.Add(-1); free() }, nil
}

var errTooBusyToRelay = &rpc.Error{Code: rpc.Busy, Message: "the host needs its link for other work", RetryAfter: uploadWait}

// spareForRelay declines while the host has a part in any repair, since hosts' uploads set the time to heal. Against
// proofs and reads, a relay's calls have the link's lowest class.
func (h *Host) spareForRelay(bytes int64) (done func(), _ error) {
	if h.helps.Load() > 0 || len(h.rebuilder.Building()) > 0 || h.link.Crowded() {
		return nil, errTooBusyToRelay
	}
	done, err := h.spend(0, bytes)
	return done, refusal(err)
}
