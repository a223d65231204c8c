package repair

import (
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

const filesInGroup = 2000

// listFiles lists the nth lot of files in a group of their own, on the rig's seats, as copies that a keeper has read.
func (r rig) listFiles(t *testing.T, nth int, code erasure.Code) *group.Record {
	seated, _ := r.Catalog.Group(r.Rec.ID)
	rec := &group.Record{ID: group.NewID(), Code: code, Stage: group.Indexed, Seats: seated.Seats}
	list, offset := make(group.List, filesInGroup), int64(0)
	for i := range list {
		list[i] = group.Place{Offset: offset, Entry: slot.Entry{CID: slot.ContentID{byte(i), byte(i >> 8), byte(nth)}, Size: 1000, Code: code}}
		rec.Genuine, offset = append(rec.Genuine, offset), list[i].End()
	}
	rec.Contents = list.Contents()
	check(t, r.Catalog.CreateGroup(t.Context(), rec, list))
	return rec
}

// replacedOf returns how many files of some lost groups a report finds again, when all have a whole copy under a new code.
func replacedOf(t *testing.T, groups int) (replaced int) {
	r := newRig(t)
	r.FillSeats()
	newCode, err := erasure.NewCode(erasure.Lanes, 3, 4)
	check(t, err)
	var lost []*group.Record
	for nth := range groups {
		rec := r.listFiles(t, nth, r.Rec.Code)
		rec, err := r.Catalog.UpdateGroup(t.Context(), rec.ID, func(rec *group.Record) error {
			rec.Seats = []group.Seat{rec.Seats[0], {}, {}, {}}
			return nil
		})
		check(t, err)
		lost = append(lost, rec)
		r.listFiles(t, nth, newCode)
	}
	r.Recount()
	needs := []seats.Need{{Reason: seats.Lost, Margin: -1}, {Reason: seats.Lost, Margin: -1}, {Reason: seats.Lost, Margin: -1}}
	for range 3 { // A fix may spread the search over several reports.
		search := r.NewCopySearch()
		replaced = 0
		for _, rec := range lost {
			replaced += len(search.Replaced(rec, needs))
		}
	}
	return replaced
}

func TestTheNewCopiesOfLostFilesAreFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if replaced := replacedOf(t, 2); replaced != 2*filesInGroup {
			t.Errorf("%d of %d files count as replaced", replaced, 2*filesInGroup)
		}
	})
}

func TestTheNewCopiesOfVeryManyLostFilesAreFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		var broken error
		if replaced := replacedOf(t, 3); replaced != 3*filesInGroup {
			broken = fmt.Errorf("%d of %d files count as replaced", replaced, 3*filesInGroup)
		}
		knownbug.Shows(t, "B5181", broken)
	})
}
