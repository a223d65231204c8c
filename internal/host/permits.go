package host

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// permitExpiry holds the highest mark that the host had seen one to two deadlines ago.
// An [api.SharePermit] with a lower one has expired. For a deadline after a start none has.
type permitExpiry struct{ before atomic.Pointer[seenMark] }

type seenMark struct {
	group.Mark
	signed *api.SignedMark // nil if the host has seen none
}

func (h *Host) expirePermits(ctx context.Context) {
	for {
		mark := seenMark{h.state.highestMark(), h.state.get().Mark}
		if !pause.For(ctx, time.Duration(h.deadline())) {
			return
		}
		h.permits.before.Store(&mark)
	}
}

// isPermitted reports whether a read comes with a permit that is good for it.
func (h *Host) isPermitted(from rpc.Caller, req api.ReadRequest) bool {
	if req.Permit == nil {
		return false
	}
	permit, err := req.Permit.Open(h.cfg.Self.Trust())
	return err == nil && permit.Holder == from.ID && permit.Group == req.Shelf.Group && !h.hasExpired(permit)
}

// hasExpired ignores a mark whose signer has since been removed, as a stolen key can sign any.
func (h *Host) hasExpired(permit api.SharePermit) bool {
	before := h.permits.before.Load()
	return before != nil && before.signed != nil && permit.Mark.Compare(before.Mark) < 0 && !before.signed.Void(h.cfg.Self.Trust())
}
