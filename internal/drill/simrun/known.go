package simrun

import (
	"fmt"
	"strconv"
	"strings"
)

// Known is a seed that is expected to fail, since it shows a bug that is still open.
type Known struct {
	Bug    string
	Broken string // the promises that it breaks, as its line gives them
}

// ParseKnown reads lines such as "220 B31 repaired, warned". Those that begin with # are comments.
func ParseKnown(text string) (map[uint64]Known, error) {
	known := map[uint64]Known{}
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(line, "#") {
			continue
		}
		seed, err := strconv.ParseUint(fields[0], 10, 63)
		if err != nil || len(fields) < 3 {
			return nil, fmt.Errorf("%q is not a seed, a bug and the promises that it breaks", strings.TrimSpace(line))
		}
		known[seed] = Known{Bug: fields[1], Broken: strings.Join(fields[2:], " ")}
	}
	return known, nil
}

// judge passes a seed only if it has broken just the promises that it is known to.
func (k Known) judge(seed uint64, line string, passed bool) (_ string, ok bool) {
	switch {
	case passed:
		return fmt.Sprintf("seed %d FAILED to show %s: take it off the list of expected failures", seed, k.Bug), false
	case strings.Contains(line, " BROKE "+k.Broken+":"):
		return strings.Replace(line, "FAILED", "expected failure "+k.Bug, 1), true
	}
	return line, false
}
