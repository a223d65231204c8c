package recovery

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

const growLimit = 512 << 20

func fileAt(offset int64, root byte) group.Place {
	return group.Place{Offset: offset, Entry: slot.Entry{Size: 64 << 10, Code: seatstest.Code, Root: slot.Hash{root}}}
}

// keptBy returns the shelves of the seats from one index up to another, each with some files.
func keptBy(from, to int, files ...group.Place) (shelves []extras) {
	for i := from; i < to; i++ {
		shelves = append(shelves, extras{Host: group.HostNum(i + 1), Shown: seats.Shown{Label: group.Label{Shelf: group.ShelfID{Index: i}, Assigned: true}}, Kept: files})
	}
	return shelves
}

func fullySeated() *group.Record {
	rec := &group.Record{Code: seatstest.Code, Stage: group.Indexed}
	for i := range seatstest.Code.N {
		rec.Seats = append(rec.Seats, group.Seat{Host: group.HostNum(i + 1)})
	}
	return rec
}

func TestWhichFilesJoinAList(t *testing.T) {
	listed, forgotten, invented := fileAt(0, 1), fileAt(1<<20, 2), fileAt(1<<20+slot.Align, 3)
	far, miscoded := fileAt(1<<40, 4), forgotten
	miscoded.Entry.Code.K--
	each := func(shelves []extras, change func(*extras)) []extras {
		for i := range shelves {
			change(&shelves[i])
		}
		return shelves
	}
	sign := func(s *extras) { s.Signed = s.Kept }
	for name, c := range map[string]struct {
		shelves []extras
		want    group.List
		holed   int // seats
	}{
		"on every shelf":                {keptBy(0, 24, forgotten), group.List{forgotten}, 0},
		"sixteen hosts lack it":         {keptBy(0, 8, forgotten), group.List{forgotten}, 16},
		"an upload that barely began":   {keptBy(0, 7, forgotten), nil, 0},
		"one host with k labels":        {each(keptBy(0, 8, forgotten), func(s *extras) { s.Host = 1 }), nil, 0},
		"k hosts with one index":        {each(keptBy(0, 8, forgotten), func(s *extras) { s.Shown.Label.Shelf.Index = 0 }), nil, 0},
		"one shelf names it k times":    {keptBy(0, 1, slices.Repeat(group.List{forgotten}, 8)...), nil, 0},
		"one shelf has a signed list":   {each(keptBy(0, 1, forgotten), sign), group.List{forgotten}, 23},
		"liars invent one on top of it": {append(keptBy(0, 15, forgotten), keptBy(15, 24, invented)...), group.List{forgotten}, 9},
		"and outnumber a signed list":   {append(each(keptBy(0, 1, forgotten), sign), keptBy(1, 24, invented)...), group.List{forgotten}, 23},
		"on top of a listed file":       {each(keptBy(0, 24, fileAt(0, 9)), sign), nil, 0},
		"far beyond any shelf's end":    {keptBy(0, 16, far), nil, 0},
		"under another code":            {keptBy(0, 24, miscoded), nil, 0},
	} {
		rec := fullySeated()
		if added := growList(rec, group.List{listed}, c.shelves, growLimit, 1); !slices.Equal(added, c.want) || len(rec.Faults) != c.holed {
			t.Errorf("%s: %d files joined, and %d seats have holes", name, len(added), len(rec.Faults))
		}
		for _, fault := range rec.Faults {
			if owed := seats.Owed(rec, fault.Index, group.List{listed, forgotten}); fault.Kind != group.Holed || !slices.Equal(owed, group.List{listed}) {
				t.Errorf("%s: seat %d has %+v", name, fault.Index, fault)
			}
		}
	}
}

func TestAShelfWithoutASeatIsASourceForWhatItBroughtToTheList(t *testing.T) {
	rec, shelves := fullySeated(), keptBy(0, 8, fileAt(1<<20, 2))
	shelves[3].Host = 99
	growList(rec, group.List{fileAt(0, 1)}, shelves, growLimit, 1)
	if got := seats.Holders(rec, 3); !slices.Equal(got, []group.HostNum{4, 99}) || !seats.Lacks(rec, 3, 1<<20) {
		t.Errorf("the seat has %+v", seats.FaultOf(rec, 3))
	}
}

// It gave up its seats when it was indexed. Its one file may be of any size.
func TestAGroupThatWasSealedEmptySeatsTheShelvesThatBringItAFile(t *testing.T) {
	rec, large := &group.Record{Code: seatstest.Code, Stage: group.Indexed}, fileAt(0, 1)
	large.Entry.Size = 100 * growLimit
	added := growList(rec, nil, keptBy(0, 8, large), growLimit, 1)
	want := make([]group.Seat, 24)
	for i := range 8 {
		want[i] = group.Seat{Host: group.HostNum(i + 1), Since: 1}
	}
	if len(added) != 1 || !slices.Equal(rec.Seats, want) || len(rec.Faults) != 16 {
		t.Errorf("%d files joined, and the record is %+v", len(added), rec)
	}
}
