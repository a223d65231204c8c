package verdict

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

func (s *story) breaks(t *testing.T, rule string) bool {
	t.Helper()
	v, err := Judge(&s.Record, 0)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Contains(v.Broken(), rule)
}

// B2020
func TestAShortageOfHostsExcusesNothingThatNeedsNoNewGroup(t *testing.T) {
	for rule, tell := range map[string]func(*story){
		"settled": func(s *story) { s.settle(end).Incomplete = true },
		"bounded": func(s *story) { s.fault("", 20, 40, record.Overload) },
		"denied": func(s *story) {
			s.Probes = []record.Probe{{Span: span(25, 26), Store: true, Revoked: at(2), Outcome: failed(record.Busy)}}
		},
		"liars-caught": func(s *story) {
			s.forgeries("e", 20)
			s.status(60)
		},
		"space-back": func(s *story) {
			s.place("half", "g", 12, "a")
			s.store("half", record.Vanished, 12, failed(record.Busy))
		},
		"not-robbed": func(s *story) {
			s.fault("a", 20, 30, down)
			s.gain("d", 0, 100)
			s.seats(90, "a", "b", "c")
			s.seats(101, "d", "b", "c")
		},
		"readable": func(s *story) {
			s.dies(30).fault("b", 59, 62, down)
			s.fetch(60, failed(record.Unavailable))
		},
	} {
		s := newStory()
		for _, host := range []string{"b", "c", "e", "x", "y", "z"} {
			s.fault(host, 11, forGood, record.Leaving)
		}
		if s.breaks(t, rule) {
			t.Errorf("the shortage alone breaks %s", rule)
		}
		if tell(s); !s.breaks(t, rule) {
			t.Errorf("the shortage excuses a violation of %s", rule)
		}
	}
}

// B2020
func TestWithoutAQuorumOnlyASilentHostsSlotIsOwedACopy(t *testing.T) {
	for name, c := range map[string]struct {
		late bool
		tell func(*story)
	}{
		"a copy in time": {false, func(s *story) { s.dies(54) }},
		"a late copy":    {true, func(s *story) { s.dies(56) }},
		"no keeper":      {false, func(s *story) { s.dies(110).fault("k", 20, 100, down) }},
		"a blind keeper": {false, func(s *story) { s.dies(110).fault("k", 20, 100, record.Blind) }},
		"damage": {false, func(s *story) {
			s.spoil("a", 20, record.Erased)
			s.gain("d", 0, 110)
		}},
	} {
		s := newStory()
		s.moreKeepers()
		s.fault("l", 21, 100, down)
		s.fault("m", 21, 100, down)
		if c.tell(s); s.breaks(t, "repaired") != c.late {
			t.Errorf("%s: the repair counts as late: %v", name, !c.late)
		}
	}
}
