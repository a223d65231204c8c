package repair

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// maxRowsRead bounds the index rows that one search for other copies reads. A great loss has
// millions of files, and a false list can name one file thousands of times.
const maxRowsRead = 4 * group.MaxFiles

// Replaced returns the offsets of the lost files, in the groups of some needs, that have a whole copy in another
// group now. It is only for reports, and may miss some. No copy is ever given up for another: this one is
// repaired as soon as it can be, and counts as lost again as soon as the other needs any repair.
func (s *Service) Replaced(v *view.View, needs []seats.Need) map[group.ID]map[int64]bool {
	replaced, rows := map[group.ID]map[int64]bool{}, 0
	whole := map[slot.Entry]bool{}
	for _, need := range needs {
		id := need.Shelf.Group
		if replaced[id] != nil || rows >= maxRowsRead || !s.mayBeForLostFiles(need) {
			continue
		}
		replaced[id] = map[int64]bool{}
		rec, known := s.Catalog.Group(id)
		list, listed := s.Catalog.Places(id)
		if !known || !listed {
			continue
		}
		for _, p := range seats.LostFiles(rec, list, seats.Needs(rec, v.Holder)) {
			if _, seen := whole[p.Entry]; !seen && rows < maxRowsRead {
				// They have the same root, since anyone can store a false file under a content ID.
				copies := s.intake.CopiesOf(p.Entry, identity.ID{})
				whole[p.Entry], rows = slices.ContainsFunc(copies, s.intake.SeemsWhole), rows+1+len(copies)
			}
			if whole[p.Entry] {
				replaced[id][p.Offset] = true
			}
		}
	}
	return replaced
}
