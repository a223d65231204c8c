package keeper_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of files from lost history that their own groups cannot repair in full.

// comeLate has k hosts bring a file, and some junk that they withhold, to a group that lists another
// file, once the admin has given the word. One of its holders fills no hole.
func comeLate(t *testing.T, junk int) (s *swarm, late file) {
	const offset = 1 << 20
	s = newSwarm(t)
	f, late := s.put(1000), s.newFile(1000)
	holders, id := s.awaitWhole(f), s.shelfOf(f, 0).Group
	away := holders[:s.code.K]
	s.keeper.stop()
	s.plant(late, id, offset, away)
	for i := range int64(junk) {
		s.plant(s.newFile(1000), id, offset+(1+i)<<16, away)
	}
	stop(away...)
	s.putFrontOn(holders[s.code.K]).refuseRebuilds(rpc.Errorf(rpc.Unavailable, "not now"))
	s.loseCatalog()
	s.awaitWhole(f, away...)
	s.endWait()
	for _, h := range away {
		s.withholdOn(h, func(_ rpc.Caller, span api.Span) bool { return span.Offset > offset })
	}
	return s, late
}

func TestALateFileIsMadeWholeThoughAHolderSitsOnItsHole(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, late := comeLate(t, 0)
		s.awaitWhole(late)
		s.awaitStatus("no slot to be lost", func(r api.SwarmReport) bool { return r.SlotsLost == 0 })
	})
}

func TestJunkThatIsWithheldHoldsUpNoFileThatIsRescuedWithIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, late := comeLate(t, 4)
		s.must(s.refilledInTime(late, time.Now()))
	})
}

// The keeper reads only a sample of a group's lost files, which could be all junk.
func TestARescueDoesNotWaitForTheKeeperToReadItsFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		honest := s.loseCatalogToLeague()
		s.awaitStatus("the junk to be listed", func(r api.SwarmReport) bool { return r.Files == 1 })
		for _, h := range honest {
			s.withholdOn(h, func(from rpc.Caller, _ api.Span) bool { return from.ID == s.keeper.self.ID() })
		}
		s.awaitWhole(s.f)
	})
}

// withholdOn has a host serve keepers and other hosts nothing of the reads that withheld accepts.
func (s *swarm) withholdOn(h *node, withheld func(rpc.Caller, api.Span) bool) {
	f := s.putFrontOn(h)
	api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
		for i, span := range req.Spans {
			if from.ID != s.operator.ID() && withheld(from, span) {
				req.Spans[i].Root = [8]byte{} // so that the real host finds nothing
			}
		}
		return f.read(ctx, from, req, w)
	})
}

// The second catalog does not know that the group which it recovers was a rescue.
func TestAFileIsNeverCalledLostWhileItsRescueWaitsAndThatOutlastsTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		honest := s.loseCatalogToLeague()
		s.awaitStatus("the junk to be listed", func(r api.SwarmReport) bool { return r.Files == 1 })
		var serving atomic.Bool
		for _, h := range honest {
			s.withholdOn(h, func(rpc.Caller, api.Span) bool { return !serving.Load() })
		}
		s.awaitStatus("the rescue", func(r api.SwarmReport) bool { return r.Files == 2 })
		time.Sleep(s.deadline.Grace())
		s.awaitFile(s.f)
		s.wantDoubtedButReadable(s.f)
		s.loseCatalog()
		serving.Store(true)
		s.awaitWhole(s.f)
	})
}
