package recovery_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// After a lost catalog, a host with many shelves gets most of its seats back on their labels, as unproved.
func TestAFileWhoseSeatsAwaitTheirFirstProofsIsNotStoredAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(rig.OwnGroup)
		shelf := s.ShelfOf(f, 0)
		s.AwaitSealed(s.AwaitWhole(f)[0], shelf)
		s.EditRecord(shelf.Group, func(rec *group.Record) {
			for index := range rec.Seats {
				rec.Unproved.Add(index)
			}
		})
		s.AwaitStatus("the seats to be unproved", func(r api.SwarmReport) bool { return r.SeatsUnproved > 0 })
		s.PutAgain(f)
		if copies := len(s.Whereabouts(f).Locations); copies > 1 {
			t.Errorf("the file has %d copies", copies)
		}
	})
}
