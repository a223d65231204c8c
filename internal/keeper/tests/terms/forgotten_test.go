package terms_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// restoreWithALateDate puts a backup back, with an empty index. The keeper is down for so long that its date
// is past the term of every file, while the catalog's clock is not. It cannot tell that from a date that is wrong.
func (s expiring) restoreWithALateDate(restore func()) {
	s.pass(1.3)
	restore()
	s.Keeper.Memory.Index, s.Keeper.Restored = disktest.New(), true
	s.Start(s.Keeper)
}

func stopAll(hosts []*rig.Node) {
	for _, h := range hosts {
		h.Stop()
	}
}

// B5024
func TestNoDateAloneEndsAFileWhoseHostsAreAway(t *testing.T) {
	t.Parallel()
	for _, holders := range []string{"those of the backup", "new since the backup"} {
		simtest.RunNamed(t, "its holders are "+holders, func(t *testing.T) {
			s := newExpiringWith(t, make([]int64, 9)...)
			f := s.keep(rig.Random(rig.OwnGroup))
			first, _, _ := s.AwaitIndexed(f)
			restore := s.Backup(s.Keeper)
			if holders == "new since the backup" {
				for i, h := range first {
					h.Stop()
					s.AwaitWhole(f, first[:i+1]...)
				}
				for _, h := range first {
					s.Erase(h)
				}
			}
			away := s.AwaitWhole(f)
			s.Put(1000)
			s.Keeper.Stop()
			stopAll(away)
			if holders == "new since the backup" {
				for _, h := range first {
					s.Start(h)
				}
			}
			s.restoreWithALateDate(restore)
			time.Sleep(2 * time.Duration(s.Deadline))
			for _, h := range away {
				s.Start(h)
			}
			time.Sleep(2 * time.Duration(s.Deadline))
			s.wantProved(f)
		})
	}
}

func TestAGroupWithNoListWhoseHostsNeverReturnHoldsNothingUpAndEnds(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiringWith(t, make([]int64, 9)...)
		f := s.keep(rig.Random(rig.OwnGroup))
		holders, _, _ := s.AwaitIndexed(f)
		restore := s.Backup(s.Keeper)
		s.Keeper.Stop()
		stopAll(holders)
		s.restoreWithALateDate(restore)
		s.pass(0.3)
		s.EndWait()
		s.AwaitStatus("the keeper to be sure", func(r api.SwarmReport) bool { return r.Complete })
		s.Put(1000)
		s.pass(1)
		s.AwaitStatus("the group to end", func(r api.SwarmReport) bool { return r.Files == 1 && r.Complete && r.FilesPastTerm == 0 })
	})
}
