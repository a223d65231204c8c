package keeper

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/slot"
)

// senders decides who may send a file that others are sending too. Waiting for them
// saves a second copy, but they may have died, or never meant to send it. So for
// each other sender a store waits as long as sending would take, and no longer.
// The desk's lock guards it.
type senders struct {
	tickets map[slot.Entry][]*ticket // all of the entry, as nothing has checked its root yet
	waiting recent[waiter]           // since when
}

type waiter struct {
	root     slot.Hash
	operator identity.ID
}

func (s *senders) add(entry slot.Entry, t *ticket) { s.tickets[entry] = append(s.tickets[entry], t) }

func (s *senders) remove(entry slot.Entry, t *ticket) {
	if s.tickets[entry] = slices.DeleteFunc(s.tickets[entry], func(other *ticket) bool { return other == t }); len(s.tickets[entry]) == 0 {
		delete(s.tickets, entry)
	}
}

// ahead returns a ticket that an operator must wait for, or nil if it may send the
// file. The clock is the waiter's, and another operator counts once, so that more
// tickets or newer ones buy that operator no time.
func (s *senders) ahead(entry slot.Entry, operator identity.ID, turn time.Duration) *ticket {
	tickets := s.tickets[entry]
	if len(tickets) == 0 {
		return nil
	}
	own, others := 0, map[identity.ID]bool{}
	for _, t := range tickets {
		if t.operator == operator {
			own++
		} else {
			others[t.operator] = true
		}
	}
	w := waiter{entry.Root, operator}
	if s.waiting.get(w).IsZero() {
		s.waiting.set(w)
	}
	if time.Since(s.waiting.get(w)) >= time.Duration(own+len(others))*turn {
		return nil
	}
	return tickets[0]
}

// sendingTime is how long a store of a file should take over an ordinary link.
func (k *Keeper) sendingTime(e slot.Entry) time.Duration {
	const calls = 5 * time.Second // for the offer, the syncs and the commit, with slow hosts
	seconds := float64(e.Layout().Span()) * float64(e.Code.N) / census.AssumedLink
	return min(k.patience(), calls) + time.Duration(seconds*float64(time.Second))
}
