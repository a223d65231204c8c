package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Hosts returns the swarm's hosts as a keeper lists them. It tries until ctx ends.
func (n *Network) Hosts(ctx context.Context) (hosts []api.HostReport, _ error) {
	err := n.retryOrder(ctx, "the keepers have not listed their hosts", func(keepers *api.Keepers) error {
		report, err := api.Ask(ctx, keepers, api.Status, rpc.None{})
		hosts = report.Hosts
		return err
	})
	return hosts, err
}

// Census counts the hosts that can take a seat, and says what they are too few or too full for.
type Census struct {
	Invited      int `json:"hosts_invited"`
	Guests       int `json:"guests"`
	InvitedSeats int `json:"invited_seats"` // of each group; zero in an open network
	Seats        int `json:"seats"`         // of each group
	// Stops has a sentence for each thing that these hosts cannot do.
	Stops []string `json:"would_stop,omitempty"`
}

// censusOf counts hosts under a set that need not have been signed yet.
func censusOf(set identity.Set, hosts []api.HostReport) Census {
	c := Census{InvitedSeats: set.InvitedSeats(set.Code), Seats: set.Code.N}
	var invited []placement.Host
	for _, h := range hosts {
		if !takesSeats(h) || h.Room != nil && *h.Room == 0 {
			continue
		} else if set.Honours(h.InvitationID) {
			invited = append(invited, placement.Host{Invitation: h.InvitationID})
		} else {
			c.Guests++
		}
	}
	if c.Invited = len(invited); c.Invited < c.InvitedSeats {
		c.Stops = []string{
			fmt.Sprintf("Stores would be refused: each needs %d invited hosts, and there would be %d.", c.InvitedSeats, c.Invited),
			"Guests would stay in invited seats, with a warning, and a host in such a seat could not finish leaving.",
		}
	} else if most := placement.PerInvitation(set.Code, invited); set.Closed && most > 0 {
		fillable := 0
		for _, count := range placement.HostsPerInvitation(invited) {
			fillable += min(count, most)
		}
		if fillable < c.InvitedSeats || fillable+c.Guests < c.Seats {
			c.Stops = []string{fmt.Sprintf("Stores would be refused: with three or more invitations in use none may hold over %d seats of a group, and the others have too few hosts.", most)}
		}
	}
	if short := c.shelvesWithoutRoom(set, hosts); short > 0 {
		c.Stops = append(c.Stops, fmt.Sprintf("Stores would be refused: the invited hosts lack the room for about %d of the shelves that they would have to hold.", short))
	}
	return c
}

// shelvesWithoutRoom returns by how many shelves the invited seats would outnumber what invited hosts can hold. It is zero if that is unknown.
func (c Census) shelvesWithoutRoom(set identity.Set, hosts []api.HostReport) int64 {
	var all, capacity int64
	for _, h := range hosts {
		if all += int64(h.Shelves); !takesSeats(h) || !set.Honours(h.InvitationID) {
			continue
		} else if h.Room == nil {
			return 0
		}
		capacity += int64(h.Shelves) + *h.Room
	}
	return all*int64(c.InvitedSeats)/int64(c.Seats) - capacity
}

func takesSeats(h api.HostReport) bool { return h.Standing == api.Good || h.Standing == api.Slow }

// Revocation is what would follow from revoking an invitation.
type Revocation struct {
	Hosts   int `json:"hosts"`   // that would become guests
	Shelves int `json:"shelves"` // that they hold
	Census      // afterwards
}

// PlanRevocation works out what revoking an invitation would do to some hosts. It changes nothing.
func (n *Network) PlanRevocation(v PrivateInvitation, hosts []api.HostReport) Revocation {
	after, set := n.record, n.currentSet()
	after.revoke(v.ID)
	set.RevokedInvitations = after.RevokedInvitations
	plan := Revocation{Census: censusOf(set, hosts)}
	plan.Hosts, plan.Shelves = CountHostsOf(v.ID, hosts)
	return plan
}

// CountHostsOf counts the hosts of an invitation, or the guests if id is zero, and their shelves.
func CountHostsOf(id identity.InvitationID, all []api.HostReport) (hosts, shelves int) {
	for _, h := range all {
		if h.InvitationID == id && inSwarm(h) {
			hosts, shelves = hosts+1, shelves+h.Shelves
		}
	}
	return hosts, shelves
}

// inSwarm leaves out the hosts that are banned, and those that have left and hold nothing.
func inSwarm(h api.HostReport) bool {
	return h.Standing != api.Banned && (h.Shelves > 0 || !slices.Contains([]api.Standing{api.Gone, api.Leaving}, h.Standing))
}
