package repair_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// reportLink puts a front on a host, which says that its upload carries so many bytes a second.
func reportLink(s *rig.Swarm, h *rig.Node, up int64) rig.Front {
	f := s.PutFrontOn(h)
	for _, call := range []rpc.Call[api.PingRequest, api.PingReply]{api.Ping, api.PingForMark} {
		call.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
			reply, err := call.Do(ctx, f.Client, f.Real, req)
			reply.Up = up
			return reply, err
		})
	}
	return f
}

// slowWriter takes as long as a link of so many bytes a second would.
type slowWriter struct {
	io.Writer
	ctx  context.Context
	rate int64
}

func (w slowWriter) Write(p []byte) (int, error) {
	pause.For(w.ctx, time.Duration(int64(len(p))*int64(time.Second)/w.rate))
	return w.Writer.Write(p)
}

// Its proofs wait behind the reads of the rebuilds, for two graces at most, as on a
// disk that takes them in order.
func TestASlowHostKeepsTheShelfThatRebuildsAreReading(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const usual, slow = 1 << 20, 50 << 10
		s := rig.NewSwarm(t)
		f := s.Put(rig.OwnGroup)
		holders := s.AwaitWhole(f)
		for _, h := range s.HostsBut(holders[0], holders[2], holders[3]) {
			reportLink(s, h, usual)
		}
		var reading, longestWait atomic.Int64
		source := reportLink(s, holders[0], slow)
		api.ReadShelf.Handle(source.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			reading.Add(1)
			defer reading.Add(-1)
			return source.Read(ctx, from, req, slowWriter{w, ctx, slow})
		})
		api.Prove.Handle(source.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			began := time.Now()
			for reading.Load() > 0 && time.Since(began) < 2*s.Deadline.Grace() && pause.For(ctx, s.Deadline.Beat()) {
			}
			longestWait.Store(max(longestWait.Load(), int64(time.Since(began))))
			return api.Prove.Do(ctx, source.Client, source.Real, c)
		})

		holders[2].Stop()
		holders[3].Stop()
		s.AwaitStatus("a shelf to be moving", func(r api.SwarmReport) bool { return r.Moving > 0 })
		if now := s.AwaitWhole(f, holders[2], holders[3]); !slices.Equal(now[:2], holders[:2]) {
			t.Error("a host that stayed has lost its seat")
		}
		detail, err := api.StatHost.Do(t.Context(), source.Client, s.Keeper.Peer(), holders[0].Self.ID())
		if s.Must(err); detail.FailedReads > 0 {
			t.Error("the slow host has a failed read")
		}
		if wait := time.Duration(longestWait.Load()); wait < s.Deadline.Grace() {
			t.Errorf("the rebuilds held a proof up for only %v", wait)
		}
	})
}

// Its pings and proofs wait behind the reads of the rebuilds, for two graces at most, as on a link whose speed the host does not know.
func TestASlowHostWhoseLinkRebuildsHaveFilledKeepsItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarm(t))
		var reading atomic.Int64
		source := s.PutFrontOn(s.Holders[0])
		api.ReadShelf.Handle(source.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			reading.Add(1)
			defer reading.Add(-1)
			return source.Read(ctx, from, req, slowWriter{w, ctx, 50 << 10})
		})
		queue := func(ctx context.Context) {
			for began := time.Now(); reading.Load() > 0 && time.Since(began) < 2*s.Deadline.Grace() && pause.For(ctx, s.Deadline.Beat()); {
			}
		}
		source.OnPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error { queue(ctx); return nil })
		api.Prove.Handle(source.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			queue(ctx)
			return api.Prove.Do(ctx, source.Client, source.Real, c)
		})

		rig.Stop(s.Holders[2:]...)
		var err error
		for began := time.Now(); err == nil && time.Since(began) < 4*time.Duration(s.Deadline); time.Sleep(s.Deadline.Beat()) {
			if s.Standing(s.Holders[0]) == api.Gone {
				err = errors.New("the host that the rebuilds are reading from is gone")
			}
		}
		knownbug.Shows(t, "B1713", err)
	})
}

// B1940: the keeper had yet to hear from the host when it listed the second file, so it took the host to lack that.
func TestASlowHostKeepsItsSeatWhenAnOldCatalogListsItsNewerFiles(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{2 * time.Minute, 270 * time.Second} {
		simtest.RunNamed(t, delay.String(), func(t *testing.T) {
			if err := listBesideASlowHost(t, delay, 0); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestASlowHostKeepsItsSeatThoughTheKeeperRestartsAfterListingItsFiles(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{time.Minute, 200 * time.Second, 265 * time.Second} {
		simtest.RunNamed(t, after.String(), func(t *testing.T) {
			if err := listBesideASlowHost(t, 270*time.Second, after); err != nil {
				t.Error(err)
			}
		})
	}
}

// listBesideASlowHost has a restored keeper list a file before a slow holder has answered. It returns an error if that host loses its seat.
func listBesideASlowHost(t *testing.T, delay, restartAfter time.Duration) error {
	s := rig.NewSwarmWith(t, settings.DefaultDeadline)
	first := s.Put(1000)
	slow := s.AwaitWhole(first)[0]
	restore := s.Backup(s.Keeper)
	second := s.Put(1000)
	if s.ShelfOf(first, 0) != s.ShelfOf(second, 0) {
		t.Fatal("the files are in two groups")
	}
	time.Sleep(s.Deadline.Grace())
	s.Keeper.Stop()
	s.PutFrontOn(slow).Proxy.Behave(liar.Conduct{Delay: delay})
	others := s.HostsBut(slow)
	rig.Stop(others...)
	restore()
	s.Start(s.Keeper)
	time.Sleep(s.Deadline.CallOverdue())
	for _, h := range others {
		s.Start(h)
	}
	if restartAfter > 0 {
		time.Sleep(restartAfter)
		s.Keeper.Stop()
		s.Start(s.Keeper)
	}
	time.Sleep(2 * rig.TrueDeadline)
	if s.IsWholeWithout(second, slow) {
		return errors.New("the slow host has lost its seat")
	}
	return nil
}
