package view

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
)

// Keepers that are cut off may be replaced, and cannot learn of it. So that they deny no file that the new
// ones have acknowledged, each side needs a share of the same seats, and the two shares overlap:
//
//   - to deny a file, hosts with over two thirds of the witnesses' seats must have answered lately;
//   - to acknowledge one, a catalog that may have a rival must have been answered for half of the tally's,
//     and so long ago that the rival's last answers from those hosts no longer count.
//
// A host that the new keepers reach refuses the old ones, or tells them. The sixth that is to spare is for
// hosts that lie, and for the two lists being drawn at different times.
//
// Guests may hold more than that sixth, and may all lie by answering both sides. So the hosts that have
// answered the new keepers must also have a third of the seats without them.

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

// MissedWitnesses returns those that have not answered since a time, if they have a third of the seats or more.
func (v *View) MissedWitnesses(since time.Time) group.Holders {
	list, answered := v.Generation.Witnesses, map[identity.ID]bool{}
	if v.WitnessedSince(list).After(since) {
		return nil
	}
	for h := range v.All() {
		answered[h.Record.Peer.ID] = h.StatusAt.After(since)
	}
	return slices.DeleteFunc(slices.Clone(list), func(h group.Holder) bool { return answered[h.Host] })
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
	return v.rivalMayHaveSeats() || v.Counted < v.rival.until && v.Generation.Word.State != catalog.Given
}

// rivalTimer is for the time in which other keepers have lost their hosts to these, and still go by earlier answers.
type rivalTimer struct {
	possible bool          // at the last count
	until    time.Duration // a steady time
}

// TimeRival must follow each count of the hosts. restoring means that this keeper is from a backup, which the catalog has yet to record.
func (v *View) TimeRival(d settings.Deadline, restoring bool) {
	// A host is given our mark with the ping after the first that it answers, or after the next if a generation has begun.
	const beatsToTell = 3
	possible := v.mayHaveRival()
	if restoring || possible && !v.rival.possible || v.rivalMayHaveSeats() {
		v.rival.until = v.Counted + beatsToTell*d.Beat() + d.HeardLately()
	}
	v.rival.possible = possible
}

func (v *View) mayHaveRival() bool { return v.Generation.Wait.MayHaveRival && !v.Generation.Wait.Over }

func (v *View) rivalMayHaveSeats() bool {
	holders := v.Generation.Wait.Tally.Holders
	return v.mayHaveRival() && (len(holders) == 0 || v.missesHalfOf(holders) || v.reliesOnGuestsIn(holders))
}

// reliesOnGuestsIn reports whether guests and the hosts that have never answered together have over two thirds of a list's seats.
func (v *View) reliesOnGuestsIn(list group.Holders) bool {
	p := v.shareOf(list, func(h *Host) bool { return !h.Guest && !h.StatusAt.IsZero() })
	return 3*p.Heard < p.Awaited
}

// awaitsWitnesses reports whether a wait must go on although its tally names no host, as in a swarm that has no file.
func (v *View) awaitsWitnesses() bool {
	return v.mayHaveRival() && len(v.Generation.Wait.Tally.Holders) == 0 && v.missesHalfOf(v.Generation.Witnesses)
}

// missesHalfOf reports whether hosts with over half of a list's seats have never answered.
func (v *View) missesHalfOf(list group.Holders) bool {
	p := v.shareOf(list, func(h *Host) bool { return !h.StatusAt.IsZero() })
	return 2*p.Heard < p.Awaited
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
