package report

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// findStandIns notes the seats that break the rules on invitations.
func (m *misplacement) findStandIns(v *view.View) {
	for i, seat := range m.rec.Seats {
		switch h := v.Host(seat.Host); {
		case h.MaySit(m.rec.Code, i) || h.Retired(): // A retired host's seat is counted as lost.
		case h.Guest:
			m.guests++
		default:
			m.ofOtherSide++
		}
	}
	m.needsGuests = m.guests > 0 && v.InvitedHolders(m.rec) < m.rec.Code.K
}

// standInCounts sums up the stand-ins of many groups.
type standInCounts struct {
	guestSeats, withGuests, dependent int
	sideSeats, withOtherSide, exposed int
	example                           group.HostNum // of an invitation that could take a group's files
}

func (c *standInCounts) add(m misplacement) {
	c.guestSeats, c.withGuests = c.guestSeats+m.guests, c.withGuests+min(1, m.guests)
	if m.needsGuests {
		c.dependent++
	}
	c.sideSeats, c.withOtherSide = c.sideSeats+m.ofOtherSide, c.withOtherSide+min(1, m.ofOtherSide)
	if m.exposedTo != group.Vacant {
		c.exposed, c.example = c.exposed+1, max(c.example, m.exposedTo)
	}
}

// report warns of stand-ins, and of the groups whose files one invitation could take in spite of the rules.
func (c standInCounts) report(v *view.View, r *api.SwarmReport) {
	if c.guestSeats > 0 {
		warning := fmt.Sprintf("guests stand in for invited hosts in %d seats of %d groups", c.guestSeats, c.withGuests)
		if c.dependent > 0 {
			warning += fmt.Sprintf(", and the files of %d of those would be lost if the guests left", c.dependent)
		}
		r.Warnings = append(r.Warnings, warning+". Each is replaced as soon as an invited host that is not in its group has room; "+
			"if this lasts, add hosts with a private invitation")
	}
	if c.sideSeats > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("hosts stand in for those of another side in %d seats of %d groups. Each is replaced as soon as a host "+
			"of the right side that is not in its group has room; if this lasts, add hosts on the smaller side", c.sideSeats, c.withOtherSide))
	}
	if r.GroupsExposed = c.exposed; c.exposed > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("in %d groups one invitation, such as %q, holds more slots than a file can spare, alone or with the guests, "+
			"so whoever has it could destroy those files; if this lasts, see `holdfast invitation sides`", c.exposed, v.Host(c.example).Record.Voucher.Peek().Name))
	}
}
