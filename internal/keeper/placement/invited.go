package placement

import (
	"cmp"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// InvitedSeats returns how many of a group's first seats a closed network with so many sides keeps from guests.
func InvitedSeats(code erasure.Code, sides int) int {
	return max(identity.Set{Closed: true}.InvitedSeats(code), identity.SidedSeats(code, sides))
}

// MaySit is [identity.Trust.MaySit] for a host whose voucher the keeper has opened.
func (h Host) MaySit(code erasure.Code, index int) bool {
	return (!h.Guest || index >= InvitedSeats(code, 0)) && h.Side.MaySit(code, index)
}

// WithoutGuests returns a copy of hosts with only those that are invited, or in an open network.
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

// HostsPerSide counts the hosts of each side that has any.
func HostsPerSide(hosts []Host) map[identity.Side]int {
	sizes := map[identity.Side]int{}
	for _, h := range hosts {
		if h.Side.Number != 0 {
			sizes[h.Side]++
		}
	}
	return sizes
}

// WasLimited reports whether the releases before sides gave no invitation over n−k seats of a group, with so many in use.
// That took three, or more under a code with little redundancy. Such a network must not go on without its admin's word on sides.
func WasLimited(code erasure.Code, invitations int) bool {
	return invitations >= 3 && invitations*(code.N-code.K) >= InvitedSeats(code, 0)
}

// A block is some seats of a draw, and the hosts that may have them.
type block struct {
	seats []int // counted from the first of the draw
	takes func(Host) bool
}

// blocks divides a draw of some seats, in the order in which to fill them. Those that the fewest hosts may have go first,
// so that no other host uses up a region, a machine or the newcomers' share that they need.
// A draw that adds to a group is one block, since only the caller knows which seats are empty.
func (p *Pool) blocks(l Limits, seated, count int) []block {
	var blocks []block
	free, invited := block{takes: func(Host) bool { return true }}, block{takes: func(h Host) bool { return !h.Guest }}
	sides := identity.EachSide(l.Sides)
	slices.SortStableFunc(sides, func(a, b identity.Side) int { return cmp.Compare(p.olderOn[a.Number], p.olderOn[b.Number]) })
	for _, side := range sides {
		blocks = append(blocks, block{takes: func(h Host) bool { return h.Side == side }})
	}
	for i := range count {
		b := &free
		if seated == 0 && i < l.SidedSeats {
			b = &blocks[slices.Index(sides, identity.SideOfSeat(i, l.Sides))]
		} else if seated == 0 && i < l.InvitedSeats {
			b = &invited
		}
		b.seats = append(b.seats, i)
	}
	return append(blocks, invited, free)
}

// fill gives each seat of some blocks to the host that next returns, which is told of all that have seats so far.
func fill(blocks []block, seated []Host, count int, next func(b int, seated []Host) (Host, bool)) ([]Host, bool) {
	all, chosen := slices.Clone(seated), make([]Host, count)
	for b := range blocks {
		for _, seat := range blocks[b].seats {
			h, found := next(b, all)
			if !found {
				return nil, false
			}
			all, chosen[seat] = append(all, h), h
		}
	}
	return chosen, true
}
