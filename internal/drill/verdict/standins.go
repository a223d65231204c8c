package verdict

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// changesInvitation reports whether a shelf went to a host of another invitation, or between a guest and an invited
// host. To replace a stand-in with another of its own kind mends nothing, so that is no excuse.
func (h *history) changesInvitation(old *holding, newer []*holding) bool {
	invitationOf, _ := h.invitations()
	return slices.ContainsFunc(newer, func(c *holding) bool { return invitationOf[c.host] != invitationOf[old.host] })
}

// invitations returns the invitation of each host that has one, and the set of them.
func (h *history) invitations() (of map[string]string, inUse map[string]bool) {
	of, inUse = map[string]string{}, map[string]bool{}
	for _, node := range h.Nodes {
		if node.Invitation != "" {
			of[node.Name], inUse[node.Invitation] = node.Invitation, true
		}
	}
	return of, inUse
}

// invitedSeats returns how many of a group's seats a closed network keeps for invited hosts.
func (h *history) invitedSeats() int { return h.run.N - (h.run.N-h.run.K)/2 }

// tooFewInvited returns when a closed network's fit hosts could not fill those seats. A guest stands in only for a repair.
func (h *history) tooFewInvited() record.Spans {
	invitationOf, _ := h.invitations()
	var unfit []record.Spans
	for host := range invitationOf {
		unfit = append(unfit, h.unfit(host))
	}
	return record.AtLeast(max(len(unfit)-h.invitedSeats()+1, 1), unfit...).Prolong(h.grace)
}

// stoodIn reports whether a closed network's rules denied a host its seat, so that keepers had to move a good shelf:
// it is a guest and the seat is an invited one, or three invitations are in use and its own had over n−k seats.
// For a guest, the guests' seats count together with those of any one invitation.
// before and after are the reports between which it lost the seat.
func (h *history) stoodIn(host string, index int, before, after record.Seats) bool {
	invitationOf, inUse := h.invitations()
	own, spare := invitationOf[host], h.run.N-h.run.K
	if own == "" && len(inUse) > 0 && index < h.invitedSeats() {
		return true
	}
	for invitation := range inUse {
		counts := func(host string) bool {
			return host != "" && (invitationOf[host] == own || own == "" && invitationOf[host] == invitation)
		}
		seats := 0
		for i := range after.Hosts {
			if i == index || counts(before.Hosts[i]) || counts(after.Hosts[i]) {
				seats++
			}
		}
		if len(inUse) >= 3 && seats > spare {
			return true
		}
	}
	return false
}
