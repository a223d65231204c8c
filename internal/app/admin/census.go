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

// HostsIfRunning is [Network.Hosts] for a command that also works before the keepers have started. It asks once, and returns none if that fails.
func (n *Network) HostsIfRunning(ctx context.Context) []api.HostReport {
	if !n.askForSet(ctx, 0).hasSet() {
		return nil
	}
	client := rpc.NewClient(n.self, rpc.ClientOptions{})
	defer client.Close()
	report, _ := api.Ask(ctx, api.NewKeepers(client, n.Invitation().Keepers), api.Status, rpc.None{})
	return report.Hosts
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
	invitations, onSide := map[identity.InvitationID]bool{}, map[identity.Side]int{}
	for _, h := range hosts {
		invited := set.Honours(h.InvitationID)
		if invited {
			invitations[h.InvitationID] = true
		}
		if takesSeatsNow(h) && invited {
			c.Invited++
			onSide[set.SideOf(h.InvitationID)]++
		} else if takesSeatsNow(h) {
			c.Guests++
		}
	}
	if c.Invited < c.InvitedSeats {
		c.stop("each needs %d invited hosts, and there would be %d.", c.InvitedSeats, c.Invited)
		c.Stops = append(c.Stops, "Guests would stay in invited seats, with a warning, and a host in such a seat could not finish leaving.")
	}
	if set.SilentOnSides() && placement.WasLimited(set.Code, len(invitations)) {
		c.stop("%d invitations have had hosts, so `holdfast invitation sides` must first sign sides, or that there are none.", len(invitations))
	}
	invited := func(h api.HostReport) bool { return set.Honours(h.InvitationID) }
	if short := c.shelvesWithoutRoom(c.InvitedSeats, hosts, invited); short > 0 {
		c.stop("the invited hosts lack the room for about %d of the shelves that they would have to hold.", short)
	}
	for _, side := range identity.EachSide(set.SidesInForce()) {
		seats, onIt := side.Seats(set.Code), func(h api.HostReport) bool { return set.SideOf(h.InvitationID) == side }
		if onSide[side] < seats {
			c.stop("each needs %d hosts of side %v, and there would be %d.", seats, side, onSide[side])
		} else if short := c.shelvesWithoutRoom(seats, hosts, onIt); short > 0 {
			c.stop("side %v lacks the room for about %d of the shelves that it would have to hold.", side, short)
		}
	}
	return c
}

// preview is [censusOf], and then asks a keeper whether it would admit a file under the set. Only a keeper knows the hosts' links and disks.
func (n *Network) preview(ctx context.Context, set identity.Set, hosts []api.HostReport) Census {
	c := censusOf(set, hosts)
	if len(c.Stops) > 0 || !set.Closed {
		return c
	}
	var limit api.Limit
	err := n.retryOrder(ctx, "no keeper has answered", func(keepers *api.Keepers) (err error) {
		limit, err = api.Ask(ctx, keepers, api.PreviewSet, set)
		return err
	})
	if err != nil {
		c.Stops = append(c.Stops, fmt.Sprintf("It is not known whether stores would go on: %v.", err))
	} else if limit != "" {
		c.stop("with each seat on a host that may have it, the swarm would be at the limit of the %s %s.", limit.Owner(), limit)
	}
	return c
}

func (c *Census) stop(why string, args ...any) {
	c.Stops = append(c.Stops, "Stores would be refused: "+fmt.Sprintf(why, args...))
}

// shelvesWithoutRoom returns by how many shelves some seats of each group would outnumber what the hosts that may have them can hold.
// It is zero if that is unknown.
func (c Census) shelvesWithoutRoom(seats int, hosts []api.HostReport, maySit func(api.HostReport) bool) int64 {
	var all, capacity int64
	for _, h := range hosts {
		if all += int64(h.Shelves); !takesSeats(h) || !maySit(h) {
			continue
		} else if h.Room == nil {
			return 0
		}
		capacity += int64(h.Shelves) + *h.Room
	}
	return all*int64(seats)/int64(c.Seats) - capacity
}

func takesSeatsNow(h api.HostReport) bool { return takesSeats(h) && (h.Room == nil || *h.Room != 0) }

func takesSeats(h api.HostReport) bool { return h.Standing == api.Good || h.Standing == api.Slow }

// Revocation is what would follow from revoking an invitation.
type Revocation struct {
	Hosts   int `json:"hosts"`   // that would become guests
	Shelves int `json:"shelves"` // that they hold
	Census      // afterwards
}

// PlanRevocation works out what revoking an invitation would do to some hosts. It changes nothing.
func (n *Network) PlanRevocation(ctx context.Context, v PrivateInvitation, hosts []api.HostReport) Revocation {
	after, set := n.record, n.currentSet()
	after.revoke(v.ID)
	set.RevokedInvitations = after.RevokedInvitations
	plan := Revocation{Census: n.preview(ctx, set, hosts)}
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
