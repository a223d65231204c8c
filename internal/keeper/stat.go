package keeper

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// stat reports on the healthiest copy of a file.
func (k *Keeper) stat(ctx context.Context, _ wire.Caller, cid slot.ContentID) (wire.FileReport, error) {
	indexed := k.catalog.StaysIndexed()
	complete := len(k.catalog.Find(cid)) == 0 && k.knowsAll(ctx)
	v := k.view.Load()
	copies := k.healthiestFirst(v, k.catalog.Find(cid))
	if !v.Surveyed {
		return wire.FileReport{}, errNoQuorum // the hosts may yet show that our disk is old, and its seats others'
	} else if len(copies) == 0 && complete && indexed() {
		return wire.FileReport{}, wire.Errorf(wire.NotFound, "the swarm has never stored %v", cid)
	} else if len(copies) == 0 {
		return wire.FileReport{}, errNoQuorum
	}

	c := copies[0]
	code := c.record.Code
	report := wire.FileReport{CID: cid, Size: c.place.Entry.Size, K: code.K, N: code.N, State: "whole"}
	if lost := c.count(v, census.Lost); lost > code.N-code.K {
		report.State = "lost"
	} else if lost > 0 {
		report.State = "repairing"
	}
	proved := k.gatherLastProofs(ctx, v, wire.TicketID{Group: c.record.ID, Offset: c.place.Offset}, code.N)
	for i, peer := range k.peersOf(c.record) {
		report.Slots = append(report.Slots, wire.SlotReport{Index: i, Host: peer.ID, State: v.SlotState(c.record, i, c.place.Offset), LastProof: proved[i]})
	}
	return report, nil
}

// Passed proofs are not written down, so only the keeper that checked one knows of it.
var lastProofsCall = wire.Call[wire.TicketID, []int64]{Path: "/v1/keepers/last-proofs", From: identity.Keeper}

// lastProofs returns when each slot of a file last passed a proof here, in
// milliseconds since 1970, or zero.
func (k *Keeper) lastProofs(_ context.Context, _ wire.Caller, file wire.TicketID) ([]int64, error) {
	rec, ok := k.catalog.Group(file.Group)
	if !ok {
		return nil, nil
	}
	times := make([]int64, len(rec.Seats))
	for i, seat := range rec.Seats {
		times[i] = max(0, k.firstProofs.get(file).UnixMilli(), k.movedProofs.get(seatOf{rec.ID, seat.Host}).UnixMilli())
		k.withWatch(seat.Host, nil, func(h *host, _ judge.Time) {
			times[i] = max(times[i], h.watch.dossier.LastProof(rec.ID).Milliseconds())
		})
	}
	return times, nil
}

func (k *Keeper) gatherLastProofs(ctx context.Context, v *census.View, file wire.TicketID, n int) []time.Time {
	others := v.Others()
	replies := make([][]int64, len(others)+1)
	each(len(others), func(i int) {
		replies[i], _ = ask(ctx, k, min(k.deadline.Beat(), time.Second), lastProofsCall, others[i], file)
	})
	replies[len(others)], _ = k.lastProofs(ctx, wire.Caller{}, file)
	times := make([]time.Time, n)
	for _, reply := range replies {
		for i, ms := range reply[:min(n, len(reply))] {
			if t := time.UnixMilli(ms).UTC(); ms > 0 && t.After(times[i]) {
				times[i] = t
			}
		}
	}
	return times
}
