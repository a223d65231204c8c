package repair

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// maxRowsRead bounds the index rows that one search for other copies reads. A great loss has
// millions of files, and a false list can name one file thousands of times.
const maxRowsRead = 4 * group.MaxFiles

// A CopySearch looks for other copies of lost files, within one allowance of index rows.
type CopySearch struct {
	*Service
	whole map[slot.Entry]bool
	rows  int
}

// NewCopySearch returns a search for one report.
func (s *Service) NewCopySearch() *CopySearch {
	return &CopySearch{Service: s, whole: map[slot.Entry]bool{}}
}

// Replaced returns the offsets of a group's lost files that have a whole copy in another
// group now. It is only for reports, and may miss some. No copy is ever given up for another: this one is
// repaired as soon as it can be, and counts as lost again as soon as the other is not whole.
func (s *CopySearch) Replaced(rec *group.Record, needs []seats.Need) map[int64]bool {
	if s.rows >= maxRowsRead || !slices.ContainsFunc(needs, s.mayBeForLostFiles) {
		return nil
	}
	list, _ := s.Catalog.Places(rec.ID)
	replaced := map[int64]bool{}
	for _, p := range seats.LostFiles(rec, list, needs) {
		if _, seen := s.whole[p.Entry]; !seen && s.rows < maxRowsRead {
			whole, rows := s.intake.HasWholeCopy(p.Entry)
			s.whole[p.Entry], s.rows = whole, s.rows+1+rows
		}
		if s.whole[p.Entry] {
			replaced[p.Offset] = true
		}
	}
	return replaced
}

// These bound what a rebuild order says of other copies, to a third of its limit.
const (
	maxCopySources = 1024
	maxCopyOffsets = 2 * group.MaxFiles
)

// otherCopies returns where some of a group's lost files have copies of the same root in other groups,
// listed or not. If there are too many for one order it returns some at random, and later orders name the rest.
func (s *Service) otherCopies(v *view.View, rec *group.Record, lost group.List) (others []api.OtherCopies) {
	lost = slices.Clone(lost)
	node.Rand.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
	at, rows, sources, offsets := map[group.ID]int{}, 0, 0, 0
	for _, p := range lost {
		if rows >= maxRowsRead {
			break
		}
		// Any one host can claim a copy, so those come last.
		found := slices.Concat(s.Catalog.Find(p.Entry.CID), s.Catalog.FindUnlisted(p.Entry.CID, p.Entry.Code.K), s.Catalog.FindUnlisted(p.Entry.CID, 1))
		rows += len(found)
		seen := map[group.ID]bool{rec.ID: true}
		for _, c := range found {
			other, known := s.Catalog.Group(c.Group)
			if !known || seen[c.Group] || c.Place.Entry != p.Entry || offsets == maxCopyOffsets {
				continue
			}
			seen[c.Group] = true
			if _, named := at[c.Group]; !named {
				theirs := s.groups.RepairSourcesAnd(v, other, func(catalog.Unlisted) bool { return true })
				if sources+len(theirs) > maxCopySources {
					continue
				}
				at[c.Group], sources = len(others), sources+len(theirs)
				others = append(others, api.OtherCopies{At: api.Elsewhere{Group: c.Group}, Sources: theirs})
			}
			elsewhere := &others[at[c.Group]].At
			elsewhere.Offsets, offsets = append(elsewhere.Offsets, [2]int64{p.Offset, c.Place.Offset}), offsets+1
		}
	}
	for _, other := range others {
		slices.SortFunc(other.At.Offsets, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
	}
	return others
}

// readFromCopies reports whether one of a group's lost files can be read with the help of its other copies.
func (s *Service) readFromCopies(ctx context.Context, rec *group.Record, lost group.List) bool {
	v := s.View()
	others := s.otherCopies(v, rec, lost)
	sources := api.Pool(s.groups.RepairSources(v, rec), others)
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.Grace())
	defer cancel()
	for _, other := range others[:min(len(others), lostFilesPerRead)] {
		p, _ := lost.At(other.At.Offsets[node.Rand.IntN(len(other.At.Offsets))][0])
		loc := api.Location{Group: rec.ID, Place: p, Sources: sources}
		if _, err := s.checked.gatherer.Fetch(ctx, loc, io.Discard, 0, min(p.Entry.Size, 1)); err == nil {
			return true
		}
	}
	return false
}

// readsFromCopies reports whether [Service.readFromCopies] has lately succeeded for a group.
func (s *Service) readsFromCopies(id group.ID) bool {
	return time.Since(s.unmet.pooled.Get(id)) < 2*s.Deadline.Grace()
}
