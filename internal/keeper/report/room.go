package report

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// reportRoom warns that the trash is taking the room for repairs, about a day of such outages before stores stop.
// It also warns if the room lies on too few hosts.
func (s *Service) reportRoom(v *view.View, r *api.SwarmReport) {
	if v.Room.Reserve > 0 && v.Room.Trash+v.Room.Withheld > 0 {
		s.warnOfTrash(v, v.Headroom(s.CurrentSettings()).Spare(), r)
	}
	for _, count := range v.Codes {
		if short := shelvesWithNoSpareHost(v, count); short > 0 {
			r.Warnings = append(r.Warnings, fmt.Sprintf("if one of the %d largest hosts were lost, its slots could not all be rebuilt: "+
				"the other hosts lack room for about %d shelves. Add a large host, or give a small one more space", count.Code.N, short))
		}
	}
}

// warnOfTrash takes the bytes that could still go to the trash before stores stop.
func (s *Service) warnOfTrash(v *view.View, spare int64, r *api.SwarmReport) {
	room := v.Room
	withheld := room.Withheld > max(0, spare)
	if withheld {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the trash is using up the room for repairs: hosts keep %v of it past its day, since %s",
			humanize.Bytes(uint64(room.Withheld)), whyWithheld(v)))
	}
	if room.Trash > max(0, spare) && (!withheld || room.Trash > room.Withheld) {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the trash is using up the room for repairs: each shelf that moves, as from a host that is away for over %v, "+
			"also keeps its old room for %v. If that goes on, stores stop, and then repairs. Add hosts or space, and keep restarts short",
			s.Deadline.Grace(), s.Deadline.Day()))
	}
}

func whyWithheld(v *view.View) string {
	switch {
	case 2*v.Room.Unanswered > v.Room.Withheld:
		return "too few keepers answer when they ask whether it may go. Start the keepers that are down, or remove them"
	case v.Phase != view.Complete:
		return "the keepers still wait for hosts, and until then release only the trash of groups that are whole. Bring those hosts back, or add hosts or space"
	}
	return "its groups lack slots, and may need it. Add hosts or space"
}

// shelvesWithNoSpareHost returns how many groups must have all their seats on the n largest hosts, and so could not replace
// one of those. A swarm of only n hosts has never had a spare one, and gives zero.
func shelvesWithNoSpareHost(v *view.View, count catalog.CodeCount) int64 {
	var fits []int64 // shelves, on each host
	for h := range v.All() {
		if h.Record.Standing != api.Good {
			continue
		} else if h.StatusAt.IsZero() {
			return 0 // It may be a large one.
		}
		fits = append(fits, int64(h.Shelves)+min(h.OwnFree()/max(1, v.Room.Shelf), count.Groups))
	}
	if len(fits) <= count.Code.N {
		return 0
	}
	slices.Sort(fits)
	short := count.Groups
	for _, shelves := range fits[:len(fits)-count.Code.N] {
		short -= shelves
	}
	return max(short, 0)
}
