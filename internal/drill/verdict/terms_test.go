package verdict

import (
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// expireAll has a, b and c drop their slots of the file.
func (s *story) expireAll(t float64) *story {
	for i, host := range []string{"a", "b", "c"} {
		s.lose(host, i, t)
	}
	return s
}

// withTerm gives the file, and all its slots so far, a term of 30 s. It ends at 39 s.
func (s *story) withTerm() {
	const term = 30 * time.Second
	for i := range s.Stores {
		if s.Stores[i].CID == "file" {
			s.Stores[i].Term = term
		}
	}
	for _, sweep := range s.Sweeps {
		for _, slots := range [][]record.Slot{sweep.Gained, sweep.Lost, sweep.Trashed, sweep.Emptied} {
			for i := range slots {
				if slots[i].Root == "file" {
					slots[i].Term = term
				}
			}
		}
	}
	s.Runs[0].Least.Fetches = 0
}

// misledAt has a take a stolen key's order, and drop its slot, which d then rebuilds.
func (s *story) misledAt(t float64) *story {
	s.fault("a", t-1, t, record.Misled)
	s.lose("a", 0, t)
	s.gain("d", 0, t+5)
	s.lose("d", 0, 45)
	s.lose("b", 1, 45)
	s.lose("c", 2, 45)
	return s
}
