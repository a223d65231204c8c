package seats

import "github.com/ferrowood/holdfast/internal/format/group"

// A leaving host hands its shelf over only to the seat's holder, and must call that itself. If it cannot, as when both are
// behind a router that loops no call back, the seat is drawn again. That rests on the leaving host's word, so it is
// done once: a liar gains one more draw for each that its leaving had caused anyway.

// MayDrawAgain reports whether a seat's holder has yet to be passed over, and has not replaced one that was.
func MayDrawAgain(rec *group.Record, index int) bool {
	return !rec.SecondDraws.Due.Has(index) && !rec.SecondDraws.Done.Has(index)
}

// noteNewHolder ends a seat's second draw. A move for any other reason allows another.
func noteNewHolder(rec *group.Record, index int) {
	if draws := &rec.SecondDraws; draws.Due.Has(index) {
		draws.Due.Remove(index)
		draws.Done.Add(index)
	} else {
		draws.Done.Remove(index)
	}
}
