package report

import (
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// reportBans says when bans are paused, and why.
func (s *Service) reportBans(v *view.View, r *api.SwarmReport) {
	var bans judge.Bans
	dayAgo := v.Clock.Add(-s.Deadline.Day())
	for h := range v.All() {
		h.Record.CountBan(&bans, dayAgo)
	}
	r.BannedShare, r.BansWaiting = bans.Recent.Fraction(), bans.Waiting
	if bans.Waiting > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d bans wait for the admin, "+
			"since hosts with %.0f%% or more of the bytes were banned within a day. "+
			"Those hosts still lose each shelf that they fail. If they did lie, run `holdfast ban --waiting`; if the fault is ours, "+
			"fix it and run `holdfast unban --all`",
			bans.Waiting, 100*judge.MaxBanned.Fraction()))
	} else if bans.Paused() {
		r.Warnings = append(r.Warnings, fmt.Sprintf("hosts with %.0f%% of the bytes were banned within a day, "+
			"so further bans will wait for the admin; `holdfast unban` undoes any that were mistaken",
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
func (s *Service) reportGone(v *view.View, r *api.SwarmReport) {
	since := time.Now().Add(-time.Duration(s.Deadline) - s.Deadline.Grace()) // they are dated from when they fell silent
	hosts, share := 0, judge.Share(0)
	for h := range v.All() {
		if record := &h.Record; record.Standing == api.Gone && record.Share > 0 && record.SinceMS > since.UnixMilli() {
			hosts, share = hosts+1, share+record.Share
		}
	}
	r.GoneShare = min(share.Fraction(), 1) // a seat that moved may have been lost twice
	if r.GoneSurge = hosts >= surgeHosts && share >= surgeShare; r.GoneSurge {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts with %.0f%% of the bytes were declared gone within the last %v, "+
			"and their shelves move; if they are still running, check the keepers' network",
			hosts, 100*r.GoneShare, time.Duration(s.Deadline)))
	}
}

// reportWithheld warns of silent hosts that should have been declared gone by now, whatever the
// reason: probers reach them, no prober answers, or their keeper's clock stands still.
func (s *Service) reportWithheld(v *view.View, r *api.SwarmReport) {
	limit, seats := s.Deadline.VerdictLimit(), 0
	for h := range v.All() {
		if since, silent := h.Silence(); silent && h.Shelves > 0 && !h.Retired() && s.Age(since) > limit {
			r.VerdictsWithheld, seats = r.VerdictsWithheld+1, seats+h.Shelves
		}
	}
	if r.VerdictsWithheld > 0 && s.CanWrite(v) { // else the cause is known, and has its own warning
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts with %d seats have been silent for over %v and have not been declared gone, "+
			"so their shelves are neither proved nor moved; "+
			"if other hosts reach them, fix the keepers' network before they have been silent for %v",
			r.VerdictsWithheld, seats, limit.Round(time.Second), s.Deadline.DoubtLimit().Round(time.Second)))
	}
}

// suspectLinks names each keeper that finds the hosts of most of its seats slow. A link
// that carries pings and no proofs looks like that, and all else in a report then blames
// hosts. Hosts can feign it too, so it changes no verdict.
func suspectLinks(v *view.View) (warnings []string) {
	for _, keeper := range v.Keepers {
		var seats, slowSeats, slowHosts int
		for h := range v.All() {
			if h.Keeper != keeper.Peer.ID || !h.Answering() || h.Shelves == 0 {
				continue
			}
			if seats += h.Shelves; h.Standing() == api.Slow {
				slowSeats, slowHosts = slowSeats+h.Shelves, slowHosts+1
			}
		}
		if slowHosts >= surgeHosts && 2*slowSeats > seats {
			warnings = append(warnings, fmt.Sprintf("keeper %s finds %d hosts slow, with %d%% of the seats that it looks after; "+
				"if they serve readers well, its own link is at fault", keeper.Peer.Addr, slowHosts, 100*slowSeats/seats))
		}
	}
	return warnings
}
