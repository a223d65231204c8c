package intake

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
)

// A store that ends without its commit holds its part of the operator's quota until its group is billed,
// since hosts may keep the file. Another try at that file takes the part over, so a host's failure denies no store.

// unfinished is the files of one operator whose latest stores ended so. The ticket table's lock guards it.
type unfinished struct {
	files map[slot.Entry]failedTries
	cost  int64 // of one copy of each
}

type failedTries struct {
	latest group.ID
	count  int
}

// heldAgainst returns how much of the quota is not free for a file. Its own tries count only once there have been more than
// failing hosts would explain.
func (u unfinished) heldAgainst(e slot.Entry) int64 {
	switch tries := u.files[e].count; {
	case tries == 0:
		return u.cost
	case tries <= e.Code.N:
		return u.cost - catalog.Cost(e)
	default:
		return u.cost + int64(tries-1)*catalog.Cost(e)
	}
}

// setTries replaces what is noted of an operator's file, and returns that. Zero is no note.
func (tt *ticketTable) setTries(operator identity.ID, e slot.Entry, tries failedTries) failedTries {
	u := tt.unfinished[operator]
	before, noted := u.files[e]
	if noted {
		delete(u.files, e)
		u.cost -= catalog.Cost(e)
	}
	if tries.count > 0 {
		if u.files == nil {
			u.files = map[slot.Entry]failedTries{}
		}
		u.files[e], u.cost = tries, u.cost+catalog.Cost(e)
	}
	if tt.unfinished[operator] = u; len(u.files) == 0 {
		delete(tt.unfinished, operator)
	}
	return before
}

// noteUnfinished notes the files that a ticket leaves uncommitted. One that got no place gives back what it took over.
func (tt *ticketTable) noteUnfinished(t *ticket) {
	for i, p := range t.places {
		if earlier := t.earlier[i]; t.group == nil && earlier.count > 0 && tt.awaitsBill(earlier.latest) {
			tt.setTries(t.account(), p.Entry, earlier)
		} else if t.group != nil && t.group.uncommitted.has(p) {
			tt.setTries(t.account(), p.Entry, failedTries{t.group.id, earlier.count + 1})
		}
	}
}

func (tt *ticketTable) awaitsBill(id group.ID) bool {
	_, sealed := tt.unbilled[id]
	return sealed || tt.groups[id] != nil
}

// settled frees what a place has held of its operator's quota, now that all that is due for it has been charged.
func (tt *ticketTable) settled(id group.ID, u uncommitted, p group.Place) {
	if operator := u.operators[p]; tt.unfinished[operator].files[p.Entry].latest == id {
		tt.setTries(operator, p.Entry, failedTries{})
	}
}

// hastenBills closes the groups in which an operator may have left slots. To close a shared one early wastes it.
func (tt *ticketTable) hastenBills(operator identity.ID) {
	for _, g := range tt.groups {
		if !g.closed && !g.abandoned.IsZero() && g.uncommitted.hasAnyOf(operator) {
			if g.closed = true; !g.alone {
				tt.waste.take(operator, 1, time.Now())
			}
		}
	}
}
