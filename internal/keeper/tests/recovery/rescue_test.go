package recovery_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of files from lost history that their own groups cannot repair in full.

// comeLate has k hosts bring a file, and some junk that they withhold, to a group that lists another
// file, once the admin has given the word. One of its holders fills no hole.
func comeLate(t *testing.T, junk int) (s *rig.Swarm, late rig.File) {
	const offset = 1 << 20
	s = rig.NewSwarm(t)
	f, late := s.Put(1000), s.NewFile(1000)
	holders, id := s.AwaitWhole(f), s.ShelfOf(f, 0).Group
	away := holders[:s.Code.K]
	s.Keeper.Stop()
	s.Plant(late, id, offset, away)
	for i := range int64(junk) {
		s.Plant(s.NewFile(1000), id, offset+(1+i)<<16, away)
	}
	rig.Stop(away...)
	s.PutFrontOn(holders[s.Code.K]).RefuseRebuilds(rpc.Errorf(rpc.Unavailable, "not now"))
	s.LoseCatalog()
	s.AwaitWhole(f, away...)
	s.EndWait()
	for _, h := range away {
		s.WithholdOn(h, func(_ rpc.Caller, span api.Span) bool { return span.Offset > offset })
	}
	return s, late
}

func TestALateFileIsMadeWholeThoughAHolderSitsOnItsHole(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, late := comeLate(t, 0)
		s.AwaitWhole(late)
		s.AwaitStatus("no slot to be lost", func(r api.SwarmReport) bool { return r.SlotsLost == 0 })
	})
}

func TestJunkThatIsWithheldHoldsUpNoFileThatIsRescuedWithIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, late := comeLate(t, 4)
		s.Must(s.RefilledInTime(late, time.Now()))
	})
}

// The keeper reads only a sample of a group's lost files, which could be all junk.
func TestARescueDoesNotWaitForTheKeeperToReadItsFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		honest := s.LoseCatalogToLeague()
		s.AwaitStatus("the junk to be listed", func(r api.SwarmReport) bool { return r.Files == 1 })
		for _, h := range honest {
			s.WithholdOn(h, func(from rpc.Caller, _ api.Span) bool { return from.ID == s.Keeper.Self.ID() })
		}
		s.AwaitWhole(s.F)
	})
}

// The second catalog does not know that the group which it recovers was a rescue.
func TestAFileIsNeverCalledLostWhileItsRescueWaitsAndThatOutlastsTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		honest := s.LoseCatalogToLeague()
		s.AwaitStatus("the junk to be listed", func(r api.SwarmReport) bool { return r.Files == 1 })
		var serving atomic.Bool
		for _, h := range honest {
			s.WithholdOn(h, func(rpc.Caller, api.Span) bool { return !serving.Load() })
		}
		s.AwaitStatus("the rescue", func(r api.SwarmReport) bool { return r.Files == 2 })
		time.Sleep(s.Deadline.Grace())
		s.AwaitFile(s.F)
		s.WantDoubtedButReadable(s.F)
		s.LoseCatalog()
		serving.Store(true)
		s.AwaitWhole(s.F)
	})
}
