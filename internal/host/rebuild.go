package host

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// maxComplaints may wait to be sent. More are dropped: others will complain too.
const maxComplaints = 32

var errBeingRebuilt = rpc.Errorf(rpc.Conflict, "the shelf is being rebuilt")

func (h *Host) startRebuild(_ context.Context, _ rpc.Caller, order api.RebuildOrder) (rpc.None, error) {
	if err := h.acceptLabel(order.Label); err != nil {
		return rpc.None{}, err
	}
	if _, err := h.openSeal(order.Seal); err != nil {
		return rpc.None{}, err
	}
	return rpc.None{}, refusal(h.rebuilder.Start(order))
}

func (h *Host) awaitRebuild(ctx context.Context, _ rpc.Caller, req api.RebuildWait) (api.Progress, error) {
	progress, err := h.rebuilder.Await(ctx, req)
	return progress, refusal(err)
}

func (h *Host) showOrders(context.Context, rpc.Caller, rpc.None) ([]identity.Signed[group.Label], error) {
	return h.rebuilder.Orders(), nil
}

func (h *Host) listDamage(_ context.Context, _ rpc.Caller, id group.ShelfID) ([]int64, error) {
	return h.store.DamageOn(id), nil
}

func (h *Host) endRebuild(_ context.Context, _ rpc.Caller, id group.ShelfID) (rpc.None, error) {
	h.rebuilder.End(id)
	return rpc.None{}, nil
}

func (h *Host) readProbe(ctx context.Context, _ rpc.Caller, req api.ReadProbeRequest) (api.Finding, error) {
	return h.gatherer.Probe(ctx, req), nil
}

func (h *Host) down() int64 {
	_, down := h.link.Rates()
	return down
}

func (h *Host) complain(c api.Complaint) {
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
			if c.Finding == api.Wrong {
				h.log.Warn("a helper sent wrong bytes", "host", c.Host.Short(), "group", c.Group)
			}
			if _, err := api.Ask(ctx, h.keepers, api.Complain, c); err != nil && ctx.Err() == nil {
				h.log.Warn("cannot complain to a keeper", "host", c.Host.Short(), "error", err)
			}
		}
	}
}
