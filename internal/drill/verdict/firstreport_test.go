package verdict

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// Host e has the seat from 20 s, and loses it to d by its silence. Much later it takes the seat back, as it has far fewer.
func TestAStandbyMayHaveHadItsSeatBeforeAFilesFirstReport(t *testing.T) {
	levelled := func(reportedEarly bool) *story {
		s := newStory()
		s.stoodBy(0)
		s.gain("e", 0, 20)
		s.fault("e", 21, 28, down)
		s.Seats[2].Hosts[0] = "e"
		if !reportedEarly {
			s.Seats = slices.DeleteFunc(s.Seats, func(r record.Seats) bool { return r.Hosts[0] == "a" })
		}
		return s.alsoSeats("d", 4)
	}
	levelled(true).wantNoBlame(t, "not-robbed")
	levelled(false).wantNoBlame(t, "not-robbed")
}
