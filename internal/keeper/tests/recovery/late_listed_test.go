package recovery_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The file is new to a catalog that has gone back to a backup. Its k holders keep it from the other two.
func TestAFileThatIsListedAfterARestoreAndCannotBeRebuiltCostsNoSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const offset = 1 << 20
		s := rig.NewSwarm(t)
		honest := s.Put(1000)
		holders, id := s.AwaitWhole(honest), s.ShelfOf(honest, 0).Group
		restore := s.Backup(s.Keeper)
		s.Put(rig.OwnGroup)
		s.Keeper.Stop()
		s.Plant(s.NewFile(1000), id, offset, holders)
		withhold(s, holders, offset, false)
		restore()
		s.Start(s.Keeper)
		s.AwaitStatus("the file to be listed", func(r api.SwarmReport) bool { return r.Files == 3 })
		s.Must(holdersStay(s, honest, holders))
	})
}
