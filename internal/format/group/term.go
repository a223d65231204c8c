package group

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

// A temporary group goes through these steps. The fractions are of its term.
//
//	open     for 1/16 at most, so that its first file is not kept much longer than its last
//	sealed   for 1/16, in which a store of one of its files may still count on it
//	         then for the term, and 1/16 more for the stores that were still being acknowledged
//	ended    its record is empty, and its shelves are dropped
//	deleted  a term later, or after a host last showed a shelf of it in its trash
//
// The steps after the seal go by the catalog's clock. Dates can only deny a store its duplicate, or put an end off.

// OpenFor returns for how long a group of a term gives out places.
func OpenFor(term settings.Term) time.Duration { return term.Duration() / 16 }

// Ending says that a group's term is over. It hides only the entries that have a term.
type Ending struct {
	// Untrash names the admin's last order to untrash at the time, as in [Redraw]. The next order voids the ending.
	Untrash uint64 `cbor:"1,keyasint,omitempty"`
}

// Term returns the longest of the files' terms. It is permanent if any is, or if there is no file.
func (l List) Term() (longest settings.Term) {
	for i, p := range l {
		if i == 0 || !longest.Covers(p.Entry.Term) {
			longest = p.Entry.Term
		}
	}
	return longest
}

// Permanent returns the places that have no term.
func (l List) Permanent() List { return slices.DeleteFunc(slices.Clone(l), Place.IsTemporary) }

// IsTemporary reports whether the file at p has a term.
func (p Place) IsTemporary() bool { return p.Entry.Term.IsTemporary() }

// life is how long a temporary group lasts after its list last changed.
func (r *Record) life() time.Duration { return r.Term.Duration() / 8 * 9 }

// Left returns the least time for which a temporary group is still kept, at a reading of the catalog's clock.
func (r *Record) Left(clock Instant) time.Duration {
	if r.Stage == Open {
		return r.life()
	}
	return min(max(r.life()-max(clock.Sub(r.Listed), 0), 0), r.life())
}

// HasTermLeft reports whether a new store of some term may count on the group's files. A restored catalog's clock is behind,
// and may be replaced by one that is not, so the date must agree.
func (r *Record) HasTermLeft(term settings.Term, clock Instant, now time.Time) bool {
	return !r.Term.IsTemporary() || r.Left(clock) >= term.Duration()+OpenFor(term) && now.Sub(r.ID.Made()) <= 2*OpenFor(term)+time.Second
}

// IsPastTerm reports whether all that was promised of a temporary group has run out, if the dates are right.
func (r *Record) IsPastTerm(now time.Time) bool {
	return r.Term.IsTemporary() && now.Sub(r.ID.Made()) > r.life()+time.Second
}

// HasRunOut reports whether the catalog's clock shows that a file in the group has had its term. ends is what its writer was promised.
// A store may count on the group for 1/16 of a term after the seal, so that much is added, unless ends shows that this store came sooner.
// It shows nothing if it is far from what the group's own date leads one to expect, as when either was given by a wrong clock.
func (r *Record) HasRunOut(clock Instant, ends time.Time) bool {
	if !r.Term.IsTemporary() || r.Stage == Open || r.Listed == 0 {
		return false
	}
	term, late := r.Term.Duration(), OpenFor(r.Term)
	if after := ends.Sub(r.ID.Made().Add(term)); after > -late {
		late = min(max(after, 0), late)
	}
	return clock.Sub(r.Listed) >= term+late
}

// IsDue reports whether a group is to end. A date that disagrees with the catalog's clock puts that off by one term.
func (r *Record) IsDue(clock Instant, now time.Time) bool {
	if !r.Term.IsTemporary() || r.Stage == Open || r.Listed == 0 {
		return false
	}
	age := clock.Sub(r.Listed)
	return age >= r.life() && r.IsPastTerm(now) || age >= r.life()+r.Term.Duration()
}
