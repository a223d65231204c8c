package seats

import "github.com/ferrowood/holdfast/internal/format/group"

// Vacate takes a seat from a holder that has no shelf for it. It sets no fence, so any shelf that was assigned to the seat may take it.
func Vacate(rec *group.Record, index int) {
	setFault(rec, group.Fault{Index: index})
	MarkProved(rec, index)
	rec.Seats[index].Host = group.Vacant
}
