package report

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// findStandIns notes the seats that break the rules on invitations.
func (m *misplacement) findStandIns(v *view.View) {
	for _, i := range v.Swarm.StandIns(m.rec) {
		if h := v.Host(m.rec.Seats[i].Host); !h.Guest {
			m.overInvited = max(m.overInvited, h.Num)
		} else if !h.Retired() { // else the seat is counted as lost
			m.guests++
		}
	}
	m.needsGuests = m.guests > 0 && v.InvitedHolders(m.rec) < m.rec.Code.K
}

// standInCounts sums up the stand-ins of many groups.
type standInCounts struct {
	guestSeats, withGuests, dependent, overLimit int
	example                                      group.HostNum // of an invitation that is over its limit
}

func (c *standInCounts) add(m misplacement) {
	c.guestSeats, c.withGuests = c.guestSeats+m.guests, c.withGuests+min(1, m.guests)
	if m.needsGuests {
		c.dependent++
	}
	if m.overInvited != group.Vacant {
		c.overLimit, c.example = c.overLimit+1, max(c.example, m.overInvited)
	}
}

// report warns of the guests that hold invited seats, and of the invitations that hold too many seats of a group.
func (c standInCounts) report(v *view.View, r *api.SwarmReport) {
	if c.guestSeats > 0 {
		warning := fmt.Sprintf("guests stand in for invited hosts in %d seats of %d groups", c.guestSeats, c.withGuests)
		if c.dependent > 0 {
			warning += fmt.Sprintf(", and the files of %d of those would be lost if the guests left", c.dependent)
		}
		r.Warnings = append(r.Warnings, warning+". Each is replaced as soon as an invited host that is not in its group has room; "+
			"if this lasts, add hosts with a private invitation")
	}
	if c.overLimit > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("in %d groups one invitation, such as %q, holds more slots than a file can spare. "+
			"They move as soon as other hosts have room; if this lasts, add hosts with the other invitations",
			c.overLimit, v.Host(c.example).Record.Voucher.Peek().Name))
	}
}
