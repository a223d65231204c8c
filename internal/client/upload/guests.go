package upload

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// Keys are free, so a store that avoids hostile guests one by one meets new ones on each try.
// Once guests have kept failing it, it asks for a group of invited hosts alone.

// maxGuestFailures is how many tickets guests may fail before that. It is more than one, since any host may
// fail by accident, and other operators cannot share the copy that the store then makes.
const maxGuestFailures = 2

// guestLies remembers that guests have kept a store from ending with false fingerprints. The client's next
// stores then avoid guests from their first try, since each try that is spoiled leaves a copy.
type guestLies struct {
	last atomic.Pointer[time.Time]
}

func (l *guestLies) note() { l.last.Store(new(time.Now())) }

func (l *guestLies) within(d time.Duration) bool {
	last := l.last.Load()
	return last != nil && time.Since(*last) < d
}

// avoidsGuests reports whether the store's next offer asks for a group with no guests.
func (s *store) avoidsGuests() bool {
	return s.guestFailures >= maxGuestFailures || s.uploader.guestLies.within(time.Duration(s.core.Trust().Set().Deadline))
}

// noteFailedGuests counts a failed ticket, if a host at fault has a seat that guests may hold. Only the keeper knows
// whether it is one. In a group of one file, hosts have been replaced under the ticket already, so one ticket is enough.
func (d *delivery) noteFailedGuests() {
	set := d.core.Trust().Set()
	mayBeGuests := d.tried[min(len(d.tried), set.InvitedSeats(d.files[0].entry.Code)):]
	atFault := func(host rpc.Peer) bool { return slices.Contains(d.avoided, host.ID) }
	if !set.Closed || !slices.ContainsFunc(mayBeGuests, atFault) {
		return
	}
	if d.guestFailures++; d.offer.Alone {
		d.guestFailures = maxGuestFailures
	}
	if d.mismatched && d.guestFailures >= maxGuestFailures {
		d.uploader.guestLies.note()
	}
}
