package view

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

// HasStandIn reports whether a group breaks the rules on invitations; see [planner.Swarm.StandIns].
// A holder that is [Host.OutOfReach] is a stand-in too.
// No store is acknowledged from such a group.
func (v *View) HasStandIn(rec *group.Record) bool {
	return v.SeatsOutOfReach(rec) > 0 || len(v.Swarm.StandIns(rec)) > 0
}

// MayHaveStandIns reports false if no group can have a stand-in, so that none need be searched.
func (v *View) MayHaveStandIns() bool {
	awaitsSides := func(count catalog.CodeCount) bool { return v.Swarm.AwaitsSides(count.Code) }
	return v.Guests > 0 || v.Sides > 0 || slices.ContainsFunc(v.Codes, awaitsSides)
}

// InvitedSeats returns how many of a group's first seats are not for guests, if the network is closed.
func (v *View) InvitedSeats(code erasure.Code) int { return placement.InvitedSeats(code, v.Sides) }

// unsignedInvitations counts the invitations in force that have ever had a host, if the set is silent on sides.
// Hosts that are gone or banned count too, so that no outage stands in for the admin's word.
func (v *View) unsignedInvitations() int {
	if !v.Unsigned {
		return 0
	}
	seen := map[identity.InvitationID]bool{}
	for h := range v.All() {
		if h.Invitation != 0 {
			seen[h.Invitation] = true
		}
	}
	return len(seen)
}

// InvitedHolders returns how many of a group's seats are held by hosts in good standing that are not guests.
func (v *View) InvitedHolders(rec *group.Record) (n int) {
	for _, seat := range rec.Seats {
		if h := v.Host(seat.Host); h.Record.Standing == api.Good && !h.Guest {
			n++
		}
	}
	return n
}
