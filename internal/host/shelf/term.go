package shelf

import (
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// PermanentUnder is [Store.KeptUnder] for [Store.Expire].
func (s *Store) PermanentUnder(label group.Label) (group.List, error) {
	return s.keptUnder(label, (*Shelf).waiveTemporary)
}

// Expire is [Store.Drop] for a shelf whose group has ended: succeeded is not given the slots that have a term.
// No clock is read, so it is a keeper's word that ends those. It cannot end any other.
func (s *Store) Expire(label group.Label, succeeded func(permanent group.List) error) (dropped bool, _ error) {
	return s.drop(label, (*Shelf).waiveTemporary, succeeded)
}

// A waiver returns those of a shelf's kept slots that need a successor. If the shelf has nothing but
// temporary slots, and they need none, it also returns their longest term.
type waiver func(_ *Shelf, kept group.List) (owed group.List, longest settings.Term, _ error)

func noneWaived(_ *Shelf, kept group.List) (group.List, settings.Term, error) {
	return kept, settings.Permanent, nil
}

// waiveTemporary takes a slot's term only from its header. That has this host's tag, and was written once the slot had
// matched a root that commits to the term. Labels, lists and the log repeat what some keeper said, so a
// slot whose header is lost counts as permanent.
func (s *Shelf) waiveTemporary(kept group.List) (owed group.List, longest settings.Term, _ error) {
	for _, p := range kept {
		stored, err := s.slotsIn(s.file).at(p.Offset)
		if err != nil && !IsLoss(err) {
			return nil, settings.Permanent, err
		} else if err != nil || !stored.Entry.Term.IsTemporary() {
			owed = append(owed, p)
		} else if term := stored.Entry.Term; term.Duration() > longest.Duration() {
			longest = term
		}
	}
	if len(owed) > 0 {
		return owed, settings.Permanent, nil
	}
	named, err := s.scan(unreadableAnywhere)
	if err != nil {
		return nil, settings.Permanent, err
	} else if blank, err := s.blankOutside(named); !blank { // Bytes that nobody names could be anything.
		return nil, settings.Permanent, err
	}
	return nil, longest, nil
}
