package view

import (
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// HasStandIn reports whether a group breaks the rules on invitations; see [planner.Swarm.StandIns].
// No store is acknowledged from such a group.
func (v *View) HasStandIn(rec *group.Record) bool { return len(v.Swarm.StandIns(rec)) > 0 }

// MayHaveStandIns reports false if no group can have a stand-in, so that none need be searched.
func (v *View) MayHaveStandIns() bool { return v.Guests > 0 || v.Swarm.LimitsInvitations() }

// InvitedHolders returns how many of a group's seats are held by hosts in good standing that are not guests.
func (v *View) InvitedHolders(rec *group.Record) (n int) {
	for _, seat := range rec.Seats {
		if h := v.Host(seat.Host); h.Record.Standing == api.Good && !h.Guest {
			n++
		}
	}
	return n
}
