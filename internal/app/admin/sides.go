package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Side is one side's invitations in force, and their hosts that can take a seat.
type Side struct {
	Letter      string   `json:"side"`
	Invitations []string `json:"invitations"`
	Hosts       int      `json:"hosts"`
	Seats       int      `json:"seats"` // of each new group
}

// Sides returns those that this folder has signed, if any.
func (n *Network) Sides() identity.Sides { return n.record.Sides }

// SilentOnSides reports whether the network is closed, and this folder has signed neither sides nor their absence.
func (n *Network) SilentOnSides() bool { return n.currentSet().SilentOnSides() }

// SideOf returns the side of an invitation, as it is or would be once the network is closed.
func (n *Network) SideOf(id identity.InvitationID) identity.Side {
	return n.closedWith(n.record.Sides).SideOf(id)
}

// closedWith returns the newest set, as a closed network's with some sides or with none.
func (n *Network) closedWith(sides identity.Sides) identity.Set {
	set := n.currentSet()
	set.Closed, set.Sides, set.NoSides = true, sides, len(sides) == 0
	return set
}

// inForce returns the invitations that are not revoked: this folder's, and then those that only another copy of it knows.
func (n *Network) inForce(hosts []api.HostReport) []PrivateInvitation {
	all := slices.Clone(n.record.Invitations)
	for _, h := range hosts {
		if h.InvitationID != 0 && !slices.ContainsFunc(all, func(v PrivateInvitation) bool { return v.ID == h.InvitationID }) {
			all = append(all, PrivateInvitation{h.Invitation, h.InvitationID})
		}
	}
	return slices.DeleteFunc(all, n.IsRevoked)
}

// DescribeSides returns the invitations and hosts of each of some sides.
func (n *Network) DescribeSides(sides identity.Sides, hosts []api.HostReport) []Side {
	set, sizes, described := n.closedWith(sides), hostsWithRoom(hosts), []Side{}
	for _, side := range identity.EachSide(sides.Count()) {
		described = append(described, Side{Letter: side.String(), Invitations: []string{}, Seats: side.Seats(set.Code)})
	}
	for _, v := range n.inForce(hosts) {
		if number := set.SideOf(v.ID).Number; number > 0 {
			side := &described[number-1]
			side.Invitations, side.Hosts = append(side.Invitations, v.Name), side.Hosts+sizes[v.ID]
		}
	}
	return described
}

// hostsWithRoom counts each invitation's hosts that can take a seat now.
func hostsWithRoom(hosts []api.HostReport) map[identity.InvitationID]int {
	sizes := map[identity.InvitationID]int{}
	for _, h := range hosts {
		if takesSeatsNow(h) {
			sizes[h.InvitationID]++
		}
	}
	return sizes
}

// ProposeSides returns the fewest sides under which nothing would stop, with their hosts shared out as evenly as it can.
// It returns none if it finds no such sides.
func (n *Network) ProposeSides(ctx context.Context, hosts []api.HostReport) identity.Sides {
	sizes, invitations := hostsWithRoom(hosts), n.inForce(hosts)
	slices.SortStableFunc(invitations, func(a, b PrivateInvitation) int { return cmp.Compare(sizes[b.ID], sizes[a.ID]) })
	for count := 2; count <= min(len(invitations), identity.MaxSides); count++ {
		sides, totals := make(identity.Sides, count), make([]int, count)
		for _, v := range invitations {
			smallest := slices.Index(totals, slices.Min(totals))
			sides[smallest], totals[smallest] = append(sides[smallest], v.ID), totals[smallest]+sizes[v.ID]
		}
		if census, err := n.PlanSides(ctx, withoutFirst(sides), hosts); err == nil && len(census.Stops) == 0 {
			return sides[1:]
		}
	}
	return nil
}

// withoutFirst puts every side's invitations in order, and returns the sides as a set lists them.
func withoutFirst(all identity.Sides) identity.Sides {
	for _, side := range all {
		slices.Sort(side)
	}
	return all[1:]
}

// FindSides returns the sides that have the invitations of some names. Any that is not named goes to the first.
func (n *Network) FindSides(names [][]string, hosts []api.HostReport) (identity.Sides, error) {
	if len(names) < 2 {
		return nil, usagef("name the invitations of two or more sides, such as `default,lab university`")
	}
	sides, invitations, named := make(identity.Sides, len(names)), n.inForce(hosts), map[string]bool{}
	for i, side := range names {
		for _, name := range side {
			at := slices.IndexFunc(invitations, func(v PrivateInvitation) bool { return v.Name == name })
			if at < 0 {
				return nil, usagef("no invitation in force is named %.80q: see `holdfast invitation list`", name)
			} else if named[name] {
				return nil, usagef("invitation %s is named twice, and can be on only one side", name)
			}
			sides[i], named[name] = append(sides[i], invitations[at].ID), true
		}
	}
	return withoutFirst(sides), nil
}

// PlanSides works out what some sides, or none, would do to some hosts once the network is closed. It changes nothing.
func (n *Network) PlanSides(ctx context.Context, sides identity.Sides, hosts []api.HostReport) (Census, error) {
	set := n.closedWith(sides)
	if err := checkSides(sides, set.Code); err != nil {
		return Census{}, usagef("%v", err)
	}
	census := n.preview(ctx, set, hosts)
	for _, code := range set.EarlierCodes {
		if err := checkSides(sides, code); err != nil {
			census.Stops = append(census.Stops, fmt.Sprintf("One invitation could take the files that are stored under an earlier code: %v.", err))
		}
	}
	return census, nil
}

// checkSides fails if there are sides, and they cannot protect the files of a code.
func checkSides(sides identity.Sides, code erasure.Code) error {
	if len(sides) > 0 && identity.SidedSeats(code, sides.Count()) == 0 {
		return fmt.Errorf("a file of %d slots that needs %d cannot survive the loss of one of %d sides; `holdfast invitation sides` signs more sides, or none",
			code.N, code.K, sides.Count())
	}
	return sides.Validate()
}

// SetSides signs a set with some sides, or with the word that there are none, unless the newest says so already. The caller announces it.
func (n *Network) SetSides(sides identity.Sides) error {
	r := n.record
	r.Sides, r.NoSides, r.SidesChosen = sides, len(sides) == 0, true
	return n.rewrite(r)
}

// checkSidesChosen fails if one more invitation would be the third of a network that has no sides only because it began with one.
// With three, an admin may well take it that no one of them can destroy a file.
func (n *Network) checkSidesChosen(hosts []api.HostReport) error {
	if n.record.NoSides && !n.record.SidesChosen && len(n.inForce(hosts)) >= 2 {
		return usagef("before a third invitation, say whether sides are to keep each from taking a file: see `holdfast invitation sides --dir %s`. "+
			"To go without them for now, give `invitation add` --no-sides", n.dir)
	}
	return nil
}

// AcceptNoSides notes the admin's word that a network which began without sides may stay so. The next change saves it.
func (n *Network) AcceptNoSides() error {
	if !n.record.NoSides {
		return usagef("this network's set does not say that it has no sides: only `holdfast invitation sides --none` changes that")
	}
	n.record.SidesChosen = true
	return nil
}
