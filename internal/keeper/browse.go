package keeper

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/overview"
	"github.com/ferrowood/holdfast/internal/wire"
)

func (k *Keeper) listHosts(_ context.Context, _ wire.Caller, q wire.HostQuery) (wire.HostList, error) {
	v := k.view.Load()
	if v.Session == 0 {
		return wire.HostList{}, errNoQuorum
	}
	page, total := overview.PickHosts(v, q)
	list := wire.HostList{Total: total}
	for _, h := range page {
		list.Hosts = append(list.Hosts, k.hostReport(h))
	}
	return list, nil
}

func (k *Keeper) hostReport(h *census.Host) wire.HostReport {
	return wire.HostReport{
		ID: h.Record.Peer.ID, Addr: h.Record.Peer.Addr, Region: h.Region, Standing: h.Standing(), Shelves: k.catalog.ShelfCount(h.Num),
		BanWaits: h.Record.BanWaits,
	}
}

// statHost has the host's own keeper answer if it can, as no other knows of
// passed proofs. A keeper's question goes no further, so none goes in circles.
func (k *Keeper) statHost(ctx context.Context, from wire.Caller, id identity.ID) (wire.HostDetail, error) {
	v := k.view.Load()
	if v.Session == 0 {
		return wire.HostDetail{}, errNoQuorum
	}
	record, _ := k.catalog.HostByID(id)
	h := v.Host(record.Num)
	if h.Num == group.Vacant {
		return wire.HostDetail{}, wire.Errorf(wire.NotFound, "no host %v has joined this network", id)
	}
	var keeper wire.Peer
	for _, live := range v.Keepers {
		if live.Peer.ID == h.Keeper {
			keeper = live.Peer
		}
	}
	if keeper.ID != k.id() && from.Role != identity.Keeper {
		if detail, err := ask(ctx, k, 500*time.Millisecond, wire.StatHost, keeper, id); err == nil {
			return detail, nil
		}
	}
	detail := wire.HostDetail{
		Host: k.hostReport(h), Keeper: keeper, SinceMS: h.Record.SinceMS, HeardMS: max(0, h.PulseAt.UnixMilli()),
		Strikes: h.Record.Strikes, Convictions: h.Record.Convictions,
		Free: h.Pulse.Free, Up: h.Pulse.Up, Down: h.Pulse.Down, Building: len(h.Pulse.Building),
	}
	if h.Standing() == wire.Silent {
		detail.SinceMS = h.Pulse.SilentMS
	}
	k.listShelves(v, h.Num, &detail)
	return detail, nil
}

// noFile is an offset at which no slot lies, for asking about a whole shelf.
const noFile = -1

func (k *Keeper) listShelves(v *census.View, num group.HostNum, detail *wire.HostDetail) {
	var shelves []wire.ShelfReport
	for _, id := range k.catalog.GroupsOf(num) {
		rec, ok := k.catalog.Group(id)
		if !ok || rec.IndexOf(num) < 0 {
			continue // It has just moved.
		}
		index, contents := rec.IndexOf(num), k.contentsOf(rec)
		shelves = append(shelves, wire.ShelfReport{
			ID: group.ShelfID{Group: id, Index: index}, Slots: int64(contents.Files), Bytes: contents.Span, State: v.SlotState(rec, index, noFile),
		})
		detail.Slots, detail.Bytes = detail.Slots+int64(contents.Files), detail.Bytes+contents.Span
	}
	worstFirst := []string{census.Lost, census.Suspect, census.Held}
	slices.SortFunc(shelves, func(a, b wire.ShelfReport) int {
		return cmp.Or(slices.Index(worstFirst, a.State)-slices.Index(worstFirst, b.State), slices.Compare(a.ID.Group[:], b.ID.Group[:]))
	})
	detail.Shelves = shelves[:min(len(shelves), wire.MaxShelves)]
	for i := range detail.Shelves {
		s := &detail.Shelves[i]
		s.ProofMS = max(0, k.movedProofs.get(seatOf{s.ID.Group, num}).UnixMilli())
		k.withWatch(num, nil, func(h *host, _ judge.Time) {
			s.ProofMS = max(s.ProofMS, h.watch.dossier.LastProof(s.ID.Group).Milliseconds())
		})
	}
}
