package keeper

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/wire"
)

// strike records that this keeper caught a host lying, and bans it if that is a
// habit. While bans are paused the host only goes on losing each shelf that it
// fails, and is the last choice for new ones.
func (k *Keeper) strike(ctx context.Context, liar catalog.Host) error {
	share := k.shareHeldBy(liar.Num)
	h, err := k.catalog.UpdateBan(ctx, liar.Num, func(h *catalog.Host, bans judge.Bans) error {
		if h.Peer.ID != liar.Peer.ID {
			return catalog.ErrConflict // its number is another's by now
		}
		if time.Since(time.UnixMilli(h.StruckMS)) > k.deadline.Day() && !h.BanWaits {
			h.Strikes = 0
		}
		h.Strikes, h.StruckMS = h.Strikes+1, time.Now().UnixMilli()
		switch {
		case h.Strikes < judge.BanAt || h.Standing == wire.Banned:
		case bans.Paused():
			h.BanWaits = true
		default:
			h.Standing, h.SinceMS, h.Share = wire.Banned, h.StruckMS, share
		}
		return nil
	})
	if err == nil {
		k.log.Warn("host caught lying", "host", h.Peer.ID.Short(), "strikes", h.Strikes, "standing", h.Standing, "ban_waits", h.BanWaits)
	}
	return err
}

// shareHeldBy returns the part of all the bytes that is in a host's seats.
func (k *Keeper) shareHeldBy(num group.HostNum) judge.Share {
	var held int64
	for _, id := range k.catalog.GroupsOf(num) {
		if rec, ok := k.catalog.Group(id); ok {
			held += k.contentsOf(rec).Span
		}
	}
	return judge.ShareOf(held, k.catalog.Totals().SlotBytes)
}

// unban makes a banned host one that is gone. Like any such host, it gets back the
// shelves that have not moved by proving them, or joins afresh if it has none.
func (k *Keeper) unban(ctx context.Context, _ wire.Caller, choice wire.HostChoice) ([]identity.ID, error) {
	punished := func(h catalog.Host) bool { return h.Standing == wire.Banned || h.BanWaits || census.Dismissed(h) }
	return k.changeChosen(ctx, choice, punished, "host unbanned by the admin", func(h *catalog.Host) {
		if h.Standing == wire.Banned {
			h.Standing = wire.Gone
		}
		h.BanWaits, h.Share, h.Charges = false, 0, nil
		h.Strikes, h.Convictions, h.StalledMS = 0, 0, 0
	})
}

// confirmBans counts nothing towards the next pause, as the admin has seen to these.
func (k *Keeper) confirmBans(ctx context.Context, _ wire.Caller, choice wire.HostChoice) ([]identity.ID, error) {
	waiting := func(h catalog.Host) bool { return h.BanWaits }
	return k.changeChosen(ctx, choice, waiting, "host banned by the admin", func(h *catalog.Host) {
		h.Standing, h.SinceMS, h.BanWaits, h.Share = wire.Banned, time.Now().UnixMilli(), false, 0
	})
}

// writesAtOnce lets an order for thousands of hosts end within an admin's one call.
const writesAtOnce = 32

// changeChosen changes those of the chosen hosts to which an admin's order applies.
func (k *Keeper) changeChosen(ctx context.Context, choice wire.HostChoice, applies func(catalog.Host) bool, what string, change func(*catalog.Host)) ([]identity.ID, error) {
	if k.view.Load().Session == 0 || k.catalog.Sync(ctx) != nil {
		return nil, errNoQuorum
	}
	var hosts []catalog.Host
	if choice.All {
		hosts = k.catalog.Hosts()
	}
	for _, id := range choice.Hosts {
		h, ok := k.catalog.HostByID(id)
		if !ok {
			return nil, wire.Errorf(wire.NotFound, "no host has the ID %v; `holdfast status --json` lists them", id)
		}
		hosts = append(hosts, h)
	}
	hosts = slices.DeleteFunc(hosts, func(h catalog.Host) bool { return !applies(h) })
	err := eachOf(hosts, writesAtOnce, func(seen catalog.Host) error {
		_, err := k.catalog.UpdateHost(ctx, seen.Num, func(h *catalog.Host) error {
			if h.Peer.ID != seen.Peer.ID || !applies(*h) {
				return catalog.ErrConflict
			}
			change(h)
			return nil
		})
		if errors.Is(err, catalog.ErrConflict) {
			return nil // the same order has come by another keeper
		} else if err == nil {
			k.log.Info(what, "host", seen.Peer.ID.Short())
		}
		return err
	})
	if err != nil {
		return nil, wire.Errorf(wire.Unavailable, "record the order: %v", err)
	}
	changed := make([]identity.ID, len(hosts))
	for i, h := range hosts {
		changed[i] = h.Peer.ID
	}
	return changed, nil
}

// reportBans says when bans are paused, and why.
func (k *Keeper) reportBans(v *census.View, r *wire.SwarmReport) {
	var bans judge.Bans
	dayAgo := time.Now().Add(-k.deadline.Day())
	for h := range v.All() {
		h.Record.CountBan(&bans, dayAgo)
	}
	r.BannedShare, r.BansWaiting = bans.Recent.Fraction(), bans.Waiting
	if bans.Waiting > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d bans wait for the admin, since hosts with %.0f%% or more of the bytes were banned within a day. "+
			"Those hosts still lose each shelf that they fail. If they did lie, run `holdfast ban --waiting`; if the fault is ours, mend it and run `holdfast unban --all`",
			bans.Waiting, 100*judge.MaxBanned.Fraction()))
	} else if bans.Paused() {
		r.Warnings = append(r.Warnings, fmt.Sprintf("hosts with %.0f%% of the bytes were banned within a day, so further bans will wait for the admin; `holdfast unban` undoes any that were mistaken",
			100*r.BannedShare))
	}
}

// A surge is this much gone within a deadline. The target's churn takes 0.2% in
// that time, and its storm 5%. In a small swarm one host has more, and is no surge.
const (
	surgeShare = 3 * judge.Percent
	surgeHosts = 3
)

// reportGone warns of a surge of hosts that were declared gone. It goes by what they
// held, so that keys that hold nothing can neither raise the warning nor hide it.
func (k *Keeper) reportGone(v *census.View, r *wire.SwarmReport) {
	since := time.Now().Add(-time.Duration(k.deadline) - k.deadline.Grace()) // they are dated from when they fell silent
	hosts, share := 0, judge.Share(0)
	for h := range v.All() {
		if record := &h.Record; record.Standing == wire.Gone && record.Share > 0 && record.SinceMS > since.UnixMilli() {
			hosts, share = hosts+1, share+record.Share
		}
	}
	r.GoneShare = min(share.Fraction(), 1) // a seat that moved may have been lost twice
	if r.GoneSurge = hosts >= surgeHosts && share >= surgeShare; r.GoneSurge {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts with %.0f%% of the bytes were declared gone within the last %v, and their shelves move; if they are still running, check the keepers' network",
			hosts, 100*r.GoneShare, time.Duration(k.deadline)))
	}
}
