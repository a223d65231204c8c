package view

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

// OutOfReach reports whether some readers cannot call the host, though the keepers can. Its shelves are proved,
// and are sources for whoever can read them, but count towards nothing that readers are promised.
func (h *Host) OutOfReach() bool { return h.NeedsIPv4 || h.NeedsPublicAddr }

// lastResort reports whether the host would be answering, if it were not out of reach.
func (h *Host) lastResort() bool { return h.Record.TakesRepairs() && h.Reachable() && !h.Answering() }

// SeatsOutOfReach returns how many of a group's seats are held by hosts that are [Host.OutOfReach].
func (v *View) SeatsOutOfReach(rec *group.Record) (n int) {
	for _, seat := range rec.Seats {
		if v.Host(seat.Host).OutOfReach() {
			n++
		}
	}
	return n
}

// poolForRepairs returns [View.Pool], which has the answering hosts, with those of last resort added. These have no say in what is typical.
func (v *View) poolForRepairs(answering []placement.Host, typicals *placement.Typicals) *placement.Pool {
	var added []*Host
	onMachine := map[string]int{}
	for h := range v.All() {
		if h.lastResort() {
			added = append(added, h)
			onMachine[h.Machine]++
		}
	}
	if len(added) == 0 {
		return v.Pool
	}
	hosts := slices.Clip(answering)
	for _, h := range added {
		h.Weight = placement.Weigh(h.means(onMachine[h.Machine]-1), typicals[h.Side.Number])
		hosts = append(hosts, h.Host)
	}
	return placement.NewPool(hosts)
}
