package verdict

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// B2250
func TestMovesMayGoOnOnlyWhereLiarsAloneAreLeftToTry(t *testing.T) {
	lie := func(s *story, hosts ...string) {
		for _, host := range hosts {
			s.fault(host, 15, forGood, record.Dishonest)
		}
	}
	for name, c := range map[string]struct {
		excused bool
		tell    func(*story)
	}{
		"nothing is lost": {false, func(s *story) { lie(s, "d", "e", "x", "y", "z") }},
		"an honest host is free": {false, func(s *story) {
			lie(s, "d", "x", "y", "z")
			s.fault("a", 20, forGood, down)
		}},
		"nobody lies": {false, func(s *story) {
			s.fault("a", 20, forGood, down)
			s.fault("b", 20, forGood, down)
		}},
		"a failed store left one slot": {false, func(s *story) {
			lie(s, "d")
			s.place("half", "g", 12, "a")
		}},
		"a liar has made the slot and does not say so": {true, func(s *story) {
			lie(s, "d", "e", "x", "y", "z")
			s.fault("a", 20, forGood, down)
			s.gain("d", 0, 30)
		}},
		"fewer than k slots are left": {true, func(s *story) {
			lie(s, "d", "e", "x", "y", "z")
			s.fault("a", 20, forGood, down)
			s.fault("b", 20, forGood, down)
		}},
		"the same, with honest hosts enough for a group": {false, func(s *story) {
			lie(s, "d")
			s.fault("a", 20, forGood, down)
			s.fault("b", 20, forGood, down)
		}},
	} {
		s := newStory()
		c.tell(s)
		report := s.settle(end)
		if s.breaks(t, "settled") {
			t.Errorf("%s: unsettled with no move", name)
		}
		if report.Moving = 1; s.breaks(t, "settled") == c.excused {
			t.Errorf("%s: want excused = %v", name, c.excused)
		}
	}
}

// Host a is in a seat of the first side, which has only d and x.
func TestAStandInsSeatMayGoOnMovingOnlyIfLiarsAloneCouldTakeIt(t *testing.T) {
	for name, c := range map[string]struct {
		invitations string
		liars       []string
		tell        func(*story)
		excused     int64
	}{
		"both lie":                     {"223 1- 123", []string{"d", "x"}, func(*story) {}, 1},
		"one lies, and one is down":    {"223 1- 123", []string{"d"}, func(s *story) { s.fault("x", 145, forGood, down) }, 1},
		"the only liar is down":        {"223 1- 123", []string{"d"}, func(s *story) { s.fault("d", 16, forGood, down); s.fault("x", 145, forGood, down) }, 0},
		"the stand-in is down":         {"223 1- 123", []string{"d", "x"}, func(s *story) { s.fault("a", 145, forGood, down) }, 0},
		"an honest one is free":        {"223 1- 123", []string{"d"}, func(*story) {}, 0},
		"an honest one has the slot":   {"223 1- 123", []string{"d"}, func(s *story) { s.gain("x", 0, 145); s.fault("x", 146, forGood, record.Full) }, 0},
		"there is no stand-in":         {"123 1- 123", []string{"d", "x"}, func(*story) {}, 0},
		"only another side has a liar": {"223 2- 123", []string{"d"}, func(s *story) { s.fault("x", 145, forGood, record.Full) }, 0},
	} {
		s := newStory().invited(c.invitations)
		for _, host := range c.liars {
			s.fault(host, 15, forGood, record.Dishonest)
		}
		if name != "the only liar is down" {
			s.order("d", "g", 0, end-2)
		}
		c.tell(s)
		report := s.settle(end)
		if report.Moving = c.excused; s.breaks(t, "settled") {
			t.Errorf("%s: %d moves are not excused", name, c.excused)
		}
		if report.Moving++; !s.breaks(t, "settled") {
			t.Errorf("%s: %d moves are excused", name, report.Moving)
		}
	}
}

func (s *story) order(host, group string, index int, t float64) {
	s.Orders = append(s.Orders, record.Order{At: at(t), Shelf: record.Shelf{Group: group, Index: index}, Host: host})
}

// A seat that is left to liars must not cover for the move of another.
func TestAMoveIsExcusedOnlyIfALiarWasToldToRebuildThatSeat(t *testing.T) {
	ordered := func(host, group string, index int, second float64) *story {
		s := newStory().invited("223 1- 123")
		s.fault("d", 15, forGood, dishonest)
		s.fault("x", 145, forGood, down)
		s.order(host, group, index, second)
		s.settle(end).Moving = 1
		return s
	}
	ordered("d", "g", 0, end-2).wantNoBlame(t, "settled")
	ordered("d", "g", 1, end-2).wantBlame(t, "settled")
	ordered("d", "h", 0, end-2).wantBlame(t, "settled")
	ordered("d", "g", 0, end-7).wantBlame(t, "settled")
	ordered("e", "g", 0, end-2).wantBlame(t, "settled")

	twice := ordered("d", "g", 0, end-2)
	twice.Reports[0].Moving = 2
	twice.order("d", "g", 0, end-3)
	twice.wantBlame(t, "settled")
	twice.fault("x", 15, forGood, dishonest)
	twice.order("x", "g", 0, end-5.5)
	twice.wantNoBlame(t, "settled")
}
