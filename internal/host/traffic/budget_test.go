package traffic

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
)

var someDay = time.Date(2027, time.January, 9, 12, 0, 0, 0, time.UTC)

func TestTrafficCountsForAMonthOfRunningTime(t *testing.T) {
	m := Month{}.Plus(someDay, 0, 1, 2).Plus(someDay.Add(day), day, 10, 20)
	if m = m.Plus(someDay.Add(longestMonth), longestMonth-day, 100, 200); m.Up != 111 || m.Down != 222 || m.Since != someDay {
		t.Errorf("after 31 days: %d up and %d down since %v", m.Up, m.Down, m.Since)
	}
	if m = m.Plus(someDay.Add(longestMonth+day), day, 0, 0); m.Up != 110 || m.Down != 220 || m.Since != someDay.Add(day) {
		t.Errorf("a day later: %d up and %d down since %v", m.Up, m.Down, m.Since)
	}
}

// B2251
func TestAWrongClockChangesNeitherTheCountNorTheRoom(t *testing.T) {
	b := Budget{Bytes: 500e9, RepairCost: 1}
	for _, daysOff := range [][]int{{-20, 0}, {-60, 0}, {30, 0}, {60, 0}, {-20_000, 0}, {-180, -90, 0}, {31, 0, 31}} {
		var right, wrong Month
		for i := range 100 {
			now := someDay.Add(time.Duration(i) * day / 2)
			right = right.Plus(now, day/2, 1e9, 2e9)
			wrong = wrong.Plus(now.AddDate(0, 0, daysOff[i%len(daysOff)]), day/2, 1e9, 2e9)
			if want := int64(min(i+1, 63+(i+1)%2)) * 1e9; right.Up != want || wrong.Up != want || wrong.Down != 2*want || b.Room(wrong, 1e9) != b.Room(right, 1e9) {
				t.Fatalf("with a clock that is %v days off, step %d counts %d up and %d down, and not %d up", daysOff, i, wrong.Up, wrong.Down, want)
			}
		}
	}
}

func TestTheCountOfAnEarlierReleaseIsKeptForAMonth(t *testing.T) {
	left := map[int]any{1: someDay.AddDate(0, -1, 0), 2: 5, 3: 6}
	saved := codec.MustMarshal(map[int]any{1: someDay, 2: 1003, 3: 2005, 4: left})
	for _, daysLater := range []int{0, 9, 400, -400} {
		var m Month
		if err := codec.Unmarshal(saved, &m); err != nil {
			t.Fatal(err)
		}
		now := someDay.AddDate(0, 0, daysLater)
		if m = m.Plus(now, 0, 1, 2); m.Up != 1004 || m.Down != 2007 || !m.Since.Equal(someDay) {
			t.Errorf("%d days later: %d up and %d down since %v", daysLater, m.Up, m.Down, m.Since)
		}
		if m = m.Plus(now, longestMonth+day, 0, 0); m.Up+m.Down != 0 {
			t.Errorf("%d days later, %d bytes outlast a month", daysLater, m.Up+m.Down)
		}
	}
}

// Each hour the host takes all the room that it offers, and uploads in proportion to what it holds.
func TestAHostThatTakesAllItsRoomKeepsToItsBudgetAndUsesMostOfIt(t *testing.T) {
	b := Budget{Bytes: 500e9, RepairCost: 1}
	for name, c := range map[string]struct {
		firstDay          int
		uploads, churning float64 // for each byte held, in a month
	}{
		"as expected":             {1, 4.3, 0},
		"joined at a month's end": {30, 4.3, 0},
		"shelves come and go":     {12, 4.3, 3},
	} {
		var spent Month
		var held float64
		began := time.Date(2027, time.January, c.firstDay, 0, 0, 0, 0, time.UTC)
		for now := began; now.Month() <= time.May; now = now.Add(time.Hour) {
			const hour = float64(time.Hour) / float64(longestMonth)
			spent = spent.Plus(now, time.Hour, 0, 0)
			taken := b.Room(spent, int64(held))
			held = held*(1-c.churning*hour) + float64(taken)
			if spent = spent.Plus(now, 0, int64(held*c.uploads*hour), taken); spent.Up+spent.Down > b.Bytes {
				t.Fatalf("%s: by %v it has spent %+v", name, now, spent)
			}
		}
		if spent.Up+spent.Down < b.Bytes*8/10 {
			t.Errorf("%s: in its last month it spent only %+v", name, spent)
		}
	}
}

func TestAHostThatSendsMoreThanExpectedTakesNothingMore(t *testing.T) {
	b := Budget{Bytes: 500e9, RepairCost: 1}
	if room := b.Room(Month{}.Plus(someDay, 10*day, 15e9, 0), 10e9); room < 50e9 {
		t.Errorf("a quiet host has room for only %d bytes", room)
	}
	if room := b.Room(Month{}.Plus(someDay, 10*day, 200e9, 0), 10e9); room != 0 {
		t.Errorf("a host with busy readers has room for %d bytes", room)
	}
}
