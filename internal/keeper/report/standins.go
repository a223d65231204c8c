package report

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// reportStandIns warns of the guests that hold invited seats, and of the invitations that hold too many seats of a group.
func (s *Service) reportStandIns(v *view.View, r *api.SwarmReport) {
	if !v.MayHaveStandIns() {
		return
	}
	var guestSeats, withGuests, dependent, overLimit int
	var example group.HostNum // of an invitation that is over its limit
	for rec := range s.Catalog.Groups() {
		standIns := v.Swarm.StandIns(rec)
		if len(standIns) == 0 || s.ContentsOf(rec).Files == 0 {
			continue
		}
		guests, surplus := 0, 0
		for _, i := range standIns {
			if h := v.Host(rec.Seats[i].Host); !h.Guest {
				surplus, example = surplus+1, max(example, h.Num)
			} else if !h.Retired() { // else the seat is counted as lost
				guests++
			}
		}
		guestSeats, withGuests, overLimit = guestSeats+guests, withGuests+min(1, guests), overLimit+min(1, surplus)
		if guests > 0 && v.InvitedHolders(rec) < rec.Code.K {
			dependent++
		}
	}
	if guestSeats > 0 {
		warning := fmt.Sprintf("guests stand in for invited hosts in %d seats of %d groups", guestSeats, withGuests)
		if dependent > 0 {
			warning += fmt.Sprintf(", and the files of %d of those would be lost if the guests left", dependent)
		}
		r.Warnings = append(r.Warnings, warning+". Each is replaced as soon as an invited host that is not in its group has room; "+
			"if this lasts, add hosts with a private invitation")
	}
	if overLimit > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("in %d groups one invitation, such as %q, holds more slots than a file can spare. "+
			"They move as soon as other hosts have room; if this lasts, add hosts with the other invitations",
			overLimit, v.Host(example).Record.Voucher.Peek().Name))
	}
}
