package keeper_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1904.
func TestDropsAfterOutagesAreNoSurge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHosts(2 * s.code.N)
		for dropped := int64(0); dropped <= int64(s.code.N); {
			away := s.awaitWhole(s.f)[dropped%int64(s.code.N)]
			away.stop()
			s.awaitWhole(s.f, away)
			s.start(away)
			r := s.awaitStatus("its old shelf to be dropped", func(r api.SwarmReport) bool { return r.Trashed > dropped })
			if dropped = r.Trashed; r.DropSurge {
				t.Fatalf("status warns %q", r.Warnings)
			}
		}
	})
}

// Half of the file's hosts are silent, so their shelves are rebuilt within the grace, and then are not needed.
func TestDropsAfterShortOutagesAreNoSurge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHosts(2 * s.code.N)
		var r api.SwarmReport
		for outages := 0; r.Trashed <= int64(s.code.N); outages++ {
			if outages == 20 {
				t.Fatalf("only %d shelves were dropped", r.Trashed)
			}
			away := s.awaitWhole(s.f)[outages%2*2:][:2]
			stop(away...)
			time.Sleep(s.deadline.Grace() / 2)
			for _, h := range away {
				s.start(h)
			}
			time.Sleep(time.Duration(s.deadline))
			r = s.anyStatus()
		}
		var falseAlarm error
		if r.DropSurge {
			falseAlarm = fmt.Errorf("status warns %q", r.Warnings)
		}
		knownbug.Shows(t, "B2571", falseAlarm)
	})
}
