package bulk

import "github.com/ferrowood/holdfast/internal/rpc"

// Position numbers a line of JSON, so that a list shows if a timeout has cut it short between two lines.
type Position struct {
	Nth int `json:"nth,omitempty"` // from 1
	Of  int `json:"of,omitempty"`
}

var errEndsEarly = rpc.Errorf(rpc.Usage, `the command that printed it was stopped here, so files are missing: use the list that it was given; or if you have cut this one yourself, delete "nth" from this line`)

// numberedRun follows the lines of one command, for as long as they have come in order from its first.
// Lines that were picked from a list are in no such order, and lack nothing.
type numberedRun struct {
	last Position
	line int // of the list, which has last
}

// advance takes the position of a list's next line, which is zero at its end or if the line has none.
// It returns the last line of a run that this leaves unfinished.
func (r *numberedRun) advance(line int, next Position) (bad []BadLine) {
	if r.last.Nth < r.last.Of && next.Nth <= 1 {
		bad = []BadLine{{r.line, errEndsEarly}}
	}
	if next.Nth != 1 && next != (Position{r.last.Nth + 1, r.last.Of}) {
		next = Position{}
	}
	r.last, r.line = next, line
	return bad
}
