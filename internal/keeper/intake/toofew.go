package intake

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// CheckHosts says why no group could be opened now, if none could.
func (s *Service) CheckHosts(v *view.View) error {
	hosts, _ := s.draw(v, placement.Key{}, constraints{code: s.CodeForNewFiles(), room: slot.Align})
	return s.checkDraw(v, hosts, slot.Align)
}

// checkDraw says why a draw opens no group, if it does not. The store and `status` both go by it.
func (s *Service) checkDraw(v *view.View, hosts []placement.Host, room int64) error {
	if hosts == nil {
		return s.tooFewHosts(v, room)
	}
	for _, h := range hosts { // Every try leaves a record, and no operator is charged for one that fails here.
		if time.Since(s.hostChecks.refused.Get(h.Num)) < s.Deadline.Beat() {
			return s.busy("host " + s.HostName(h.Num) + " has just failed to make a shelf, and no other can take its seat")
		}
	}
	return nil
}

// tooFewHosts returns the refusal of a store for which no group can be opened. It names the rule that the
// swarm cannot meet. room is the bytes that the store needs on each host.
func (s *Service) tooFewHosts(v *view.View, room int64) error {
	code, members := s.CodeForNewFiles(), v.Shape()
	invited, invitedSeats := placement.WithoutGuests(members), v.InvitedSeats(code)
	if len(members) < code.N && (len(invited) == len(members) || len(invited) >= invitedSeats) {
		return rpc.Errorf(rpc.Busy, "a store needs %d hosts and the swarm has %d; add hosts", code.N, len(members))
	} else if len(invited) < invitedSeats {
		return rpc.Errorf(rpc.Busy, "a store needs %d hosts, of which %d must be invited, and the swarm has %d invited hosts and %d guests; "+
			"add hosts with a private invitation, such as invitation.txt", code.N, invitedSeats, len(invited), len(members)-len(invited))
	}

	w := constraints{code: s.CodeForNewFiles(), room: room}
	usable := slices.DeleteFunc(slices.Clone(invited), func(h placement.Host) bool { return s.gradeOf(v.Host(h.Num), w) == unusableHost })
	for _, side := range identity.EachSide(v.Sides) {
		if have := placement.HostsPerSide(usable)[side]; have < side.Seats(code) {
			return s.busy(fmt.Sprintf("a store needs %d hosts of side %v, and only %d can take one now; "+
				"add hosts or room on that side, or change the sides with `holdfast invitation sides`", side.Seats(code), side, have))
		}
	}
	fillsWith := func(newcomers int) bool {
		lax := *v
		lax.Limits.Newcomers = newcomers
		hosts, _ := s.draw(&lax, placement.Key{}, w)
		return hosts != nil
	}
	why := "too few hosts are answering and have room and link to spare"
	switch limits := v.Limits; {
	case v.Closed && len(usable) < invitedSeats:
		why += fmt.Sprintf(": a store needs %d invited hosts, and only %d of the %d can take one now", invitedSeats, len(usable), len(invited))
	case fillsWith(limits.Newcomers): // Hosts have failed this one store.
	case fillsWith(code.N):
		why += fmt.Sprintf(": new hosts may all have one owner, so together they take at most %d slots of a file until they have been here for %v", limits.Newcomers, s.Deadline.Day())
		if v.Generation.WentBack() && v.Phase != view.Complete {
			why += ", and a catalog that was lost takes every host for new until it has shown its shelves"
		}
	}
	return s.busy(why)
}

// EnoughHostsButForRoom reports whether a group could be filled if every host had room.
func (s *Service) EnoughHostsButForRoom(v *view.View) bool {
	_, worst := s.draw(v, placement.Key{}, constraints{code: s.CodeForNewFiles(), room: math.MinInt64})
	return worst != unusableHost
}
