package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/system/pause"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// A host may finish a rebuild with holes, and say that it could not make those slots. The keeper does not
// take its word, but reads the files itself:
//   - If a file was wrongly encoded, its wrong slots are written off on all seats.
//   - If the keeper could have made the slot, the host is at fault.
//   - If the keeper cannot read the file either, nobody is at fault.
//
// Nor is the host at fault for a partial file, which not every seat was given. Its few sources may be
// serving the keeper and refusing the host.

var fileCheckTask = &task.Kind{Name: "check a rebuilder's holes", Limit: 4}

// fileCheckRate is the bytes a second that one check reads: 100 Mbit/s, or the
// largest file in six minutes.
const fileCheckRate = 100e6 / 8

// checkedFiles remembers the files that a keeper has read.
type checkedFiles struct {
	gatherer *gather.Gatherer
	tried    recent.Times[group.Spot]
	makeable recent.Times[group.Spot] // the keeper could have made every slot that is not written off
}

var errFalseHoles = errors.New("the keeper could make a slot that the new host did not")

// judgeHoles returns the error that ends a move whose shelf has holes. It waits a short time for the
// keeper's own check, which then goes on in the background, so that a false report delays the repair
// little.
func (s *Service) judgeHoles(ctx context.Context, mv *move, report api.Progress, unhealed error) error {
	makeable := func(p group.Place) bool {
		return time.Since(s.checked.makeable.Get(group.Spot{Group: mv.Shelf.Group, Offset: p.Offset})) < s.Deadline.FileCheckLife()
	}
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.Move())
	defer cancel()
	known := slices.ContainsFunc(s.repairablePlaces(mv.Shelf, report.Holes), makeable)
	for !s.startFileCheck(mv.Shelf, report, cancel) && !known && pause.For(ctx, s.Deadline.BusyTick()) {
	}
	if !known {
		<-ctx.Done()
	}
	switch holes := s.repairablePlaces(mv.Shelf, report.Holes); {
	case slices.ContainsFunc(holes, makeable):
		return fmt.Errorf("%w (%v)", errFalseHoles, unhealed)
	case len(holes) > 0:
		return unhealed
	case mv.seated == nil:
		return errCancelled
	}
	return nil
}

// repairablePlaces returns the files at some offsets, except those whose slot on this shelf is written off.
func (s *Service) repairablePlaces(shelf group.ShelfID, offsets []int64) (places group.List) {
	rec, ok := s.Catalog.Group(shelf.Group)
	list, _ := s.Catalog.Places(shelf.Group)
	for _, offset := range slices.Compact(slices.Sorted(slices.Values(offsets))) {
		if p, listed := list.At(offset); ok && listed && !seats.WrittenOff(rec, shelf.Index, offset) {
			places = append(places, p)
		}
	}
	return places
}

// startFileCheck starts [Service.checkReportedFiles] and calls done when it ends. It reports false if the
// group has a check running already, or too many groups have.
func (s *Service) startFileCheck(shelf group.ShelfID, report api.Progress, done func()) bool {
	return s.Tasks.Start(fileCheckTask, shelf.Group, func(ctx context.Context) error {
		defer done()
		return s.checkReportedFiles(ctx, shelf, report)
	})
}

// checkReportedFiles reads the files that a host calls miscoded, in random order, or else one of its other
// holes. Each step reads twice as many files, and the first step that finds none miscoded is the last. So a
// false report costs the keeper one file.
func (s *Service) checkReportedFiles(ctx context.Context, shelf group.ShelfID, report api.Progress) error {
	untried := func(offsets []int64) group.List {
		places := slices.DeleteFunc(s.repairablePlaces(shelf, offsets), func(p group.Place) bool {
			return time.Since(s.checked.tried.Get(group.Spot{Group: shelf.Group, Offset: p.Offset})) < s.Deadline.FileCheckLife()
		})
		node.Rand.Shuffle(len(places), func(i, j int) { places[i], places[j] = places[j], places[i] })
		return places
	}
	places := untried(report.Miscoded)
	if len(places) == 0 {
		places = untried(report.Holes)
	}
	for size := 1; len(places) > 0; size *= 2 {
		step := places[:min(size, len(places))]
		slices.SortFunc(step, func(a, b group.Place) int { return cmp.Compare(a.Offset, b.Offset) })
		if found, err := s.writeOffMiscoded(ctx, shelf.Group, step); !found {
			return err
		}
		places = places[len(step):]
	}
	return nil
}

// writeOffMiscoded reads some files, and reports whether it wrote any slots off.
func (s *Service) writeOffMiscoded(ctx context.Context, id group.ID, places group.List) (bool, error) {
	rec, ok := s.Catalog.Group(id)
	if !ok {
		return false, nil
	}
	wrong, err := s.checkEncodings(ctx, rec, places)
	if err != nil {
		return false, err
	}
	var offs []group.WriteOff
	for _, p := range places {
		// Keep an earlier write-off, since this read may have had worse sources.
		if slots := wrong[p.Offset]; slots != nil && rec.WriteOffs.Of(p.Offset) == nil {
			offs = append(offs, group.WriteOff{Offset: p.Offset, Cause: group.Miscoded, Slots: slots})
		}
	}
	if err := s.writeOff(ctx, rec, offs); err != nil {
		return false, err
	} else if len(offs) > 0 {
		s.Log.Warn("wrongly encoded slots written off", "group", id, "files", len(offs), "cid", places[0].Entry.CID)
	}
	for _, p := range places {
		spot := group.Spot{Group: id, Offset: p.Offset}
		s.checked.tried.Set(spot)
		if slots, read := wrong[p.Offset]; read && slots.Count() < rec.Code.N && !rec.IsPartial(p.Offset) {
			s.checked.makeable.Set(spot)
		}
	}
	return len(offs) > 0, nil
}

// checkEncodings returns the wrong slots of each of some files that the keeper can read.
func (s *Service) checkEncodings(ctx context.Context, rec *group.Record, places group.List) (map[int64]group.Indexes, error) {
	return s.checked.gatherer.CheckEncodings(ctx, gather.EncodingCheck{
		Group: rec.ID, Places: places, Sources: s.groups.RepairSources(s.View(), rec), Rate: fileCheckRate, Grace: s.Deadline.Grace(),
	})
}

// writeOff records write-offs, unless the group's packing list has changed since seen was read.
func (s *Service) writeOff(ctx context.Context, seen *group.Record, offs []group.WriteOff) error {
	if len(offs) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	_, err := s.Catalog.UpdateGroup(ctx, seen.ID, func(rec *group.Record) error {
		if rec.Stage == group.Open || rec.Contents != seen.Contents {
			return errCancelled
		}
		seats.WriteOff(rec, offs...)
		return nil
	})
	return err
}
