package report

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/report/overview"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func (s *Service) listHosts(ctx context.Context, _ rpc.Caller, q api.HostQuery) (api.HostList, error) {
	v := s.View()
	if !s.hasQuorum(ctx, s.Deadline.Prompt()) {
		return api.HostList{}, node.ErrNoQuorum
	}
	page, total := overview.PickHosts(v, q)
	list := api.HostList{Total: total}
	for _, h := range page {
		list.Hosts = append(list.Hosts, s.hostReport(h))
	}
	return list, nil
}

func (s *Service) hostReport(h *view.Host) api.HostReport {
	r := api.HostReport{
		ID: h.Record.Peer.ID, Addr: h.Record.Peer.Addr, Region: h.Region, Standing: h.ApparentStanding(), Shelves: s.Catalog.ShelfCount(h.Num),
		BanWaits: h.Record.BanWaits(), Version: h.Status.Version,
	}
	_, r.Dismissed = h.Record.Offences.Dismissal(s.Deadline, s.Catalog.Clock())
	if shelf := s.View().Room.Shelf; shelf > 0 && !h.StatusAt.IsZero() {
		r.Room = new(min(max(0, h.Status.Free)/shelf, math.MaxInt32))
	}
	if voucher := h.Record.Voucher; s.Self.Trust().Invited(r.ID, voucher) {
		r.Invitation, r.InvitationID = voucher.Peek().Name, voucher.Peek().ID()
	}
	return r
}

// forwardTimeout is how long a person is kept waiting for the answer of a host's own keeper.
const forwardTimeout = 500 * time.Millisecond

// statHost has the host's own keeper answer if it can, as no other knows of
// passed proofs. A keeper's question goes no further, so none goes in circles.
func (s *Service) statHost(ctx context.Context, from rpc.Caller, id identity.ID) (api.HostDetail, error) {
	v := s.View()
	if !s.hasQuorum(ctx, s.Deadline.Prompt()) {
		return api.HostDetail{}, node.ErrNoQuorum
	}
	record, _ := s.Catalog.HostByID(id)
	h := v.Host(record.Num)
	if h.Num == group.Vacant {
		return api.HostDetail{}, rpc.Errorf(rpc.NotFound, "no host %v has joined this network", id)
	}
	var keeper rpc.Peer
	for _, live := range v.Keepers {
		if live.Peer.ID == h.Keeper {
			keeper = live.Peer
		}
	}
	if keeper.ID != s.ID() && from.Role != identity.Keeper {
		if detail, err := node.Ask(ctx, s.Node, forwardTimeout, api.StatHost, keeper, id); err == nil {
			return detail, nil
		}
	}
	detail := api.HostDetail{
		Host: s.hostReport(h), Keeper: keeper, SinceMS: h.Record.SinceMS, HeardMS: max(0, h.StatusAt.UnixMilli()),
		Lies: h.Record.Offences[judge.Lie].Count, FailedReads: h.Record.Offences[judge.FailedRead].Count,
		Free: h.Status.Free, Up: h.Status.Up, Down: h.Status.Down, Building: len(h.Status.Building), Standbys: s.Catalog.StandbysOn(h.Record.Num),
	}
	if since, silent := h.ApparentSilence(); silent && detail.Host.Standing == api.Silent {
		detail.SinceMS = since
	}
	s.listShelves(v, h.Num, &detail)
	return detail, nil
}

// noFile is an offset at which no slot lies, for asking about a whole shelf.
const noFile = -1

func (s *Service) listShelves(v *view.View, num group.HostNum, detail *api.HostDetail) {
	var shelves []api.ShelfReport
	for _, id := range s.Catalog.GroupsOf(num) {
		rec, ok := s.Catalog.Group(id)
		if !ok || rec.IndexOf(num) < 0 {
			continue // It has just moved.
		}
		index, contents := rec.IndexOf(num), s.ContentsOf(rec)
		shelves = append(shelves, api.ShelfReport{
			ID: group.ShelfID{Group: id, Index: index}, Slots: int64(contents.Files), Bytes: contents.Span, State: v.SlotState(rec, index, noFile),
		})
		detail.Slots, detail.Bytes = detail.Slots+int64(contents.Files), detail.Bytes+contents.Span
	}
	worstFirst := []string{view.Lost, view.Suspect, view.Held}
	slices.SortFunc(shelves, func(a, b api.ShelfReport) int {
		return cmp.Or(slices.Index(worstFirst, a.State)-slices.Index(worstFirst, b.State), slices.Compare(a.ID.Group[:], b.ID.Group[:]))
	})
	detail.Shelves = shelves[:min(len(shelves), api.MaxShelves)]
	for i := range detail.Shelves {
		shelf := &detail.Shelves[i]
		shelf.ProofMS = max(0, s.repair.MoveProof(shelf.ID.Group, num).UnixMilli())
		shelf.ProofMS = max(shelf.ProofMS, s.DateMS(s.members.MonitorOf(num).LastProof(shelf.ID.Group)))
	}
}
