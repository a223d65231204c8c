package audit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// RecordOffence adds a lie or a stall that this keeper has seen for itself to a host's record,
// and applies the penalty that [judge.Offences] gives. While bans are paused, a liar only
// goes on losing each shelf that it fails, and is the last choice for new ones.
//
// The offence concerns the host's shelf of one group. Lies about one shelf count once, however
// often it is asked for a proof.
func (s *Service) RecordOffence(ctx context.Context, offender catalog.Host, kind judge.Offence, about group.ID) error {
	if kind == judge.Lie { // A ban would give them its own date.
		s.recordRefusedLosses(ctx, offender.Num)
	}
	h, err := s.Catalog.UpdateBan(ctx, offender.Num, func(h *catalog.Host, bans func() judge.Bans) error {
		now, previous := s.Catalog.Clock(), h.Offences[kind].Last
		if h.Peer.ID != offender.Peer.ID {
			return catalog.ErrConflict // A new catalog has given its number to another host.
		} else if kind == judge.Stall && now.Sub(previous) < s.Deadline.Grace() {
			return catalog.ErrConflict // One write will do for all the shelves that stall together.
		} else if kind == judge.Lie && !s.noteLie(h, about, now) {
			return errCounted
		}
		if h.Offences.Add(s.Deadline, kind, now) == judge.Ban && h.Standing != api.Banned && !bans().Paused() {
			h.TakeStanding(api.Banned, time.Now().UnixMilli(), s.members.ShareHeldBy(h.Num))
		}
		return nil
	})
	if err == nil {
		s.Log.Warn("host has offended", "host", h.Peer.ID.Short(), "offence", kind, "count", h.Offences[kind].Count,
			"standing", h.Standing, "ban_waits", h.BanWaits())
	} else if errors.Is(err, errCounted) {
		return nil
	}
	return err
}

var errCounted = errors.New("the offence has been counted already")

// noteLie adds a group to those about which a host has lied, and reports whether the lie counts.
// Once a ban is earned every lie does, so that the next one brings a ban that has been waiting.
func (s *Service) noteLie(h *catalog.Host, about group.ID, now group.Instant) bool {
	switch lies := h.Offences.Recent(s.Deadline, judge.Lie, now); {
	case lies == 0:
		h.LiedAbout = []group.ID{about}
	case lies >= judge.BanAt:
	case slices.Contains(h.LiedAbout, about):
		return false
	default:
		h.LiedAbout = append(slices.Clip(h.LiedAbout), about)
	}
	return true
}

// unban clears a host's offences, and turns a ban into being gone. Like any host that is gone,
// it gets back the shelves that have not moved by proving them, or joins afresh if it has none.
func (s *Service) unban(ctx context.Context, _ rpc.Caller, choice api.HostChoice) ([]identity.ID, error) {
	punished := func(h catalog.Host) bool {
		return h.Standing == api.Banned || h.Offences.Penalty(s.Deadline, s.Catalog.Clock()) >= judge.Suspension
	}
	return s.changeChosen(ctx, choice, punished, "host unbanned by the admin", func(h *catalog.Host) {
		if h.Standing == api.Banned {
			h.Standing = api.Gone
		}
		h.Offences, h.SentAway, h.Complaints, h.Share = judge.Offences{}, false, nil, 0
	})
}

// confirmBans lets waiting bans go ahead. They count nothing towards the next pause in bans,
// since the admin has reviewed them.
func (s *Service) confirmBans(ctx context.Context, _ rpc.Caller, choice api.HostChoice) ([]identity.ID, error) {
	if s.View().Session == 0 || s.Catalog.Sync(ctx) != nil {
		return nil, node.ErrNoQuorum
	}
	for _, id := range choice.Hosts {
		if h, ok := s.Catalog.HostByID(id); ok && !h.BanWaits() && h.Standing != api.Banned {
			return nil, rpc.Errorf(rpc.Usage, "host %v has no ban that waits, so nothing has changed; to shut it out anyway, use `holdfast operator revoke`", id)
		}
	}
	return s.changeChosen(ctx, choice, catalog.Host.BanWaits, "host banned by the admin", func(h *catalog.Host) {
		h.TakeStanding(api.Banned, time.Now().UnixMilli(), 0)
	})
}

// writesAtOnce lets an order for thousands of hosts end within an admin's one call.
const writesAtOnce = 32

// changeChosen changes those of the chosen hosts to which an admin's order applies.
func (s *Service) changeChosen(
	ctx context.Context, choice api.HostChoice, applies func(catalog.Host) bool, what string, change func(*catalog.Host),
) ([]identity.ID, error) {
	if s.View().Session == 0 || s.Catalog.Sync(ctx) != nil {
		return nil, node.ErrNoQuorum
	}
	var hosts []catalog.Host
	if choice.All {
		hosts = s.Catalog.Hosts()
	}
	for _, id := range choice.Hosts {
		h, ok := s.Catalog.HostByID(id)
		if !ok {
			return nil, rpc.Errorf(rpc.NotFound, "no host has the ID %v; `holdfast status --json` lists them", id)
		}
		hosts = append(hosts, h)
	}
	hosts = slices.DeleteFunc(hosts, func(h catalog.Host) bool { return !applies(h) })
	err := task.EachOf(hosts, writesAtOnce, func(seen catalog.Host) error {
		_, err := s.Catalog.UpdateHost(ctx, seen.Num, func(h *catalog.Host) error {
			if h.Peer.ID != seen.Peer.ID || !applies(*h) {
				return catalog.ErrConflict
			}
			change(h)
			return nil
		})
		if errors.Is(err, catalog.ErrConflict) {
			return nil // the same order has come by another keeper
		} else if err == nil {
			s.Log.Info(what, "host", seen.Peer.ID.Short())
		}
		return err
	})
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "record the order: %v", err)
	}
	changed := make([]identity.ID, len(hosts))
	for i, h := range hosts {
		changed[i] = h.Peer.ID
	}
	return changed, nil
}
