package repair

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
)

const growLimit = 512 << 20

func fileAt(offset int64, root byte) group.Place {
	return group.Place{Offset: offset, Entry: slot.Entry{Size: 64 << 10, Code: code, Root: slot.Hash{root}}}
}

// keptBy returns the shelves of the seats from one index up to another, each with some files.
func keptBy(from, to int, files ...group.Place) (shelves []Extras) {
	for i := from; i < to; i++ {
		shelves = append(shelves, Extras{Host: group.HostNum(i + 1), Shown: Shown{Label: group.Label{Shelf: group.ShelfID{Index: i}}}, Kept: files})
	}
	return shelves
}

func fullySeated() *group.Record {
	rec := &group.Record{Code: code, Stage: group.RolledUp}
	for i := range code.N {
		rec.Seats = append(rec.Seats, group.Seat{Host: group.HostNum(i + 1)})
	}
	return rec
}

func TestWhichFilesJoinAList(t *testing.T) {
	listed, forgotten, invented := fileAt(0, 1), fileAt(1<<20, 2), fileAt(1<<20+slot.Align, 3)
	far, miscoded := fileAt(1<<40, 4), forgotten
	miscoded.Entry.Code.K--
	each := func(shelves []Extras, change func(*Extras)) []Extras {
		for i := range shelves {
			change(&shelves[i])
		}
		return shelves
	}
	sign := func(s *Extras) { s.Signed = s.Kept }
	for name, c := range map[string]struct {
		shelves []Extras
		want    group.List
		holed   int // seats
	}{
		"on every shelf":                {keptBy(0, 24, forgotten), group.List{forgotten}, 0},
		"sixteen hosts lack it":         {keptBy(0, 8, forgotten), group.List{forgotten}, 16},
		"an upload that barely began":   {keptBy(0, 7, forgotten), nil, 0},
		"one host with k labels":        {each(keptBy(0, 8, forgotten), func(s *Extras) { s.Host = 1 }), nil, 0},
		"k hosts with one index":        {each(keptBy(0, 8, forgotten), func(s *Extras) { s.Shown.Label.Shelf.Index = 0 }), nil, 0},
		"one shelf names it k times":    {keptBy(0, 1, slices.Repeat(group.List{forgotten}, 8)...), nil, 0},
		"one shelf has a signed list":   {each(keptBy(0, 1, forgotten), sign), group.List{forgotten}, 23},
		"liars invent one on top of it": {append(keptBy(0, 15, forgotten), keptBy(15, 24, invented)...), group.List{forgotten}, 9},
		"and outnumber a signed list":   {append(each(keptBy(0, 1, forgotten), sign), keptBy(1, 24, invented)...), group.List{forgotten}, 23},
		"on top of a listed file":       {each(keptBy(0, 24, fileAt(0, 9)), sign), nil, 0},
		"far beyond any shelf's end":    {keptBy(0, 16, far), nil, 0},
		"under another code":            {keptBy(0, 24, miscoded), nil, 0},
	} {
		rec := fullySeated()
		if added := Grow(rec, group.List{listed}, c.shelves, growLimit, 1); !slices.Equal(added, c.want) || len(rec.Troubles) != c.holed {
			t.Errorf("%s: %d files joined, and %d seats have holes", name, len(added), len(rec.Troubles))
		}
		for _, trouble := range rec.Troubles {
			if owed := Owed(rec, trouble.Index, group.List{listed, forgotten}); trouble.Kind != group.Holed || !slices.Equal(owed, group.List{listed}) {
				t.Errorf("%s: seat %d has %+v", name, trouble.Index, trouble)
			}
		}
	}
}

func TestAShelfWithoutASeatIsASourceForWhatItBroughtToTheList(t *testing.T) {
	rec, shelves := fullySeated(), keptBy(0, 8, fileAt(1<<20, 2))
	shelves[3].Host = 99
	Grow(rec, group.List{fileAt(0, 1)}, shelves, growLimit, 1)
	if got := Holders(rec, 3); !slices.Equal(got, []group.HostNum{4, 99}) || !Lacks(rec, 3, 1<<20) {
		t.Errorf("the seat has %+v", TroubleOf(rec, 3))
	}
}

// It gave up its seats when it was rolled up. Its one file may be of any size.
func TestAGroupThatWasSealedEmptySeatsTheShelvesThatBringItAFile(t *testing.T) {
	rec, large := &group.Record{Code: code, Stage: group.RolledUp}, fileAt(0, 1)
	large.Entry.Size = 100 * growLimit
	added := Grow(rec, nil, keptBy(0, 8, large), growLimit, 1)
	if len(added) != 1 || !slices.Equal(rec.Seats, append(fullySeated().Seats[:8], make([]group.Seat, 16)...)) || len(rec.Troubles) != 16 {
		t.Errorf("%d files joined, and the record is %+v", len(added), rec)
	}
}
