package intake

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// senders decides who may send a file that others are sending too. Waiting for them
// saves a second copy, but they may have died, or never meant to send it. So each
// operator has one turn at a file, as long as sending it would take, in which others
// wait for it. The ticket table's lock guards it.
type senders struct {
	tickets map[slot.Entry][]*ticket // by the whole entry, as nothing has checked its root yet
	turns   recent.Times[turn]       // when each began, which is when another first waited
}

type turn struct {
	entry    slot.Entry
	operator identity.ID
}

func (s *senders) add(entry slot.Entry, t *ticket) {
	entry = senderKey(entry)
	s.tickets[entry] = append(s.tickets[entry], t)
}

func (s *senders) remove(entry slot.Entry, t *ticket) {
	entry = senderKey(entry)
	if s.tickets[entry] = slices.DeleteFunc(s.tickets[entry], func(other *ticket) bool { return other == t }); len(s.tickets[entry]) == 0 {
		delete(s.tickets, entry)
	}
}

// ahead returns a ticket that an operator must wait for, or nil if it may send the
// file. More tickets, or newer ones, buy another operator no time. Its own each have
// a turn, since many clients may share one key.
//
// The keeper's own wait for a group does not use up a turn, as nothing can be sent meanwhile.
// A turn is also longer by proofTime once its commit has begun. It is then a host that is
// slow, and each sender that was let in would leave a copy that the others must keep. So it is once the sender
// has asked for another host, but only to its own operator, as no other may count on a copy that it insists on.
func (s *senders) ahead(entry slot.Entry, operator identity.ID, length, proofTime time.Duration) *ticket {
	for _, t := range s.tickets[senderKey(entry)] {
		began := t.claimed
		if t.operator != operator {
			began = s.turnBegan(turn{entry, t.operator})
		}
		if t.reservedBy != nil { // A keeper too has one turn, since it could name any number of operators.
			began = slices.MinFunc([]time.Time{began, s.turnBegan(turn{entry, *t.reservedBy})}, time.Time.Compare)
		}
		hostIsSlow := t.proving || t.swapping && t.operator == operator
		if took := time.Since(began) - t.waitForGroup(); took < length || hostIsSlow && took < length+proofTime {
			return t
		}
	}
	return nil
}

func (s *senders) turnBegan(key turn) time.Time {
	if s.turns.Get(key).IsZero() {
		s.turns.Set(key)
	}
	return s.turns.Get(key)
}

// has reports whether anybody is sending a file, or has reserved it.
func (s *senders) has(entry slot.Entry) bool { return len(s.tickets[senderKey(entry)]) > 0 }

// waitForGroup returns for how long a ticket has had to wait for its place. [Service.place] bounds that.
func (t *ticket) waitForGroup() time.Duration {
	if t.placed.IsZero() {
		return time.Since(t.claimed)
	}
	return t.placed.Sub(t.claimed)
}

// sendingTime is how long a store of a file should take over an ordinary link.
func (s *Service) sendingTime(e slot.Entry) time.Duration {
	const calls = 5 * time.Second // for the offer, the syncs and the commit, with slow hosts
	seconds := float64(e.Layout().Span()) * float64(e.Code.N) / view.AssumedLink
	return min(s.Deadline.CallTimeout(), calls) + time.Duration(seconds*float64(time.Second))
}
