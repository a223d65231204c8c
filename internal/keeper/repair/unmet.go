package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// A rebuild that failed for want of slots is not ordered again until the keeper has been able to read one
// of the group's lost files. Otherwise every seat of the group would be repaired for ever. The missing
// slots still count as lost, and the keeper keeps trying to read those files.

// unmetNeeds remembers which needs a rebuild has been unable to meet.
type unmetNeeds struct {
	tried   recent.Times[needKey]
	retry   recent.Times[group.ID] // when one of a group's lost files was last read
	checked recent.Times[group.ID] // when that was last tried
	pooled  recent.Times[group.ID] // when one was last read with the help of its other copies
}

// needKey identifies one need of a seat. A later loss of the same seat has another key.
type needKey struct {
	shelf   group.ShelfID
	holder  group.HostNum
	reason  seats.Reason
	sinceMS int64
}

func keyOf(need seats.Need) needKey {
	return needKey{need.Shelf, need.Holder, need.Reason, need.SinceMS}
}

// noteUnmet records that a seat's need outlasted a rebuild: either the holes were nobody's fault, or the
// holder failed its repair in place. No other host is asked to fill the holes of lost files.
func (s *Service) noteUnmet(shelf group.ShelfID) {
	v := s.View()
	if rec, ok := s.Catalog.Group(shelf.Group); ok {
		if need, ok := v.NeedOf(rec, shelf.Index, v.Holder); ok && (need.Reason == seats.Lost || need.Reason == seats.Holed) {
			s.unmet.tried.Set(keyOf(need))
		}
	}
}

// mayBeForLostFiles reports whether a need may be impossible to meet, because a file has too few slots
// left.
func (s *Service) mayBeForLostFiles(need seats.Need) bool {
	return need.Margin < 0 || s.staysPartial(need)
}

// staysPartial reports whether a seat lacks only partial files, and its holder has had time to fill them
// in.
func (s *Service) staysPartial(need seats.Need) bool {
	if need.Reason != seats.Holed || time.Since(time.UnixMilli(need.SinceMS)) < s.Deadline.InPlaceLimit() {
		return false
	}
	rec, ok := s.Catalog.Group(need.Shelf.Group)
	return ok && seats.OnlyPartialHoles(rec, need.Shelf.Index)
}

// awaitsReadableFile reports whether a need should wait for the keeper to read a lost file.
func (s *Service) awaitsReadableFile(need seats.Need) bool {
	return s.mayBeForLostFiles(need) && s.unmet.tried.Get(keyOf(need)).After(s.unmet.retry.Get(need.Shelf.Group))
}

// awaitsRepairInPlace reports whether a seat's holder is sure to be ordered to fill its holes. That repair
// also puts right any other damage to the shelf.
func (s *Service) awaitsRepairInPlace(rec *group.Record, index int) bool {
	v, fault := s.View(), seats.FaultOf(rec, index)
	if fault.Kind != group.Holed {
		return false
	}
	need, _ := v.NeedOf(rec, index, v.Holder)
	return len(fault.Holes) == 0 || !s.mayBeForLostFiles(need)
}

var lostFilesTask = &task.Kind{Name: "read lost files", Limit: 8}

// startReadingLostFiles starts a periodic check of each group that may have a lost file, or a partial file
// whose holes have outlasted their repair in place.
func (s *Service) startReadingLostFiles(needs []seats.Need) {
	for _, need := range needs {
		id := need.Shelf.Group
		if !s.mayBeForLostFiles(need) || time.Since(s.unmet.checked.Get(id)) < s.Deadline.Recheck() {
			continue
		}
		if s.Tasks.TryStart(lostFilesTask, id, func(ctx context.Context) error {
			defer s.unmet.checked.Set(id)
			return s.readLostFiles(ctx, id)
		}) == task.NoRoom {
			return
		}
	}
}

// lostFilesPerRead is how many of a group's lost files the keeper tries to read at a time. A sample is
// enough, since hosts that come back mostly bring all of the files.
const lostFilesPerRead = 16

// readLostFiles tries to read some of a group's lost files. If one can be read, the group's unmet needs
// return to the queue.
func (s *Service) readLostFiles(ctx context.Context, id group.ID) error {
	rec, known := s.Catalog.Group(id)
	list, listed := s.Catalog.Places(id)
	if !known || !listed {
		return node.ErrNoList
	}
	needs := seats.Needs(rec, s.View().Holder)
	if time.Since(s.unmet.retry.Get(id)) < s.Deadline.Grace() {
		return nil
	}
	lost := seats.LostFiles(rec, list, needs)
	if s.readFromCopies(ctx, rec, lost) {
		s.unmet.pooled.Set(id)
		s.unmet.retry.Set(id)
		return nil
	} else if !slices.ContainsFunc(needs, s.awaitsReadableFile) {
		return nil
	}
	if len(lost) == 0 { // Too many seats are silent to tell.
		s.unmet.retry.Set(id)
		return nil
	}
	places := sampleOf(lost, lostFilesPerRead)
	// A seat that is lost lacks every file, so it also waits for those that have k slots again.
	if slices.ContainsFunc(needs, func(need seats.Need) bool { return need.Reason == seats.Lost && s.awaitsReadableFile(need) }) {
		places = append(places, sampleOf(without(list, lost), lostFilesPerRead)...)
	}
	slices.SortFunc(places, func(a, b group.Place) int { return cmp.Compare(a.Offset, b.Offset) })
	read, err := s.checkEncodings(ctx, rec, places)
	if len(read) > 0 {
		s.unmet.retry.Set(id)
	}
	return err
}

// without returns the files of a list that are not among some of them.
func without(list, some group.List) group.List {
	omitted := map[int64]bool{}
	for _, p := range some {
		omitted[p.Offset] = true
	}
	return slices.DeleteFunc(slices.Clone(list), func(p group.Place) bool { return omitted[p.Offset] })
}
