package keeper_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/dashboard"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// narrowConn is a path that, while narrow is set, drops large packets. As in TCP,
// nothing that was sent after one arrives either.
type narrowConn struct {
	net.Conn
	narrow *atomic.Bool
	stuck  atomic.Bool
}

const largePacket = 1200

func (c *narrowConn) passes(size int) bool {
	if size > largePacket && c.narrow.Load() {
		c.stuck.Store(true)
	}
	return !c.stuck.Load()
}

func (c *narrowConn) Write(p []byte) (int, error) {
	if !c.passes(len(p)) {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *narrowConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || c.passes(n) {
			return n, err
		}
	}
}

func firstWarning(status client.SwarmReport) string {
	if len(status.Warnings) == 0 {
		return ""
	}
	return status.Warnings[0]
}

func TestAKeeperWhoseLinkDropsLargePacketsBlamesNoHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		var narrow atomic.Bool
		s.keeper.stop()
		s.keeper.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := wiretest.Dial(t)(ctx, network, addr)
			return &narrowConn{Conn: conn, narrow: &narrow}, err
		}
		s.start(s.keeper)
		var f file
		for range 20 { // enough that a shelf's proof fills a packet
			f = s.put(10_000)
		}
		holders := s.awaitWhole(f)
		time.Sleep(time.Duration(s.deadline))

		narrow.Store(true)
		time.Sleep(time.Duration(s.deadline))
		status, err := s.client.Status(t.Context())
		s.must(err)
		if status.SlotsLost > 0 || !strings.Contains(firstWarning(status), "cannot reach many of its hosts") {
			t.Fatalf("%d slots are lost, and status warns: %q", status.SlotsLost, status.Warnings)
		}
		narrow.Store(false)
		if now := s.awaitWhole(f); !slices.Equal(now, holders) {
			t.Error("sound shelves have moved")
		}
	})
}

func TestStatusWarnsOfAKeeperWithoutASessionWhileOthersWork(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		second := s.addKeeper()
		second.stop()
		s.awaitWarning("keeper " + second.addr + " has had no session")

		// It runs again, and its etcd never answers.
		_, lost := s.newKeeper(s.network.Keeper())
		second.run = s.runKeeper(second, lost)
		s.start(second)
		s.awaitWarning("it started")
		s.awaitWarning("not in touch with a quorum")

		second.stop()
		second.run = s.runKeeper(second, s.cluster)
		s.start(second)
		s.awaitStatus("the warning to end", func(status wire.SwarmReport) bool { return status.Keepers == 2 && !warns(status, "no session") })
	})
}

func TestWithoutAQuorumTheDashboardShowsTheAgesAndTheCauseComesFirst(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.awaitWhole(s.put(1000))[0].stop()
		time.Sleep(s.deadline.Grace() / 2)
		s.keeper.etcd.SetRunning(false)
		time.Sleep(time.Duration(s.deadline))

		o, err := dashboard.Through(wire.NewKeepers(wiretest.Client(t, s.operator), []wire.Peer{s.keeper.peer()})).Overview(t.Context())
		s.must(err)
		if r := o.Report; !strings.Contains(firstWarning(r), "no session") || !warns(r, "oldest loss") || warns(r, "mend the keepers' network") {
			t.Errorf("the dashboard warns: %q", r.Warnings)
		}
	})
}

func TestStatHasALastProofThoughTheKeeperThatCheckedItHasRestarted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		began := time.Now().Truncate(time.Second)
		f := s.put(1000)
		acknowledged, silent := time.Now(), s.awaitWhole(f)[0]
		silent.stop() // so that no new proof fills the blank
		s.keeper.stop()
		s.start(s.keeper)
		var report client.FileReport
		s.await("a report", func() bool { report, _ = s.client.Stat(t.Context(), f.cid); return len(report.Slots) > 0 })
		if slot := report.Slots[0]; slot.Host != silent.self.ID() || slot.LastProof.Before(began) || slot.LastProof.After(acknowledged) {
			t.Errorf("the file was stored between %v and %v, and its slot is %+v", began, acknowledged, slot)
		}
	})
}
