package record

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Time is a moment, in nanoseconds since 1970.
type Time int64

// Forever ends a span that has not ended.
const Forever = Time(math.MaxInt64 / 2)

var started = time.Now()

// Now reads the wall clock as it was when the process started, plus the time
// since. Setting the machine's clock is a fault, and must not bend the record.
func Now() Time { return Time(started.UnixNano()).Add(time.Since(started)) }

// TimeOf returns the moment of t, or zero if t is.
func TimeOf(t time.Time) Time {
	if t.IsZero() {
		return 0
	}
	return Time(t.UnixNano())
}

// Add returns the moment d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns how long after u it is.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Span is the time from From until To.
type Span struct{ From, To Time }

// Since returns the span from t until now.
func Since(t Time) Span { return Span{t, Now()} }

// Length returns how long s lasts.
func (s Span) Length() time.Duration { return s.To.Sub(s.From) }

// Touches reports whether two spans share a moment, their ends included.
func (s Span) Touches(o Span) bool { return s.From <= o.To && o.From <= s.To }

// Widen returns s, begun earlier and ended later.
func (s Span) Widen(before, after time.Duration) Span {
	return Span{s.From.Add(-before), s.To.Add(after)}
}

// Spans is a set of moments. Its spans are in order and do not touch.
type Spans []Span

// Union returns the moments that are in any of the spans.
func Union(spans ...Span) Spans {
	sorted := slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	var set Spans
	for _, s := range sorted {
		switch last := len(set) - 1; {
		case s.From >= s.To:
		case last >= 0 && s.From <= set[last].To:
			set[last].To = max(set[last].To, s.To)
		default:
			set = append(set, s)
		}
	}
	return set
}

// AtLeast returns the moments that are in m or more of the sets. m is positive.
func AtLeast(m int, sets ...Spans) Spans {
	type edge struct {
		at   Time
		step int
	}
	var edges []edge
	for _, s := range slices.Concat(sets...) {
		edges = append(edges, edge{s.From, +1}, edge{s.To, -1})
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	var spans []Span
	depth := 0
	for i, e := range edges {
		if depth >= m {
			spans = append(spans, Span{edges[i-1].at, e.at})
		}
		depth += e.step
	}
	return Union(spans...)
}

// Plus returns the moments that are in either set.
func (set Spans) Plus(o Spans) Spans { return Union(slices.Concat(set, o)...) }

// Minus returns the moments of s that are not in the set.
func (s Span) Minus(set Spans) Spans {
	var rest Spans
	for _, cut := range set {
		if to := min(cut.From, s.To); s.From < to {
			rest = append(rest, Span{s.From, to})
		}
		s.From = max(s.From, cut.To)
	}
	if s.From < s.To {
		rest = append(rest, s)
	}
	return rest
}

// Touches reports whether the set shares a moment with s.
func (set Spans) Touches(s Span) bool { return slices.ContainsFunc(set, s.Touches) }

// Prolong returns the set with each of its spans ended d later.
func (set Spans) Prolong(d time.Duration) Spans {
	longer := make([]Span, len(set))
	for i, s := range set {
		longer[i] = s.Widen(0, d)
	}
	return Union(longer...)
}

// Length returns the total of the set's spans.
func (set Spans) Length() (total time.Duration) {
	for _, s := range set {
		total += s.Length()
	}
	return total
}
