package front

import (
	"testing"
	"time"
)

// B2021
func TestAClockThatIsSetBackIsToldFromDelays(t *testing.T) {
	type seconds struct{ at, lag time.Duration }
	for name, c := range map[string]struct {
		readings []seconds
		want     time.Duration
	}{
		"set back":               {[]seconds{{10, 60}, {11, 60}, {12, 60}, {13, 60}}, time.Minute},
		"one pause":              {[]seconds{{70, 60}, {70, 60}, {71, 60}}, 0},
		"two unequal pauses":     {[]seconds{{70, 60}, {170, 50}}, 0},
		"a prompt one between":   {[]seconds{{70, 60}, {80, 0}, {170, 60}}, 0},
		"a slightly late one":    {[]seconds{{70, 60}, {80, 1}, {170, 60}}, 0},
		"set back and put right": {[]seconds{{10, 60}, {20, 60}, {30, 0}}, 0},
	} {
		s, began := clocks{bySender: map[sender]clockReading{}}, time.Now()
		s.note(sender{}, clockReading{at: began})
		for _, r := range c.readings {
			s.note(sender{}, clockReading{lag: r.lag * time.Second, at: began.Add(r.at * time.Second)})
		}
		if got := s.bySender[sender{}].lag; got != c.want {
			t.Errorf("%s: the lag is %v, want %v", name, got, c.want)
		}
	}
}
