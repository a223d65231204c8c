package repair

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
)

var code, _ = erasure.NewCode(erasure.ReedSolomon, 8, 24)

// sealed returns a group of three files, on hosts 1 to 24.
func sealed(id byte) *group.Record {
	rec := &group.Record{ID: group.ID{id}, Code: code, Version: 5, Stage: group.RolledUp, Contents: group.Contents{Files: 3, Span: 3 << 20}}
	for i := range code.N {
		rec.Seats = append(rec.Seats, group.Seat{Host: group.HostNum(i + 1)})
	}
	return rec
}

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
		Needs(sealed(1), goneUpTo(2, 9000))[:1],
		Needs(sealed(2), goneUpTo(1, 1000)),
		Needs(sealed(3), goneUpTo(7, 9000))[:1],
		Needs(sealed(4), goneUpTo(15, 9900))[:1],
		Needs(sealed(5), func(group.HostNum) Holder { return Holder{Presence: Leaving} })[:1],
		Needs(sealed(7), func(num group.HostNum) Holder {
			return map[group.HostNum]Holder{1: {Presence: Gone, SinceMS: 1000, Dismissed: true}}[num]
		}),
		Needs(sealed(6), goneUpTo(0, 0)),
	)
	Sort(needs, time.Second)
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
	if Sort(got, 10*time.Second); !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestTheShelvesOfOneGroupDoNotStartTogether(t *testing.T) {
	var needs []Need
	for id := range byte(20) {
		for _, n := range Needs(sealed(id), goneUpTo(2, 0)) {
			n.Bytes = 1000 + int64(id)
			needs = append(needs, n)
		}
	}
	Sort(needs, time.Minute)
	for i, n := range needs[1:] {
		if n.Shelf.Group == needs[i].Shelf.Group {
			t.Fatalf("%+v follows %+v", n, needs[i])
		}
	}
}

func TestOnlyAStormGivesAHalfMadeShelfMoreTime(t *testing.T) {
	for _, c := range []struct {
		took        time.Duration
		made        int64
		storm, want bool
	}{
		{9, 0, false, false}, {11, 99, false, true}, {11, 49, true, true}, {11, 50, true, false}, {21, 1000, true, true},
	} {
		if got := Overdue(c.took, 10, c.made, 100, c.storm); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestALateChallengeIsNoLoss(t *testing.T) {
	rec := sealed(1)
	Stall(rec, 3, slot.Seed{1})
	if needs := Needs(rec, goneUpTo(0, 0)); len(needs) != 0 || TroubleOf(rec, 3).Seed != (slot.Seed{1}) {
		t.Fatalf("needs %v, troubles %v", needs, rec.Troubles)
	}
	if Answered(rec, 3); len(rec.Troubles) != 0 {
		t.Fatalf("troubles %v", rec.Troubles)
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
	rec := sealed(1)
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
	rec := sealed(1)
	Fence(rec, 0, 99)
	if _, err := Swap(rec, Rebuilt{Host: 30, Order: 99}, Need{Reason: Lost}); !errors.Is(err, ErrOvertaken) {
		t.Fatal(err)
	}
	mustSwap(t, rec, Rebuilt{Host: 30}, Lost, true)
}

func TestHolesStayQueuedAndRememberWhoMayFillThem(t *testing.T) {
	rec := sealed(1)
	mustSwap(t, rec, Rebuilt{Host: 30, Holes: []int64{0, 1, 2}}, Lost, false)
	mustSwap(t, rec, Rebuilt{Host: 30, Holes: []int64{1}}, Lost, true)
	if needs := Needs(rec, goneUpTo(0, 0)); len(needs) != 1 || needs[0].Reason != Holed || !slices.Equal(TroubleOf(rec, 0).Former, []group.HostNum{1}) {
		t.Fatalf("needs %v, troubles %v", needs, rec.Troubles)
	}
	mustSwap(t, rec, Rebuilt{Host: 31, Holes: []int64{2}}, Holed, false) // it would lose a good slot
	mustSwap(t, rec, Rebuilt{Host: 30}, Holed, true)
	if len(rec.Troubles) != 0 {
		t.Fatalf("troubles %v", rec.Troubles)
	}
}

func TestAWriteOffHoldsForEverySeatAndEndsItsHoles(t *testing.T) {
	rec := sealed(1)
	Doubt(rec, 20, []int64{1}, 1)
	Doubt(rec, 21, []int64{1, 2}, 1)
	Doubt(rec, 22, nil, 1)
	Doubt(rec, 0, []int64{1}, 1)
	parity := group.Indexes{0, 0xff, 0xff}
	WriteOff(rec, group.WriteOff{Offset: 1, Cause: group.Miscoded, Slots: parity})
	var holed []int
	for _, n := range Needs(rec, goneUpTo(0, 0)) {
		holed = append(holed, n.Shelf.Index)
	}
	if !slices.Equal(holed, []int{0, 21, 22}) || !slices.Equal(TroubleOf(rec, 21).Holes, []int64{2}) {
		t.Fatalf("troubles %v", rec.Troubles)
	}
	if mustSwap(t, rec, Rebuilt{Index: 9, Host: 30, Holes: []int64{1}}, Lost, true); TroubleOf(rec, 9).Kind != 0 || !Lacks(rec, 9, 1) || Lacks(rec, 1, 1) {
		t.Errorf("troubles %v", rec.Troubles)
	}
}

func TestAShelfWithNothingOnItHoldsNoSeat(t *testing.T) {
	rec := sealed(1)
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
	rec := sealed(1)
	for index := 2; index < 19; index++ {
		Doubt(rec, index, []int64{0}, 1) // the first file is beyond repair
	}
	Doubt(rec, 18, []int64{1}, 1)
	Doubt(rec, 19, []int64{1, 2}, 1)
	Doubt(rec, 20, []int64{2}, 1)
	for _, n := range Needs(rec, goneUpTo(2, 0)) {
		hopeless := n.Shelf.Index >= 2 && n.Shelf.Index < 18
		if n.Endangered || hopeless && n.Margin >= 0 || !hopeless && n.Margin != 16-2-2 {
			t.Errorf("%+v", n)
		}
	}
	list := group.List{{Offset: 0}, {Offset: 1}, {Offset: 2}}
	if got := Retirable(rec, list, Needs(rec, goneUpTo(2, 0))); !slices.Equal(got, list[:1]) {
		t.Errorf("unreadable: %v", got)
	}
}

func TestFloorOfTheBriefsStorm(t *testing.T) {
	const lost, links = 2000 * 150e9, 38000 * 100e6 / 8
	for minutes, code := range map[time.Duration]erasure.Code{84: code, 20: {K: 8, N: 24, D: 15}} {
		if got := Floor(code, lost, links).Round(time.Minute); got != minutes*time.Minute {
			t.Errorf("d=%d: %v", code.D, got)
		}
	}
}

func TestOnlyAFutileMendLeavesASeatUnmended(t *testing.T) {
	holed := func(host group.HostNum, holes ...int64) *group.Record {
		rec := &group.Record{Seats: []group.Seat{{Host: host}}}
		Doubt(rec, 0, holes, 1)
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
		if got := Unmended(c.before, c.after, 0); got != c.want {
			t.Errorf("%s: %v", c.name, got)
		}
	}
}

func TestDisputesDoNotCrowdOutTheHolderThatASuccessorHasLessThan(t *testing.T) {
	rec := &group.Record{Seats: []group.Seat{{Host: 1}}, Contents: group.Contents{Files: 2}}
	for stray := range group.HostNum(6) {
		Dispute(rec, 0, 2+stray, 1)
	}
	_, err := Swap(rec, Rebuilt{Host: 9, Holes: []int64{7}}, Need{Reason: Lost})
	if holders := Holders(rec, 0); err != nil || holders[0] != 9 || !slices.Contains(holders, 1) {
		t.Errorf("the holders are %v (%v)", holders, err)
	}
}

// Or status would stop warning of an old hole whenever something else went wrong.
func TestANewTroubleDoesNotHideTheAgeOfAHole(t *testing.T) {
	for name, c := range map[string]struct {
		then   func(*group.Record)
		holder Holder
	}{
		"another hole":       {then: func(rec *group.Record) { Doubt(rec, 0, []int64{4096}, 9) }},
		"the shelf is lost":  {then: func(rec *group.Record) { Lose(rec, 0, 9) }},
		"its host is silent": {holder: Holder{Presence: Silent, SinceMS: 9}},
		"its host is gone":   {holder: Holder{Presence: Gone, SinceMS: 9}},
	} {
		rec := newWorld(25, 1).groups[group.ID{}]
		if Doubt(rec, 0, []int64{0}, 5); c.then != nil {
			c.then(rec)
		}
		if got := Needs(rec, func(group.HostNum) Holder { return c.holder })[0].SinceMS; got != 5 {
			t.Errorf("%s: the loss is dated %d", name, got)
		}
	}
}
