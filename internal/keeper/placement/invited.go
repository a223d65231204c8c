package placement

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// InvitedSeats returns how many of a group's first seats a closed network keeps from guests.
func InvitedSeats(code erasure.Code) int { return identity.Set{Closed: true}.InvitedSeats(code) }

// MaySit reports false for a guest and a seat that is for invited hosts.
func (h Host) MaySit(code erasure.Code, index int) bool {
	return !h.Guest || index >= InvitedSeats(code)
}

// WithoutGuests returns a copy of hosts with only those that may have any seat.
func WithoutGuests(hosts []Host) []Host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return h.Guest })
}

// HostsPerInvitation counts the hosts of each invitation that has any.
func HostsPerInvitation(hosts []Host) map[identity.InvitationID]int {
	sizes := map[identity.InvitationID]int{}
	for _, h := range hosts {
		if h.Invitation != 0 {
			sizes[h.Invitation]++
		}
	}
	return sizes
}

// leastInvitations is how many invitations must be in use for each to be limited.
const leastInvitations = 3

// PerInvitation returns [Limits.PerInvitation] for a swarm. An invitation can leak, so it gets no more seats
// than a file can spare. Under a code with little redundancy that takes more than three invitations:
// at 12 of 16, three could never fill the 14 invited seats, however many hosts they had.
func PerInvitation(code erasure.Code, hosts []Host) int {
	inUse, spare := len(HostsPerInvitation(hosts)), code.N-code.K
	if inUse < leastInvitations || inUse*spare < InvitedSeats(code) {
		return 0
	}
	return spare
}

// SafestFirst returns the ways to apply the limit on an invitation, in the order in which to try them.
// Whoever has a leaked invitation can bring guests too, so at first they count as part of every invitation.
func (l Limits) SafestFirst() []Limits {
	if l.PerInvitation == 0 {
		return []Limits{l}
	}
	safest := l
	safest.CountGuests = true
	return []Limits{safest, l}
}

// admitsInvitation is the part of [Limits.Admits] that limits each invitation.
func (l Limits) admitsInvitation(seated []Host, h Host) bool {
	atLimit := func(member Host) bool {
		seats := 0
		for _, s := range seated {
			if s.Invitation == member.Invitation || s.Guest && l.CountGuests {
				seats++
			}
		}
		return member.Invitation != 0 && seats >= l.PerInvitation
	}
	switch {
	case l.PerInvitation == 0:
		return true
	case h.Guest:
		return !l.CountGuests || !slices.ContainsFunc(seated, atLimit)
	}
	return !atLimit(h)
}
