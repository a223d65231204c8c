package view

import "github.com/ferrowood/holdfast/internal/format/group"

// OutOfReach reports whether some readers cannot call the host, though the keepers can. Its shelves are proved,
// and are sources for whoever can read them, but count towards nothing that readers are promised.
func (h *Host) OutOfReach() bool { return h.NeedsIPv4 || h.NeedsPublicAddr }

// SeatsOutOfReach returns how many of a group's seats are held by hosts that are [Host.OutOfReach].
func (v *View) SeatsOutOfReach(rec *group.Record) (n int) {
	for _, seat := range rec.Seats {
		if v.Host(seat.Host).OutOfReach() {
			n++
		}
	}
	return n
}
