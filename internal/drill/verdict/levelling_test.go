package verdict

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/record"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

// alsoSeats gives a host seats in some further groups, from the start to the end.
func (s *story) alsoSeats(host string, groups int) *story {
	for i := range groups {
		name := fmt.Sprint(host, i)
		s.place(name, name, 10, host, "y", "z")
		s.store(name, "", 10, ok)
		s.seats(12, host, "y", "z").CID = name
		s.seats(100, host, "y", "z").CID = name
	}
	return s
}

func TestASoundSeatMayGoOnlyToAnEmptierStandbyThatKeptItsShelf(t *testing.T) {
	slot := []record.Slot{{Root: "file", Group: "g"}}
	handOver := func(s *story) {
		s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(35, 35.2), Host: "a", Lost: slot, Trashed: slot})
		s.gain("a", 0, 77)
	}
	for name, c := range map[string]struct {
		onHolder, onStandby int // further seats
		twist               func(*story)
		lawful              bool
	}{
		"the holder has five seats more": {4, 0, func(*story) {}, true},
		"or eight against three":         {7, 3, func(*story) {}, true},
		"the shelf lay in the trash":     {4, 0, handOver, true},
		"the holder has four more":       {3, 0, func(*story) {}, false},
		"or eight against four":          {7, 4, func(*story) {}, false},
		"the shelf had left the trash": {4, 0, func(s *story) {
			handOver(s)
			s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(50, 50.2), Host: "a", Emptied: slot})
		}, false},
		"it had rotted, and was mended": {4, 0, func(s *story) {
			s.spoil("a", 74, record.Rotted)
			s.gain("a", 0, 77)
		}, false},
		"its host never had the seat": {4, 0, func(s *story) {
			s.gain("e", 0, 25)
			s.Seats[2].Hosts[0] = "e"
		}, false},
		"unless it had it between two reports, and fell silent": {4, 0, func(s *story) {
			s.gain("e", 0, 20)
			s.fault("e", 21, 28, down)
			s.Seats[2].Hosts[0] = "e"
		}, true},
		"another holder is silent": {4, 0, func(s *story) { s.fault("b", 20, 90, down) }, false},
		"the standby is a guest":   {4, 0, func(s *story) { s.invited("-1111 111") }, false},
		"the seat then goes back":  {4, 0, func(s *story) { s.seats(90, "d", "b", "c") }, false},
	} {
		s := newStory()
		s.stoodBy(0)
		c.twist(s.alsoSeats("d", c.onHolder).alsoSeats("a", c.onStandby))
		var f Finding
		if checkNotRobbed(newHistory(&s.Record, 0), &f); len(f.Violations) == 0 != c.lawful {
			t.Errorf("%s: got %v", name, f.Violations)
		}
	}
}

// The keepers' swaps are on record, and none gave e the seat before it took it from d.
func TestAHostThatOnlyHadTheSlotIsNoStandby(t *testing.T) {
	s := newStory()
	s.stoodBy(0)
	s.alsoSeats("d", 4)
	s.gain("e", 0, 20)
	s.fault("e", 21, 28, down)
	s.Seats[2].Hosts[0] = "e"
	s.swap("d", 26.5).swap("e", 77)
	var f Finding
	var missed error
	if checkNotRobbed(newHistory(&s.Record, 0), &f); len(f.Violations) == 0 {
		missed = errors.New("the robbery passed for levelling")
	}
	knownbug.Shows(t, "B5654", missed)
}
