package host

import (
	"context"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

// maxComplaints may wait to be sent. More are dropped: others will complain too.
const maxComplaints = 32

func (h *Host) startRebuild(_ context.Context, _ wire.Caller, order wire.RebuildOrder) (wire.None, error) {
	if err := h.acceptLabel(order.Label); err != nil {
		return wire.None{}, err
	}
	if _, err := h.openSeal(order.Seal); err != nil {
		return wire.None{}, err
	}
	return wire.None{}, refusal(h.rebuilder.Start(order))
}

func (h *Host) awaitRebuild(ctx context.Context, _ wire.Caller, req wire.RebuildWait) (wire.Progress, error) {
	progress, err := h.rebuilder.Await(ctx, req)
	return progress, refusal(err)
}

func (h *Host) showOrders(context.Context, wire.Caller, wire.None) ([]identity.Signed[group.Label], error) {
	return h.rebuilder.Orders(), nil
}

func (h *Host) listDamage(_ context.Context, _ wire.Caller, id group.ShelfID) ([]int64, error) {
	return h.store.DamageOn(id), nil
}

func (h *Host) endRebuild(_ context.Context, _ wire.Caller, end wire.RebuildEnd) (wire.None, error) {
	defer h.rebuilder.End(end.Shelf)
	if !end.Seated {
		return wire.None{}, nil
	}
	return wire.None{}, refusal(h.rebuilder.Seal(end.Shelf))
}

func (h *Host) try(ctx context.Context, _ wire.Caller, trial wire.Trial) (wire.Finding, error) {
	return h.gatherer.Try(ctx, trial), nil
}

func (h *Host) down() int64 {
	_, down := h.link.Rates()
	return down
}

func (h *Host) complain(c wire.Complaint) {
	select {
	case h.complaints <- c:
	default:
	}
}

func (h *Host) sendComplaints(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-h.complaints:
			if c.Finding == wire.Wrong {
				h.log.Warn("a helper sent wrong bytes", "host", c.Host.Short(), "group", c.Group)
			}
			if _, err := wire.Ask(ctx, h.keepers, wire.Complain, c); err != nil && ctx.Err() == nil {
				h.log.Warn("cannot complain to a keeper", "host", c.Host.Short(), "error", err)
			}
		}
	}
}
