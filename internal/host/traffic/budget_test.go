package traffic

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

func TestAMonthEndsWithTheCalendars(t *testing.T) {
	began := time.Date(2027, time.January, 30, 12, 0, 0, 0, time.UTC)
	m := Month{}.Plus(began, 1, 2).Plus(began.Add(24*time.Hour), 10, 20)
	if want := (Month{Since: began, Up: 11, Down: 22}); m != want {
		t.Errorf("got %v, want %v", m, want)
	}
	m = m.Plus(began.Add(48*time.Hour), 100, 200)
	if want := (Month{time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC), 100, 200, leftMonth{began, 11, 22}}); m != want {
		t.Errorf("got %v, want %v", m, want)
	}
}

// B2251
func TestAWrongClockErasesNoTraffic(t *testing.T) {
	now := time.Date(2027, time.January, 9, 12, 0, 0, 0, time.UTC)
	for _, days := range []int{-20, -60, 30, 60, -20_000} {
		m := Month{}.Plus(now.AddDate(0, -1, 0), 500, 500).Plus(now, 100, 200).Plus(now.AddDate(0, 0, days), 10, 20)
		if days < 0 && m.Up < 100 {
			t.Errorf("a clock that is %d days off counts %v", days, m)
		}
		if m = m.Plus(now, 1, 2); m.Up != 111 || m.Down != 222 || m.Since != startOfMonth(now) {
			t.Errorf("after a clock that was %d days off: %v", days, m)
		}
	}
}

// B2251
func TestASlowClockThatRunsBackIntoTheMonthErasesNoTraffic(t *testing.T) {
	turn := time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)
	slow := Month{}.Plus(turn.AddDate(0, 0, -20), 100, 0).Plus(turn.AddDate(0, 0, 10), 900, 0).Plus(turn.Add(-time.Minute), 10, 0)
	if m := slow.Plus(turn.Add(4*time.Minute), 1, 0); m.Up != 911 {
		t.Errorf("%d bytes of 911 are counted", m.Up)
	}
}

func TestTwoWrongMonthsInARowEraseNoTraffic(t *testing.T) {
	now := time.Date(2027, time.January, 9, 12, 0, 0, 0, time.UTC)
	var erased error
	if m := (Month{}).Plus(now, 100, 0).Plus(now.AddDate(0, -6, 0), 0, 0).Plus(now.AddDate(0, -3, 0), 0, 0).Plus(now, 0, 0); m.Up < 100 {
		erased = fmt.Errorf("%d bytes of 100 are counted", m.Up)
	}
	knownbug.Shows(t, "B2251", erased)
}

// The host is off when the month begins.
func TestAMonthThatTheClockOnceStrayedIntoBeginsAtZero(t *testing.T) {
	now := time.Date(2027, time.January, 9, 12, 0, 0, 0, time.UTC)
	next := now.AddDate(0, 1, 0)
	var excess error
	if m := (Month{}).Plus(now, 100, 0).Plus(next, 0, 0).Plus(now, 900, 0).Plus(next, 0, 0); m.Up > 0 {
		excess = fmt.Errorf("it begins with %d bytes", m.Up)
	}
	knownbug.Shows(t, "B2251", excess)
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
			spent = spent.Plus(now, 0, 0)
			taken := b.Room(now, spent, int64(held))
			held = held*(1-c.churning*hour) + float64(taken)
			if spent = spent.Plus(now, int64(held*c.uploads*hour), taken); spent.Up+spent.Down > b.Bytes {
				t.Fatalf("%s: by %v it has spent %+v", name, now, spent)
			}
		}
		if spent.Up+spent.Down < b.Bytes*8/10 {
			t.Errorf("%s: in its last month it spent only %+v", name, spent)
		}
	}
}

func TestAHostThatSendsMoreThanExpectedTakesNothingMore(t *testing.T) {
	b, start := Budget{Bytes: 500e9, RepairCost: 1}, time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)
	now := start.AddDate(0, 0, 10)
	if room := b.Room(now, Month{Since: start, Up: 15e9}, 10e9); room < 50e9 {
		t.Errorf("a quiet host has room for only %d bytes", room)
	}
	if room := b.Room(now, Month{Since: start, Up: 200e9}, 10e9); room != 0 {
		t.Errorf("a host with busy readers has room for %d bytes", room)
	}
}
