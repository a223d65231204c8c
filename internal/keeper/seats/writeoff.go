package seats

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// WriteOff lets every seat of a sealed group off some slots, so that they are
// holes no longer. A seat that then owes nothing is given up, as its shelf could
// never be challenged. That shelf has no successor, and so stays on its host.
func WriteOff(rec *group.Record, offs ...group.WriteOff) {
	for _, w := range offs {
		rec.WriteOffs.Set(w)
	}
	forgiveHoles(rec, nil)
}

// Strike takes all mention of some files out of a record whose contents no longer count them. A group
// with no file left gives up its seats.
func Strike(rec *group.Record, files group.List) {
	struck := setOf(files.Offsets())
	rec.WriteOffs = slices.DeleteFunc(rec.WriteOffs, func(w group.WriteOff) bool { return struck[w.Offset] })
	isStruck := func(offset int64) bool { return struck[offset] }
	rec.Partial, rec.Genuine = slices.DeleteFunc(rec.Partial, isStruck), slices.DeleteFunc(rec.Genuine, isStruck)
	if forgiveHoles(rec, struck); rec.Contents.Files == 0 {
		rec.Seats, rec.Faults = nil, nil
	}
}

// forgiveHoles removes the holes that are written off or struck out.
func forgiveHoles(rec *group.Record, struck map[int64]bool) {
	for index := range rec.Seats {
		t := FaultOf(rec, index)
		had := len(t.Holes)
		t.Holes = slices.DeleteFunc(owedAmong(rec, index, t.Holes), func(offset int64) bool { return struck[offset] })
		if !OwesAny(rec, index) {
			t, rec.Seats[index].Host = group.Fault{Index: index}, group.Vacant
			Fence(rec, index, 0)
		} else if t.Kind == group.Holed && had > 0 && len(t.Holes) == 0 {
			t = group.Fault{Index: index, UnixMS: t.UnixMS, Seed: t.Seed, Unanswered: t.Unanswered, Overdue: t.Overdue}
			if t.Seed != (group.Fault{}).Seed {
				t.Kind = group.Late
			}
		}
		setFault(rec, t)
	}
}

// OwesAny reports whether a seat has to hold any slot, now or once its group is sealed.
func OwesAny(rec *group.Record, index int) bool {
	return rec.Stage == group.Open || rec.WriteOffs.OnShelf(index) < rec.Contents.Files
}

// WrittenOff reports whether a seat has been let off holding the slot at offset.
func WrittenOff(rec *group.Record, index int, offset int64) bool {
	return rec.WriteOffs.Of(offset).Has(index)
}

// owedAmong returns those of some offsets at which a seat's slot is not written off.
func owedAmong(rec *group.Record, index int, offsets []int64) []int64 {
	return slices.DeleteFunc(slices.Clone(offsets), func(offset int64) bool { return WrittenOff(rec, index, offset) })
}

// LostFiles returns the files of a group that are still being repaired, and may never
// be whole: they have lost more than n-k slots, or are partial and have holes. The needs
// are the group's.
func LostFiles(rec *group.Record, list group.List, needs []Need) group.List {
	shelves, holes := 0, map[int64]int{}
	for _, need := range needs {
		if need.Reason == Lost {
			shelves++
			continue
		}
		for _, offset := range FaultOf(rec, need.Shelf.Index).Holes {
			holes[offset]++
		}
	}
	return slices.DeleteFunc(slices.Clone(list), func(p group.Place) bool {
		writtenOff := rec.WriteOffs.Of(p.Offset).Count()
		dead := max(shelves, writtenOff)+holes[p.Offset] > rec.Code.N-rec.Code.K || PartialWithHoles(rec, p.Offset)
		return !dead || writtenOff == rec.Code.N
	})
}

// PartialWithHoles reports whether a file is partial, and some seat still lacks it.
func PartialWithHoles(rec *group.Record, offset int64) bool {
	return rec.IsPartial(offset) && slices.ContainsFunc(rec.Faults, func(t group.Fault) bool { return slices.Contains(t.Holes, offset) })
}

// OnlyPartialHoles reports whether a seat has known holes, and all are of partial files.
func OnlyPartialHoles(rec *group.Record, index int) bool {
	holes := FaultOf(rec, index).Holes
	return len(holes) > 0 && !slices.ContainsFunc(holes, func(offset int64) bool { return !rec.IsPartial(offset) })
}
