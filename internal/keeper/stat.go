package keeper

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

func (k *Keeper) stat(ctx context.Context, from wire.Caller, cid slot.ContentID) (wire.FileReport, error) {
	return k.statRoot(ctx, from, wire.RootRequest{CID: cid})
}

// statRoot reports on the root that is asked for, or else on the one that is worst
// off: any operator can store other bytes under a content ID, and keep those whole.
func (k *Keeper) statRoot(ctx context.Context, _ wire.Caller, req wire.RootRequest) (wire.FileReport, error) {
	cid := req.CID
	indexed := k.catalog.StaysIndexed()
	complete := len(k.catalog.Find(cid)) == 0 && k.knowsAll(ctx)
	v, unlisted := k.view.Load(), k.catalog.FindUnlisted(cid, 1)
	copies := k.bestOfEachRoot(v, k.catalog.Find(cid))
	if !v.Surveyed {
		return wire.FileReport{}, errNoQuorum // the hosts may yet show that our disk is old, and its seats others'
	} else if len(copies) == 0 && len(unlisted) > 0 {
		return wire.FileReport{}, wire.Errorf(wire.Unavailable, "some hosts keep slots of %v, but it is in no packing list, so nothing repairs it; store it again", cid)
	} else if len(copies) == 0 && complete && indexed() {
		return wire.FileReport{}, wire.Errorf(wire.NotFound, "the swarm has never stored %v", cid)
	} else if len(copies) == 0 {
		return wire.FileReport{}, errNoQuorum
	}

	worstFirst := []string{wire.FileLost, wire.FileRepairing, wire.FileWhole}
	c := slices.MinFunc(copies, func(a, b copyOf) int {
		return cmp.Compare(slices.Index(worstFirst, a.state(v)), slices.Index(worstFirst, b.state(v)))
	})
	if req.Root != (slot.Hash{}) {
		i := slices.IndexFunc(copies, func(c copyOf) bool { return c.place.Entry.Root == req.Root })
		if i < 0 {
			return wire.FileReport{}, wire.Errorf(wire.Unavailable, "this keeper knows of no root %v under %v", req.Root, cid)
		}
		c = copies[i]
	}
	code := c.record.Code
	report := wire.FileReport{CID: cid, Size: c.place.Entry.Size, K: code.K, N: code.N, State: c.state(v), Root: c.place.Entry.Root}
	report.MayLackRoots = !v.Sure || slices.ContainsFunc(unlisted, func(f catalog.Found) bool { return f.Place.Entry.Root != report.Root })
	if len(copies) > 1 || report.MayLackRoots {
		others := slices.DeleteFunc(copies, func(other copyOf) bool { return other == c })
		for _, c := range append([]copyOf{c}, others[:min(len(others), wire.MaxRoots-1)]...) {
			report.Roots = append(report.Roots, wire.RootReport{Root: c.place.Entry.Root, Size: c.place.Entry.Size, State: c.state(v)})
		}
		report.MoreRoots = 1 + len(others) - len(report.Roots)
	}
	proved := k.gatherLastProofs(ctx, v, wire.TicketID{Group: c.record.ID, Offset: c.place.Offset}, code.N)
	for i, peer := range k.peersOf(c.record) {
		state := v.SlotState(c.record, i, c.place.Offset)
		if proved[i].IsZero() && state != census.Lost {
			proved[i] = k.provedSince(v.Host(c.record.Seats[i].Host), c.record.ID)
		}
		report.Slots = append(report.Slots, wire.SlotReport{
			Index: i, Host: peer.ID, State: state, LastProof: proved[i],
			WrittenOff: repair.WrittenOff(c.record, i, c.place.Offset),
		})
	}
	return report, nil
}

// provedSince returns the earliest that a slot's last proof can have been, for when
// the keeper that checked it has restarted. Each slot was proved when it was stored,
// and each shelf in the period before its host's time.
func (k *Keeper) provedSince(h *census.Host, id group.ID) time.Time {
	turn := time.Now().Add(h.Pulse.Proved - k.steady() - k.cfg.Settings.ProofPeriod())
	return time.UnixMilli(max(turn.UnixMilli(), id.Made().UnixMilli())).UTC()
}

// bestOfEachRoot returns the healthiest copy of each root, in the order in which they were found.
func (k *Keeper) bestOfEachRoot(v *census.View, found []catalog.Found) (best []copyOf) {
	at := map[slot.Hash]int{}
	for _, f := range found {
		rec, ok := k.catalog.Group(f.Group)
		if !ok {
			continue
		}
		c := copyOf{rec, f.Place}
		if i, seen := at[f.Place.Entry.Root]; !seen {
			at[f.Place.Entry.Root], best = len(best), append(best, c)
		} else if c.count(v, census.Held) > best[i].count(v, census.Held) {
			best[i] = c
		}
	}
	return best
}

func (c copyOf) state(v *census.View) string {
	switch lost := c.count(v, census.Lost); {
	case lost > c.record.Code.N-c.record.Code.K:
		return wire.FileLost
	case lost > 0:
		return wire.FileRepairing
	}
	return wire.FileWhole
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

// gatherLastProofs asks every keeper. A late one is not worth waiting for if the
// others know of a proof of every slot. But of a new file's proofs only one keeper knows.
func (k *Keeper) gatherLastProofs(ctx context.Context, v *census.View, file wire.TicketID, n int) []time.Time {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	others := v.Others()
	replies := make(chan []int64, len(others)+1)
	own, _ := k.lastProofs(ctx, wire.Caller{}, file)
	replies <- own
	for _, other := range others {
		go func() {
			reply, _ := ask(ctx, k, k.patience()/2, lastProofsCall, other, file) // What it knows is then left out.
			replies <- reply
		}()
	}
	times, late := make([]time.Time, n), time.After(min(k.deadline.Beat(), time.Second))
	for waiting := len(others) + 1; waiting > 0 && (late != nil || slices.ContainsFunc(times, time.Time.IsZero)); {
		select {
		case <-late:
			late = nil
		case reply := <-replies:
			waiting--
			for i, ms := range reply[:min(n, len(reply))] {
				if t := time.UnixMilli(ms).UTC(); ms > 0 && t.After(times[i]) {
					times[i] = t
				}
			}
		}
	}
	return times
}
