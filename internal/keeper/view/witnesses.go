package view

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Keepers that are cut off may be replaced, and cannot learn of it. So that they deny no file that the new
// ones have acknowledged, each side needs a share of the same seats, and the two shares overlap:
//
//   - to deny a file, hosts with over two thirds of the witnesses' seats must have answered lately;
//   - to acknowledge one, a catalog that may have a rival must have been answered for half of the tally's.
//
// A host that the new keepers reach refuses the old ones, or tells them. The sixth that is to spare is for
// hosts that lie, and for the two lists being drawn at different times.

// WitnessedSince returns the latest time since which hosts with over two thirds of a list's seats have
// answered a ping. It is zero if there is none.
func (v *View) WitnessedSince(list group.Holders) time.Time {
	seats, total := seatsOf(list)
	var answered []*Host
	for h := range v.All() {
		if seats[h.Record.Peer.ID] > 0 {
			answered = append(answered, h)
		}
	}
	slices.SortFunc(answered, func(a, b *Host) int { return b.StatusAt.Compare(a.StatusAt) })
	var sum int64
	for _, h := range answered {
		if sum += seats[h.Record.Peer.ID]; 3*sum > 2*total {
			return h.StatusAt
		}
	}
	return time.Time{}
}

// LostWitnesses reports whether hosts with a third of the witnesses' seats have been given up.
func (v *View) LostWitnesses() bool {
	p := v.shareOf(v.Generation.Witnesses, func(h *Host) bool { return !h.Retired() })
	return p.Awaited > 0 && 3*p.Heard <= 2*p.Awaited
}

// Witnesses draws a list of them from the seats that each host holds. If none has a seat, each counts once.
// It has only hosts that have answered since a time, which may be zero.
func (v *View) Witnesses(seats map[identity.ID]int64, since time.Time) group.Holders {
	holders, hosts := map[identity.ID]int64{}, map[identity.ID]int64{}
	for h := range v.All() {
		if id := h.Record.Peer.ID; !h.StatusAt.Before(since) && h.Record.Standing != api.Banned {
			if holders[id] = seats[id]; !h.Retired() {
				hosts[id] = 1
			}
		}
	}
	if list := group.DrawHolders(holders); len(list) > 0 {
		return list
	}
	return group.DrawHolders(hosts)
}

// RivalMayDeny reports whether other keepers may be running with enough hosts to deny a file that these acknowledge.
// So they may if there is no tally to count by, as when a removed keeper signed it.
func (v *View) RivalMayDeny() bool {
	wait := v.Generation.Wait
	if !wait.MayHaveRival || wait.Over {
		return false
	}
	p := v.shareOf(wait.Tally.Holders, func(h *Host) bool { return !h.StatusAt.IsZero() })
	return p.Awaited == 0 || 2*p.Heard < p.Awaited
}

// shareOf counts a list's seats, and as heard those of the hosts that are ok.
func (v *View) shareOf(list group.Holders, ok func(*Host) bool) Progress {
	seats, total := seatsOf(list)
	p := Progress{Awaited: total}
	for h := range v.All() {
		if ok(h) {
			p.Heard += seats[h.Record.Peer.ID]
		}
	}
	return p
}

func seatsOf(list group.Holders) (seats map[identity.ID]int64, total int64) {
	seats = make(map[identity.ID]int64, len(list))
	for _, h := range list {
		seats[h.Host], total = h.Seats, total+h.Seats
	}
	return seats, total
}
