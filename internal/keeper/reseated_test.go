package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The group has a miscoded file, whose slot the new holder could not make. So the old shelf is
// never handed over, and it is the only one that can prove every file of the list.
func TestALostCatalogGivesNoSeatBackToAHostThatLostIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const index = 3
		s := newSwarm(t)
		miscoded, f := s.putMiscoded(load.NewFile(1, 5000), index), s.put(5000)
		s.awaitWhole(miscoded)
		if s.shelfOf(miscoded, index) != s.shelfOf(f, index) {
			t.Fatal("the files are in different groups")
		}
		old := s.awaitWhole(f)[index]
		s.awaitSealed(old, s.shelfOf(f, index))
		old.stop()
		successor := s.awaitWhole(f, old)[index]
		s.awaitStatus("the write-off", func(r api.SwarmReport) bool { return r.SlotsLost == 0 && r.SlotsWrittenOff > 0 })
		time.Sleep(s.deadline.Grace())

		stop(s.keeper, successor)
		s.start(old)
		s.loseCatalog()
		s.awaitStatus("the group to be found", func(r api.SwarmReport) bool { return r.Groups == 1 })
		time.Sleep(s.deadline.Grace() / 2)
		s.start(successor)
		time.Sleep(time.Duration(s.deadline))

		if s.awaitWhole(f)[index] == old {
			t.Error("the host with the lower assignment has the seat, though both were heard in the scan")
		}
	})
}
