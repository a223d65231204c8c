package settings

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Term is how long a temporary file is kept. It is a real time, and not a share of the deadline, which may change.
// It has [TermBits] bits: a count of 1 to 2,047, and above that the count's unit. The unit is
// the largest that divides the time, so equal terms have equal bits. Compare lengths by [Term.Duration].
type Term uint16

// Permanent is the term of a file that is kept for good.
const Permanent Term = 0

const (
	// TermBits is how many bits an entry has to spare.
	TermBits      = 13
	termCountBits = 11
	maxTermCount  = 1<<termCountBits - 1

	day = 24 * time.Hour
)

var termUnits = [...]struct {
	name string
	time time.Duration
}{{"s", time.Second}, {"m", time.Minute}, {"h", time.Hour}, {"d", day}}

// NewTerm returns the term that lasts exactly some time.
func NewTerm(d time.Duration) (Term, error) {
	for i, unit := range slices.Backward(termUnits[:]) {
		if count := d / unit.time; d%unit.time == 0 && count > 0 && count <= maxTermCount {
			return Term(i<<termCountBits | int(count)), nil
		}
	}
	return 0, fmt.Errorf("no term lasts %v: choose 1 to %d whole seconds, minutes, hours or days", d, maxTermCount)
}

// ParseTerm reads a time such as 7d or 90s.
func ParseTerm(text string) (Term, error) {
	d, err := time.ParseDuration(text)
	if count, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(count, 10, 16)
		d = time.Duration(days) * day
	}
	if err != nil {
		return 0, fmt.Errorf("%.80q is not a term like 7d or 12h", text)
	}
	return NewTerm(d)
}

func (t Term) parts() (count, unit int) {
	return int(t & maxTermCount), int(t>>termCountBits) % len(termUnits)
}

// Duration returns the length of a valid term, or zero for [Permanent].
func (t Term) Duration() time.Duration {
	count, unit := t.parts()
	return time.Duration(count) * termUnits[unit].time
}

// IsTemporary reports whether t is any but [Permanent].
func (t Term) IsTemporary() bool { return t != Permanent }

// Covers reports whether a file of term t is kept for at least as long as one of another.
func (t Term) Covers(other Term) bool {
	return !t.IsTemporary() || other.IsTemporary() && t.Duration() >= other.Duration()
}

// Validate refuses bits that [NewTerm] never returns.
func (t Term) Validate() error {
	if !t.IsTemporary() {
		return nil
	} else if same, _ := NewTerm(t.Duration()); same != t {
		return fmt.Errorf("%#x is no term", uint16(t))
	}
	return nil
}

// String returns a term as [ParseTerm] reads it, or "" for [Permanent].
func (t Term) String() string {
	if !t.IsTemporary() {
		return ""
	}
	count, unit := t.parts()
	return strconv.Itoa(count) + termUnits[unit].name
}

// Set parses a flag into t.
func (t *Term) Set(text string) (err error) {
	*t, err = ParseTerm(text)
	return err
}

// Type names a flag's argument.
func (Term) Type() string { return "time" }

// MarshalText implements [encoding.TextMarshaler].
func (t Term) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (t *Term) UnmarshalText(text []byte) error {
	if *t = Permanent; len(text) == 0 {
		return nil
	}
	return t.Set(string(text))
}

// MaxTerms is the most that a network may allow at once. Each has open groups of its own on every keeper.
const MaxTerms = 4

// Terms are those that a network lets writers choose, the shortest first.
type Terms []Term

// ParseTerms reads terms in any order. The one word "none" is none.
func ParseTerms(texts ...string) (terms Terms, _ error) {
	if slices.Equal(texts, []string{"none"}) {
		return nil, nil
	}
	for _, text := range texts {
		term, err := ParseTerm(text)
		if err != nil {
			return nil, err
		}
		terms = append(terms, term)
	}
	slices.SortFunc(terms, func(a, b Term) int { return cmp.Compare(a.Duration(), b.Duration()) })
	terms = slices.Compact(terms)
	return terms, terms.Validate()
}

// Validate reports whether a set may have these terms.
func (ts Terms) Validate() error {
	if len(ts) > MaxTerms {
		return fmt.Errorf("a network allows at most %d terms", MaxTerms)
	}
	var last time.Duration
	for _, t := range ts {
		if t.Validate() != nil || t.Duration() <= last {
			return fmt.Errorf("%#x is no term, or is out of order", uint16(t))
		}
		last = t.Duration()
	}
	return nil
}

// Allows reports whether a new file may have a term. It always may be [Permanent].
func (ts Terms) Allows(t Term) bool { return !t.IsTemporary() || slices.Contains(ts, t) }

// String returns the terms as [Terms.Set] reads them.
func (ts Terms) String() string {
	texts := make([]string, len(ts))
	for i, t := range ts {
		texts[i] = t.String()
	}
	return cmp.Or(strings.Join(texts, ","), "none")
}

// Set parses a flag, such as 7d,30d or none, into ts.
func (ts *Terms) Set(text string) (err error) {
	*ts, err = ParseTerms(strings.Split(text, ",")...)
	return err
}

// Type names a flag's argument.
func (Terms) Type() string { return "times" }
