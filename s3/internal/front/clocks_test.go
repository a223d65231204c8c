package front

import (
	"testing"
	"time"
)

// B2021
func TestDelaysAreNotBlamedOnASendersClock(t *testing.T) {
	type seconds struct{ at, lag time.Duration }
	for name, readings := range map[string][]seconds{
		"a steady delay":         {{10, 4}, {15, 4}, {20, 4}},
		"one pause":              {{70, 60}, {70, 60}, {71, 60}},
		"two unequal pauses":     {{70, 60}, {170, 50}},
		"a prompt one between":   {{70, 60}, {80, 0}, {170, 60}},
		"a slightly late one":    {{70, 60}, {80, 1}, {170, 60}},
		"set back and put right": {{10, 60}, {20, 60}, {30, 0}},
	} {
		s, began := clocks{bySender: map[sender]clockReading{}}, time.Now()
		s.note(sender{}, clockReading{at: began})
		for _, r := range readings {
			s.note(sender{}, clockReading{lag: r.lag * time.Second, at: began.Add(r.at * time.Second)})
		}
		if got := s.bySender[sender{}].lag; got != 0 {
			t.Errorf("%s: the lag is %v", name, got)
		}
	}
}
