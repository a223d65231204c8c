package dashboard

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
)

// percent is a length in a drawing, which then fits any screen.
type percent float64

func (p percent) String() string { return fmt.Sprintf("%.1f%%", float64(p)) }

// trace is one figure to follow through the samples.
type trace struct {
	class string
	of    func(api.Sample) float64
}

// rule is a level to measure the traces against.
type rule struct {
	name  string
	level float64
}

// chart is ready to draw. Its paths are in a box 1000 wide and 100 high.
type chart struct {
	Title    string
	Paths    []path
	Grid     []level
	Rule     *level
	From     string // how long ago its left edge was
	Midpoint string
}

type path struct{ Class, Line, Area string }

type level struct {
	Y     percent
	Label string
}

// plot draws the traces from zero up, each over the one before.
func plot(title string, samples []api.Sample, label func(float64) string, r rule, traces ...trace) chart {
	c := chart{Title: title}
	if len(samples) == 0 {
		return c
	}
	var highest float64
	for _, t := range traces {
		for _, s := range samples {
			highest = max(highest, t.of(s))
		}
	}
	top := roundUp(highest)
	if r.level > 0 {
		top = max(highest, 1.25*r.level)
	}
	y := func(v float64) float64 { return 100 - 100*v/top }

	end := samples[len(samples)-1].UnixMS
	window := max(time.Duration(end-samples[0].UnixMS)*time.Millisecond, 30*time.Second)
	x := func(s api.Sample) float64 { return 1000 - 1000*float64(end-s.UnixMS)/float64(window.Milliseconds()) }
	c.From, c.Midpoint = span(window), span(window/2)

	for _, t := range traces {
		var points strings.Builder
		for _, s := range samples {
			fmt.Fprintf(&points, "%.0f,%.1f ", x(s), y(t.of(s)))
		}
		c.Paths = append(c.Paths, path{t.class, "M" + points.String(), fmt.Sprintf("M%.0f,100 %s1000,100Z", x(samples[0]), &points)})
	}
	if r.level == 0 || r.level > 0.3*top { // or the labels would collide
		c.Grid = append(c.Grid, level{100, "0"})
	}
	if r.level > 0 {
		c.Rule = &level{percent(y(r.level)), r.name}
		c.Grid = append(c.Grid, level{c.Rule.Y, label(r.level)})
	}
	if r.level < 0.7*top { // likewise
		c.Grid = append(c.Grid, level{0, label(top)})
	}
	return c
}

// roundUp returns the next number with one significant digit, and at least 10.
func roundUp(v float64) float64 {
	v = max(v, 10)
	step := math.Pow(10, math.Floor(math.Log10(v)))
	return math.Ceil(v/step) * step
}
