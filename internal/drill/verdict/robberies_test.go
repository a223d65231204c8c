package verdict

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// In each story d has done no wrong, and levelling could not have taken its seat.
func TestARobberyDoesNotPassForLevelling(t *testing.T) {
	// more gives a host seats in further groups, which stat reports at some times.
	more := func(s *story, host string, groups int, reports ...float64) {
		for i := range groups {
			name := fmt.Sprint("more", host, i)
			s.place(name, name, 10, host, "y", "z")
			s.store(name, "", 10, ok)
			for _, at := range reports {
				s.seats(at, host, "y", "z").CID = name
			}
		}
	}
	for name, twist := range map[string]func(*story){
		"the holder is silent throughout, for under a grace": func(s *story) {
			s.alsoSeats("d", 4)
			s.fault("d", 74.5, 78.8, down)
			s.Seats = append(s.Seats[:2:2], append([]record.Seats{{Span: span(77, 77.01), CID: "file", Hosts: []string{"d", "b", "c"}}}, s.Seats[2:]...)...)
		},
		"the taker is far fuller, and this is the last round of reports": func(s *story) {
			s.alsoSeats("d", 4)
			more(s, "a", 20, 12, 26.9, 77.9)
		},
		"the taker is far fuller, and its other groups are not followed": func(s *story) {
			s.alsoSeats("d", 4)
			more(s, "a", 20)
		},
		"the holder has this one seat, and four strays": func(s *story) {
			for i := range 4 {
				name := fmt.Sprint("stray", i)
				s.place(name, name, 9, "d")
				s.place(name, name, 10, "e", "y", "z")
				s.store(name, "", 10, ok)
				for _, at := range []float64{12, 26.9, 77.9, 100} {
					s.seats(at, "e", "y", "z").CID = name
				}
			}
		},
		"the taker lost the seat for forging, and is banned": func(s *story) {
			s.alsoSeats("d", 4)
			s.forgeries("a", 15)
			s.report(30, 0, "a")
		},
		"the taker no longer forges, and is still banned": func(s *story) {
			s.alsoSeats("d", 4)
			s.report(20, 0, "a")
			s.report(90, 0, "a")
		},
		"the taker lacked another file of the group, and was sent it": func(s *story) {
			s.alsoSeats("d", 4)
			s.place("second", "g", 11, "a", "b", "c")
			s.store("second", "", 11, ok)
			s.place("second", "g", 26, "d")
			slot := record.Slot{Root: "second", Group: "g"}
			s.eraseAt("a", 50, slot)
			s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(49.9, 50), Host: "a", Lost: []record.Slot{slot}})
			s.place("second", "g", 77, "a")
		},
	} {
		s := newStory()
		s.stoodBy(0)
		twist(s)
		var f Finding
		if checkNotRobbed(newHistory(&s.Record, 0), &f); len(f.Violations) == 0 {
			t.Errorf("%s: it passed for levelling", name)
		}
	}
}

// Each story is near to one of the robberies, but levelling can have made its move.
func TestLevellingDoesNotPassForARobbery(t *testing.T) {
	// other has a second file stored in a group.
	other := func(s *story, group string, hosts ...string) record.Slot {
		s.place("other", group, 11, hosts...)
		s.store("other", "", 11, ok)
		return record.Slot{Root: "other", Group: group}
	}
	for name, twist := range map[string]func(*story){
		"the holder falls silent, perhaps after the move": func(s *story) { s.fault("d", 76, 79, down) },
		"the taker is banned, perhaps after the move":     func(s *story) { s.report(20, 0); s.report(60, 0, "a") },
		"the taker may have lost its seat in a group that is not followed": func(s *story) {
			other(s, "elsewhere", "a", "y", "z")
			s.place("other", "elsewhere", 25, "e")
		},
		"the term of that group is over": func(s *story) {
			other(s, "elsewhere", "a", "y", "z")
			s.Stores[len(s.Stores)-1].Term = 5 * time.Second
		},
		"the taker loses another file, perhaps after the move": func(s *story) {
			slot := other(s, "g", "a", "b", "c")
			s.place("other", "g", 26, "d")
			s.eraseAt("a", 77, slot)
			s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(76.9, 77), Host: "a", Lost: []record.Slot{slot}})
		},
		"the holder may have a seat that reports show as empty": func(s *story) {
			s.Seats[3].Hosts[0], s.Seats[4].Hosts[0] = "", ""
		},
	} {
		s := newStory()
		s.stoodBy(0)
		twist(s.alsoSeats("d", 4))
		var f Finding
		if checkNotRobbed(newHistory(&s.Record, 0), &f); len(f.Violations) > 0 {
			t.Errorf("%s: got %v", name, f.Violations)
		}
	}
}
