package seats

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

// goneUpTo has the first hosts gone since the given time.
func goneUpTo(last group.HostNum, sinceMS int64) func(group.HostNum) Holder {
	return func(num group.HostNum) Holder {
		if num <= last {
			return Holder{Presence: Gone, SinceMS: sinceMS}
		}
		return Holder{}
	}
}

func TestGroupsNearKGoFirstThenTheOldestLoss(t *testing.T) {
	needs := slices.Concat(
		Needs(seatstest.Sealed(1), goneUpTo(2, 9000))[:1],
		Needs(seatstest.Sealed(2), goneUpTo(1, 1000)),
		Needs(seatstest.Sealed(3), goneUpTo(7, 9000))[:1],
		Needs(seatstest.Sealed(4), goneUpTo(15, 9900))[:1],
		Needs(seatstest.Sealed(5), func(group.HostNum) Holder { return Holder{Presence: Leaving} })[:1],
		Needs(seatstest.Sealed(7), func(num group.HostNum) Holder {
			return map[group.HostNum]Holder{1: {Presence: Gone, SinceMS: 1000, Dismissed: true}}[num]
		}),
		Needs(seatstest.Sealed(6), goneUpTo(0, 0)),
	)
	Sort(needs, time.Second, 0)
	var got []byte
	for _, n := range needs {
		got = append(got, n.Shelf.Group[0])
	}
	if want := []byte{4, 3, 2, 1, 5, 7}; !slices.Equal(got, want) {
		t.Fatalf("order is %v, want %v", got, want)
	}
}

func TestALargeShelfOvertakesOnlyLossesThatAreALittleOlder(t *testing.T) {
	want := []Need{{SinceMS: 0, Bytes: 1}, {SinceMS: 15_000, Bytes: 100}, {SinceMS: 10_000, Bytes: 1}, {SinceMS: 15_000, Bytes: 20}}
	got := slices.Clone(want)
	slices.Reverse(got)
	if Sort(got, 10*time.Second, 0); !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestTheShelvesOfOneGroupDoNotStartTogether(t *testing.T) {
	var needs []Need
	for id := range byte(20) {
		for _, n := range Needs(seatstest.Sealed(id), goneUpTo(2, 0)) {
			n.Bytes = 1000 + int64(id)
			needs = append(needs, n)
		}
	}
	Sort(needs, time.Minute, 0)
	for i, n := range needs[1:] {
		if n.Shelf.Group == needs[i].Shelf.Group {
			t.Fatalf("%+v follows %+v", n, needs[i])
		}
	}
}

func TestALateChallengeIsNoLoss(t *testing.T) {
	rec := seatstest.Sealed(1)
	MarkLate(rec, 3, slot.Seed{1})
	if needs := Needs(rec, goneUpTo(0, 0)); len(needs) != 0 || FaultOf(rec, 3).Seed != (slot.Seed{1}) {
		t.Fatalf("needs %v, faults %v", needs, rec.Faults)
	}
	if Answered(rec, 3); len(rec.Faults) != 0 {
		t.Fatalf("faults %v", rec.Faults)
	}
}

func mustSwap(t *testing.T, rec *group.Record, r Rebuilt, reason Reason, want bool) {
	t.Helper()
	r.Order = rec.Version
	if got, err := Swap(rec, r, Need{Reason: reason}); got != want || err != nil {
		t.Fatalf("swap of %+v gave %v, %v", r, got, err)
	}
}

func TestASeatRefusesStaleOrdersSecondShelvesAndEarlySwaps(t *testing.T) {
	rec := seatstest.Sealed(1)
	ordered := rec.Version
	mustSwap(t, rec, Rebuilt{Host: 30}, Lost, true)
	for name, c := range map[string]struct {
		Rebuilt
		Reason
	}{
		"ordered before the last swap": {Rebuilt{Host: 31, Order: ordered}, Lost},
		"a host with another seat":     {Rebuilt{Host: 2, Order: rec.Version}, Lost},
		"inside the grace":             {Rebuilt{Host: 31, Order: rec.Version}, AtRisk},
	} {
		if _, err := Swap(rec, c.Rebuilt, Need{Reason: c.Reason}); !errors.Is(err, ErrOvertaken) || rec.Seats[0].Host != 30 {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAFenceHoldsAgainstOrdersThatTheCatalogForgot(t *testing.T) {
	rec := seatstest.Sealed(1)
	Fence(rec, 0, 99)
	if _, err := Swap(rec, Rebuilt{Host: 30, Order: 99}, Need{Reason: Lost}); !errors.Is(err, ErrOvertaken) {
		t.Fatal(err)
	}
	mustSwap(t, rec, Rebuilt{Host: 30}, Lost, true)
}

func TestHolesStayQueuedAndRememberWhoMayFillThem(t *testing.T) {
	rec := seatstest.Sealed(1)
	mustSwap(t, rec, Rebuilt{Host: 30, Holes: []int64{0, 1, 2}}, Lost, false)
	mustSwap(t, rec, Rebuilt{Host: 30, Holes: []int64{1}}, Lost, true)
	if needs := Needs(rec, goneUpTo(0, 0)); len(needs) != 1 || needs[0].Reason != Holed || !slices.Equal(FaultOf(rec, 0).ExtraSources, []group.HostNum{1}) {
		t.Fatalf("needs %v, faults %v", needs, rec.Faults)
	}
	mustSwap(t, rec, Rebuilt{Host: 31, Holes: []int64{2}}, Holed, false) // it would lose a good slot
	mustSwap(t, rec, Rebuilt{Host: 30}, Holed, true)
	if len(rec.Faults) != 0 {
		t.Fatalf("faults %v", rec.Faults)
	}
}

func TestAWriteOffHoldsForEverySeatAndEndsItsHoles(t *testing.T) {
	rec := seatstest.Sealed(1)
	AddHoles(rec, 20, []int64{1}, 1)
	AddHoles(rec, 21, []int64{1, 2}, 1)
	AddHoles(rec, 22, nil, 1)
	AddHoles(rec, 0, []int64{1}, 1)
	parity := group.Indexes{0, 0xff, 0xff}
	WriteOff(rec, group.WriteOff{Offset: 1, Cause: group.Miscoded, Slots: parity})
	var holed []int
	for _, n := range Needs(rec, goneUpTo(0, 0)) {
		holed = append(holed, n.Shelf.Index)
	}
	if !slices.Equal(holed, []int{0, 21, 22}) || !slices.Equal(FaultOf(rec, 21).Holes, []int64{2}) {
		t.Fatalf("faults %v", rec.Faults)
	}
	if mustSwap(t, rec, Rebuilt{Index: 9, Host: 30, Holes: []int64{1}}, Lost, true); FaultOf(rec, 9).Kind != 0 || !Lacks(rec, 9, 1) || Lacks(rec, 1, 1) {
		t.Errorf("faults %v", rec.Faults)
	}
}

// Otherwise its holes are offered to one host after another, for ever.
func TestAMiscodedFileIsLostOnceFewerThanKRightSlotsAreLeft(t *testing.T) {
	rec := seatstest.Sealed(1)
	WriteOff(rec, group.WriteOff{Offset: 1, Cause: group.Miscoded, Slots: group.Indexes{0, 0xff, 0xff}})
	AddHoles(rec, 0, []int64{1}, 1)
	needs := Needs(rec, goneUpTo(0, 0))
	if len(needs) != 1 || needs[0].Margin >= 0 || needs[0].Endangered {
		t.Errorf("the needs are %+v", needs)
	}
	if lost := LostFiles(rec, group.List{{Offset: 1}, {Offset: 2}}, needs); !slices.Equal(lost.Offsets(), []int64{1}) {
		t.Errorf("the lost files are at %v", lost.Offsets())
	}
}

func TestAShelfWithNothingOnItHoldsNoSeat(t *testing.T) {
	rec := seatstest.Sealed(1)
	Lose(rec, 9, 1)
	for offset := range int64(3) {
		mustSwap(t, rec, Rebuilt{Index: 9, Host: 30, Holes: []int64{0, 1, 2}}, Lost, false)
		WriteOff(rec, group.WriteOff{Offset: offset, Cause: group.Miscoded, Slots: group.Indexes{0, 0b10}})
	}
	if needs := Needs(rec, goneUpTo(0, 0)); rec.Seats[9].Host != group.Vacant || rec.Seats[8].Host != 9 || len(needs) > 0 {
		t.Errorf("seats %v, needs %v", rec.Seats, needs)
	}
}

func TestTheMarginIsThatOfTheWeakestFileThatCanBeSaved(t *testing.T) {
	rec := seatstest.Sealed(1)
	for index := 2; index < 19; index++ {
		AddHoles(rec, index, []int64{0}, 1) // the first file is beyond repair
	}
	AddHoles(rec, 18, []int64{1}, 1)
	AddHoles(rec, 19, []int64{1, 2}, 1)
	AddHoles(rec, 20, []int64{2}, 1)
	for _, n := range Needs(rec, goneUpTo(2, 0)) {
		hopeless := n.Shelf.Index >= 2 && n.Shelf.Index < 18
		if n.Endangered || hopeless && n.Margin >= 0 || !hopeless && n.Margin != 16-2-2 {
			t.Errorf("%+v", n)
		}
	}
	list := group.List{{Offset: 0}, {Offset: 1}, {Offset: 2}}
	if got := LostFiles(rec, list, Needs(rec, goneUpTo(2, 0))); !slices.Equal(got, list[:1]) {
		t.Errorf("unreadable: %v", got)
	}
}

func TestOnlyARepairThatFillsNoHoleLeavesTheHolesUnchanged(t *testing.T) {
	holed := func(host group.HostNum, holes ...int64) *group.Record {
		rec := &group.Record{Seats: []group.Seat{{Host: host}}}
		AddHoles(rec, 0, holes, 1)
		return rec
	}
	for _, c := range []struct {
		name          string
		before, after *group.Record
		want          bool
	}{
		{"the same hole", holed(1, 4096), holed(1, 4096), true},
		{"a hole was filled", holed(1, 0, 4096), holed(1, 4096), false},
		{"another host", holed(1, 4096), holed(2, 4096), false},
		{"holes unknown", holed(1), holed(1), false},
	} {
		if got := HolesUnchanged(c.before, c.after, 0); got != c.want {
			t.Errorf("%s: %v", c.name, got)
		}
	}
}

func TestDisputesDoNotCrowdOutTheHolderThatASuccessorHasLessThan(t *testing.T) {
	rec := &group.Record{Seats: []group.Seat{{Host: 1}}, Contents: group.Contents{Files: 2}}
	for stray := range group.HostNum(6) {
		AddSource(rec, 0, 2+stray, 1)
	}
	_, err := Swap(rec, Rebuilt{Host: 9, Holes: []int64{7}}, Need{Reason: Lost})
	if holders := Holders(rec, 0); err != nil || holders[0] != 9 || !slices.Contains(holders, 1) {
		t.Errorf("the holders are %v (%v)", holders, err)
	}
}

// Or status would stop warning of an old hole whenever something else went wrong.
func TestANewFaultDoesNotHideTheAgeOfAHole(t *testing.T) {
	for name, c := range map[string]struct {
		then   func(*group.Record)
		holder Holder
	}{
		"another hole":       {then: func(rec *group.Record) { AddHoles(rec, 0, []int64{4096}, 9) }},
		"the shelf is lost":  {then: func(rec *group.Record) { Lose(rec, 0, 9) }},
		"its host is silent": {holder: Holder{Presence: Silent, SinceMS: 9}},
		"its host is gone":   {holder: Holder{Presence: Gone, SinceMS: 9}},
	} {
		rec := seatstest.Sealed(0)
		if AddHoles(rec, 0, []int64{0}, 5); c.then != nil {
			c.then(rec)
		}
		if got := Needs(rec, func(group.HostNum) Holder { return c.holder })[0].SinceMS; got != 5 {
			t.Errorf("%s: the loss is dated %d", name, got)
		}
	}
}

// B203: the holes of a lost file are never filled, so a shelf that waited for that would never move.
func TestAShelfIsShedThoughItHasHolesThatNobodyCanFill(t *testing.T) {
	rec := seatstest.Sealed(1)
	firstSheds := func(num group.HostNum) Holder {
		if num == rec.Seats[0].Host {
			return Holder{Shed: group.CutAfter(rec.ID)}
		}
		return Holder{}
	}
	spare := rec.Code.N - rec.Code.K
	for index := range spare {
		AddHoles(rec, index, []int64{0}, 1)
	}
	if need := Needs(rec, firstSheds)[0]; need.Reason != Holed {
		t.Errorf("with a hole that can be filled, the need is %+v", need)
	}
	AddHoles(rec, spare, []int64{0}, 1)
	needs := Needs(rec, firstSheds)
	if needs[0].Reason != Departing {
		t.Errorf("with the hole of a lost file, the need is %+v", needs[0])
	}
	if needs[1].Margin != -1 {
		t.Errorf("the lost file has a margin of %d", needs[1].Margin)
	}
}

func TestAFileIsHeldInFullOnlyIfNoSeatIsInDoubtAboutIt(t *testing.T) {
	const file, other = 0, 1 << 20
	for name, c := range map[string]struct {
		holder Holder // of the first seat
		change func(*group.Record)
		want   bool
	}{
		"sound":                  {want: true},
		"leaving":                {holder: Holder{Presence: Leaving}, want: true},
		"another file's hole":    {change: func(r *group.Record) { AddHoles(r, 0, []int64{other}, 1) }, want: true},
		"silent":                 {holder: Holder{Presence: Silent}},
		"gone":                   {holder: Holder{Presence: Gone}},
		"lost":                   {change: func(r *group.Record) { Lose(r, 0, 1) }},
		"overdue":                {change: func(r *group.Record) { MarkLate(r, 0, slot.Seed{1}); MarkUnanswered(r, 0, 1, group.Rebuild, 1) }},
		"leaving, with its hole": {holder: Holder{Presence: Leaving}, change: func(r *group.Record) { AddHoles(r, 0, []int64{file}, 1) }},
		"unknown holes":          {holder: Holder{Presence: Leaving}, change: func(r *group.Record) { AddHoles(r, 0, nil, 1) }},
		"to be drawn anew":       {holder: Holder{Presence: Leaving}, change: func(r *group.Record) { Redraw(r, 1, 0) }},
		"a seat short":           {change: func(r *group.Record) { r.Seats = r.Seats[1:] }},
	} {
		rec := seatstest.Sealed(1)
		if c.change != nil {
			c.change(rec)
		}
		if got := HoldAll(rec, file, func(num group.HostNum) Holder { return map[group.HostNum]Holder{1: c.holder}[num] }); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// B750: a shelf is lost since it was last sound, though its list may have gained a file since.
func TestANewHoleDoesNotHideTheAgeOfALoss(t *testing.T) {
	rec := seatstest.Sealed(0)
	MarkLate(rec, 0, slot.Seed{1})
	AddHoles(rec, 0, []int64{0}, 9)
	Lose(rec, 0, 5)
	if got := Needs(rec, func(group.HostNum) Holder { return Holder{} })[0].SinceMS; got != 5 {
		t.Errorf("the loss is dated %d", got)
	}
}
