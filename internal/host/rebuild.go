package host

import (
	"context"
	"slices"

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
	if order.Beside {
		h.besideMu.Lock()
		defer h.besideMu.Unlock()
		label, _ := order.Label.Peek()
		if err := h.noteBeside(label.Shelf); err != nil {
			return rpc.None{}, refusal(err)
		}
	}
	return rpc.None{}, refusal(h.rebuilder.Start(order))
}

// noteBeside records on disk that a new shelf may not be the host's only one of its group. Such a shelf is no
// successor while an older one is there. Otherwise a stolen keeper's key could have every index handed over to one host.
func (h *Host) noteBeside(id group.ShelfID) error {
	if h.store.Has(id) {
		return nil
	}
	stale := func(old group.ShelfID) bool { return !h.store.Has(old) || !h.store.HasOther(old) }
	h.state.update(func(s *state) { s.Beside = append(slices.DeleteFunc(slices.Clone(s.Beside), stale), id) })
	return h.state.save()
}

// hasOlder reports whether a shelf was made beside another of its group that is still here.
func (h *Host) hasOlder(id group.ShelfID) bool {
	beside := h.state.get().Beside
	at := slices.Index(beside, id)
	return at >= 0 && h.store.HasOther(id, beside[at:]...)
}

func (h *Host) awaitRebuild(ctx context.Context, _ rpc.Caller, req api.RebuildWait) (api.Progress, error) {
	progress, err := h.rebuilder.Await(ctx, req)
	return progress, refusal(err)
}

func (h *Host) showProgress(_ context.Context, _ rpc.Caller, id group.ShelfID) (group.BlockSums, error) {
	return h.rebuilder.BlockSums(id)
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
