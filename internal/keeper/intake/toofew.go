package intake

import (
	"fmt"
	"math"
	"time"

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
	invited, invitedSeats := placement.WithoutGuests(members), placement.InvitedSeats(code)
	if len(members) < code.N && (len(invited) == len(members) || len(invited) >= invitedSeats) {
		return rpc.Errorf(rpc.Busy, "a store needs %d hosts and the swarm has %d; add hosts", code.N, len(members))
	} else if len(invited) < invitedSeats {
		return rpc.Errorf(rpc.Busy, "a store needs %d hosts, of which %d must be invited, and the swarm has %d invited hosts and %d guests; "+
			"add hosts with a private invitation, such as invitation.txt", code.N, invitedSeats, len(invited), len(members)-len(invited))
	}

	w, usable := constraints{code: s.CodeForNewFiles(), room: room}, 0
	for _, h := range invited {
		if s.gradeOf(v.Host(h.Num), w) != unusableHost {
			usable++
		}
	}
	fillsWith := func(newcomers, perInvitation int) bool {
		lax := *v
		lax.Limits.Newcomers, lax.Limits.PerInvitation = newcomers, perInvitation
		hosts, _ := s.draw(&lax, placement.Key{}, w)
		return hosts != nil
	}
	why := "too few hosts are answering and have room and link to spare"
	switch limits := v.Limits; {
	case v.Closed && usable < invitedSeats:
		why += fmt.Sprintf(": a store needs %d invited hosts, and only %d of the %d can take one now", invitedSeats, usable, len(invited))
	case fillsWith(limits.Newcomers, limits.PerInvitation): // Hosts have failed this one store.
	case fillsWith(code.N, limits.PerInvitation):
		why += fmt.Sprintf(": new hosts may all have one owner, so together they take at most %d slots of a file until they have been here for %v", limits.Newcomers, s.Deadline.Day())
		if v.Generation.WentBack && v.Phase != view.Complete {
			why += ", and a catalog that was lost takes every host for new until it has shown its shelves"
		}
	case limits.PerInvitation > 0 && fillsWith(code.N, 0):
		return s.tooFewOutsideInvitation(v, w)
	}
	return s.busy(why)
}

// EnoughHostsButForRoom reports whether a group could be filled if every host had room.
func (s *Service) EnoughHostsButForRoom(v *view.View) bool {
	_, worst := s.draw(v, placement.Key{}, constraints{code: s.CodeForNewFiles(), room: math.MinInt64})
	return worst != unusableHost
}

// tooFewOutsideInvitation returns the refusal of a store that would give one invitation too many seats.
func (s *Service) tooFewOutsideInvitation(v *view.View, w constraints) error {
	var usable []placement.Host
	for h := range v.All() {
		if s.gradeOf(h, w) != unusableHost {
			usable = append(usable, h.Host)
		}
	}
	sizes, largest := placement.HostsPerInvitation(usable), placement.Host{}
	for _, h := range usable {
		if sizes[h.Invitation] > sizes[largest.Invitation] {
			largest = h
		}
	}
	return &rpc.Error{Code: rpc.Busy, RetryAfter: s.Deadline.Retry(), Message: fmt.Sprintf(
		"%d invitations are in use, so none may hold over %d slots of a file: a store needs %d hosts besides those of invitation %q, and only %d can take one now; "+
			"add guests or hosts of the other invitations, or leave only two in use with `holdfast invitation revoke`",
		len(placement.HostsPerInvitation(v.Shape())), v.Limits.PerInvitation, s.CodeForNewFiles().N-v.Limits.PerInvitation,
		v.Host(largest.Num).Record.Voucher.Peek().Name, len(usable)-sizes[largest.Invitation])}
}
