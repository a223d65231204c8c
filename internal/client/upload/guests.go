package upload

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// Keys are free, so a store that avoids hostile guests one by one meets new ones on each try.
// Once guests have kept failing it, it asks for a group of invited hosts alone.

// maxGuestFailures is how many tickets guests may fail before that. It is more than one, since any host may
// fail by accident, and other operators cannot share the copy that the store then makes.
const maxGuestFailures = 2

// avoidsGuests reports whether the store's next offer asks for a group with no guests.
func (s *store) avoidsGuests() bool {
	return s.guestFailures >= maxGuestFailures || s.bad.has(anyGuest, guestsLied)
}

// noteFailedGuests counts a failed ticket, if a host at fault has a seat that guests may hold. Only the keeper knows
// whether it is one. In a group of one file, hosts have been replaced under the ticket already, so one ticket is enough.
func (d *delivery) noteFailedGuests() {
	set := d.core.Trust().Set()
	mayBeGuests := d.tried[min(len(d.tried), set.InvitedSeats(d.files[0].entry.Code)):]
	atFault := func(host rpc.Peer) bool { return d.bad.has(host.ID, hostFailed) }
	if !set.Closed || !slices.ContainsFunc(mayBeGuests, atFault) {
		return
	}
	if d.guestFailures++; d.offer.Alone {
		d.guestFailures = maxGuestFailures
	}
	if d.mismatched && d.guestFailures >= maxGuestFailures {
		d.bad.note(anyGuest, guestsLied, d.afterDeadline()) // The next stores avoid guests at once, since each spoiled try leaves a copy.
	}
}
