package host

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// Cause is why a shelf was moved to another host, as far as this one can tell. Keepers do not say.
type Cause string

// The causes, from the surest.
const (
	AskedToLeave Cause = "leaving"
	OverSpace    Cause = "space"
	Damage       Cause = "damage"
	Misconduct   Cause = "conduct" // it gave wrong bytes, or failed its readers
	Absence      Cause = "absence" // no keeper reached it for a grace, within the day before
	OtherCause   Cause = "other"
)

// Moved counts the shelves that went to the trash for one cause, with no gap of a week between them.
type Moved struct {
	Cause   Cause     `json:"cause" cbor:"1,keyasint"`
	Shelves int       `json:"shelves" cbor:"2,keyasint"`
	Last    time.Time `json:"last" cbor:"3,keyasint"`
}

// causeOfMove must be asked while the host still has the shelf.
func (h *Host) causeOfMove(id group.ShelfID) Cause {
	h.contact.mu.Lock()
	news, back := h.contact.news, h.contact.backAt
	h.contact.mu.Unlock()
	switch {
	case h.leaving():
		return AskedToLeave
	case h.store.Surplus().Takes(id.Group):
		return OverSpace
	case slices.Contains(h.store.Damaged(), id):
		return Damage
	case news.Standing == api.Banned || news.Conduct.Lies > 0 || news.Conduct.FailedReads > 0:
		return Misconduct
	case time.Since(back) < h.deadline().Day():
		return Absence
	}
	return OtherCause
}

func (h *Host) noteMove(cause Cause) {
	h.state.update(func(r *state) {
		r.Moved = h.recent(r.Moved)
		at := slices.IndexFunc(r.Moved, func(m Moved) bool { return m.Cause == cause })
		if at < 0 {
			at, r.Moved = len(r.Moved), append(r.Moved, Moved{Cause: cause})
		}
		r.Moved[at].Shelves++
		r.Moved[at].Last = time.Now()
	})
}

// recent returns a copy, without the causes that have moved nothing for a week.
func (h *Host) recent(moves []Moved) []Moved {
	return slices.DeleteFunc(slices.Clone(moves), func(m Moved) bool { return time.Since(m.Last) > 7*h.deadline().Day() })
}
