package keeper

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// noFile is an offset at which no slot lies, for asking about a whole shelf.
const noFile = -1

// countFiles works out how near to loss each file is, and the backlog, whose
// bytes it returns.
func countFiles(v *view, now time.Time, groups iter.Seq[*group.Record], contents func(*group.Record) group.Contents, o *wire.SwarmOverview) (backlog int64) {
	here := make([]bool, len(v.hosts)) // so that a whole group costs next to nothing
	for h := range v.all() {
		here[h.Num] = v.seeming(h.Num).Presence == repair.Here
	}
	away := func(s group.Seat) bool { return int(s.Host) >= len(here) || !here[s.Host] }

	o.Spare = make([]int64, o.Settings.Code.N-o.Settings.Code.K+1)
	for rec := range groups {
		var needs []repair.Need
		if len(rec.Troubles) > 0 || slices.ContainsFunc(rec.Seats, away) {
			needs = repair.Needs(rec, v.seeming)
		}
		held := contents(rec)
		countGroup(o, rec, int64(held.Files), needs)
		for _, need := range needs {
			if need.Reason == repair.Lost || need.Reason == repair.AtRisk {
				backlog += held.End
			}
			// A seat that nobody is known to have held has no date.
			if need.Reason != repair.Departing && need.SinceMS > 0 && held.Files > 0 {
				o.Now.Oldest = max(o.Now.Oldest, now.Sub(time.UnixMilli(need.SinceMS)))
			}
		}
	}
	return backlog
}

// seeming is [view.holder] without the benefit of the doubt. Repair waits for
// witnesses to a silence, and when every host is silent there are none: that
// must not look like calm.
func (v *view) seeming(num group.HostNum) repair.Holder {
	holder, h := v.holder(num), v.host(num)
	if holder.Presence != repair.Gone && h.pulse.Standing == wire.Silent {
		return repair.Holder{Presence: repair.Silent, SinceMS: h.pulse.SilentMS}
	}
	return holder
}

// countGroup adds the files of one group, whose needs are given, to o.
func countGroup(o *wire.SwarmOverview, rec *group.Record, files int64, needs []repair.Need) {
	spare := rec.Code.N - rec.Code.K
	holes := map[int64]int{} // how many more slots the file at each offset lacks
	for _, need := range needs {
		switch need.Reason {
		case repair.Lost:
			spare, o.Now.Lost = spare-1, o.Now.Lost+files
		case repair.AtRisk:
			spare, o.Now.AtRisk = spare-1, o.Now.AtRisk+files
		case repair.Holed:
			for _, offset := range repair.TroubleOf(rec, need.Shelf.Index).Holes {
				holes[offset]++
				o.Now.Lost++
			}
		}
	}
	add := func(spare int, files int64) {
		if spare < 0 {
			o.Unreadable += files
		} else if files > 0 {
			for len(o.Spare) <= spare { // A group names its own code.
				o.Spare = append(o.Spare, 0)
			}
			o.Spare[spare] += files
		}
	}
	for _, lacking := range holes {
		add(spare-lacking, 1)
	}
	add(spare, files-int64(len(holes)))
}

// contentsOf returns a group's count of files and its end, sealed or not.
func (k *Keeper) contentsOf(rec *group.Record) group.Contents {
	if rec.Stage == group.Open {
		if list, _ := k.catalog.Places(rec.ID); len(list) > 0 {
			return group.Contents{Files: len(list), End: list[len(list)-1].End()}
		}
	}
	return rec.Contents
}

// concern orders a list of hosts: those that somebody could still help come first.
var concern = []wire.Standing{wire.Silent, wire.Slow, wire.Leaving, wire.Good, wire.Gone, wire.Banned}

func (k *Keeper) listHosts(_ context.Context, _ wire.Caller, q wire.HostQuery) (wire.HostList, error) {
	v := k.view.Load()
	if v.session == 0 {
		return wire.HostList{}, errNoQuorum
	}
	page, total := pickHosts(v, q)
	list := wire.HostList{Total: total}
	for _, h := range page {
		list.Hosts = append(list.Hosts, k.hostReport(h))
	}
	return list, nil
}

func pickHosts(v *view, q wire.HostQuery) (page []*hostState, total int) {
	picked := map[wire.Standing][]*hostState{}
	for h := range v.all() {
		standing, peer := h.standing(), h.record.Peer
		if (q.Region == nil || *q.Region == h.Region) && (q.Standing == "" || q.Standing == standing) &&
			(strings.HasPrefix(peer.Addr, q.Prefix) || strings.HasPrefix(peer.ID.String(), q.Prefix)) {
			picked[standing] = append(picked[standing], h)
		}
	}
	for _, standing := range concern {
		for _, h := range picked[standing] {
			if total/wire.HostsAPage == q.Page {
				page = append(page, h)
			}
			total++
		}
	}
	return page, total
}

func (k *Keeper) hostReport(h *hostState) wire.HostReport {
	return wire.HostReport{
		ID: h.record.Peer.ID, Addr: h.record.Peer.Addr, Region: h.Region, Standing: h.standing(), Shelves: k.catalog.ShelfCount(h.Num),
	}
}

// statHost has the host's own keeper answer if it can, as no other knows of
// passed proofs. A keeper's question goes no further, so none goes in circles.
func (k *Keeper) statHost(ctx context.Context, from wire.Caller, id identity.ID) (wire.HostDetail, error) {
	v := k.view.Load()
	if v.session == 0 {
		return wire.HostDetail{}, errNoQuorum
	}
	record, _ := k.catalog.HostByID(id)
	h := v.host(record.Num)
	if h.Num == group.Vacant {
		return wire.HostDetail{}, wire.Errorf(wire.NotFound, "no host %v has joined this network", id)
	}
	var keeper wire.Peer
	for _, live := range v.keepers {
		if live.Peer.ID == h.keeper {
			keeper = live.Peer
		}
	}
	if keeper.ID != k.id() && from.Role != identity.Keeper {
		if detail, err := ask(ctx, k, 500*time.Millisecond, wire.StatHost, keeper, id); err == nil {
			return detail, nil
		}
	}
	detail := wire.HostDetail{
		Host: k.hostReport(h), Keeper: keeper, SinceMS: h.record.SinceMS, HeardMS: max(0, h.pulseAt.UnixMilli()),
		Strikes: h.record.Strikes, Convictions: h.record.Convictions,
		Free: h.pulse.Free, Up: h.pulse.Up, Down: h.pulse.Down, Building: len(h.pulse.Building),
	}
	if h.standing() == wire.Silent {
		detail.SinceMS = h.pulse.SilentMS
	}
	k.listShelves(v, h.Num, &detail)
	return detail, nil
}

func (k *Keeper) listShelves(v *view, num group.HostNum, detail *wire.HostDetail) {
	var shelves []wire.ShelfReport
	for _, id := range k.catalog.GroupsOf(num) {
		rec, ok := k.catalog.Group(id)
		if !ok || rec.IndexOf(num) < 0 {
			continue // It has just moved.
		}
		index, contents := rec.IndexOf(num), k.contentsOf(rec)
		shelves = append(shelves, wire.ShelfReport{
			ID: group.ShelfID{Group: id, Index: index}, Slots: int64(contents.Files), Bytes: contents.End, State: v.slotState(rec, index, noFile),
		})
		detail.Slots, detail.Bytes = detail.Slots+int64(contents.Files), detail.Bytes+contents.End
	}
	worstFirst := []string{slotLost, slotSuspect, slotHeld}
	slices.SortFunc(shelves, func(a, b wire.ShelfReport) int {
		return cmp.Or(slices.Index(worstFirst, a.State)-slices.Index(worstFirst, b.State), slices.Compare(a.ID.Group[:], b.ID.Group[:]))
	})
	detail.Shelves = shelves[:min(len(shelves), wire.MaxShelves)]
	for i := range detail.Shelves {
		s := &detail.Shelves[i]
		s.ProofMS = max(0, k.movedProofs.get(seatOf{s.ID.Group, num}).UnixMilli())
		k.withWatch(num, nil, func(h *host, _ judge.Time) {
			s.ProofMS = max(s.ProofMS, h.watch.file.LastProof(s.ID.Group).Milliseconds())
		})
	}
}
