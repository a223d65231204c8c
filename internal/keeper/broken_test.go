package keeper_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/dashboard"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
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

// firstWarning passes over the one about keepers that have never been started. A test's network has
// such keepers in its set, and that warning begins a grace after the test does.
func firstWarning(status client.SwarmReport) string {
	for _, w := range status.Warnings {
		if !strings.Contains(w, "have not worked since they were added") {
			return w
		}
	}
	return ""
}

func TestAKeeperWhoseLinkDropsLargePacketsBlamesNoHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		var narrow atomic.Bool
		s.keeper.stop()
		s.keeper.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := rpctest.Dial(t)(ctx, network, addr)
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
		s.awaitStatus("the warning to end", func(status api.SwarmReport) bool { return status.Keepers == 2 && !warns(status, "no session") })
	})
}

// B720: a session outlasts its quorum.
func TestStatusSaysThatStoresAreRefusedAsSoonAsTheQuorumIsLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		s.put(10)
		s.keeper.etcd.SetRunning(false)
		if r, err := s.client.Status(t.Context()); err != nil || r.Storing || !warns(r, "quorum") {
			t.Errorf("storing: %v, with warnings %q and error %v", r.Storing, r.Warnings, err)
		}
		s.keeper.etcd.SetRunning(true)
		s.awaitStatus("stores to be taken", func(r api.SwarmReport) bool { return r.Storing && !warns(r, "quorum") })
	})
}

func TestStatusWarnsOfAKeeperThatALostCatalogHasForgotten(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		second := s.addKeeper()
		name := second.self.ID().Short()
		second.stop()
		s.loseCatalog()
		s.awaitWarning(name)
		s.start(second)
		s.awaitStatus("the warning to end", func(status api.SwarmReport) bool { return status.Keepers == 2 && !warns(status, name) })
	})
}

func TestWithoutAQuorumTheDashboardShowsTheAgesAndTheCauseComesFirst(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.awaitWhole(s.put(1000))[0].stop()
		time.Sleep(s.deadline.Grace() / 2)
		s.keeper.etcd.SetRunning(false)
		time.Sleep(time.Duration(s.deadline))

		o, err := dashboard.Through(api.NewKeepers(rpctest.Client(t, s.operator), []rpc.Peer{s.keeper.peer()}), nil).Overview(t.Context())
		s.must(err)
		if r := o.Report; !strings.Contains(firstWarning(r), "no session") || !warns(r, "oldest loss") || warns(r, "fix the keepers' network") {
			t.Errorf("the dashboard warns: %q", r.Warnings)
		}
	})
}

// B1446.
func TestStatInventsNoLastProofWhenTheKeeperThatCheckedItHasRestarted(t *testing.T) {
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
		if slot := report.Slots[0]; slot.Host != silent.self.ID() || !slot.LastProof.IsZero() || !slot.ProvedAfter.IsZero() {
			t.Errorf("the file was stored between %v and %v, and its slot is %+v", began, acknowledged, slot)
		}
	})
}

// B2254
func TestStatGivesANewHolderNoProofOfItsPredecessors(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(1000)
		stored, old := time.Now(), s.awaitWhole(f)[0]
		others := []*node{s.addKeeper(), s.addKeeper(), s.addKeeper(), s.addKeeper()} // One of them most likely makes the move.
		old.stop()
		time.Sleep(s.deadline.Grace())
		s.awaitWhole(f, old)
		for _, keeper := range others {
			keeper.stop()
			s.start(keeper)
		}
		var report client.FileReport
		s.await("a report", func() bool { report, _ = s.client.Stat(t.Context(), f.cid); return len(report.Slots) > 0 })
		if slot := report.Slots[0]; !slot.LastProof.IsZero() && !slot.LastProof.After(stored) {
			t.Errorf("the slot moved after %v, and is %+v", stored, slot)
		}
	})
}

// B1942: another keeper took its last proof of the shelf for that of a file which came later.
func TestStatGivesNoLastProofFromBeforeTheFileWasStored(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		first := s.put(1000)
		s.addKeeperOf(s.awaitWhole(first))
		time.Sleep(s.deadline.Move())
		began, second := time.Now().Truncate(time.Second), s.put(1000)
		s.keeper.stop()
		s.start(s.keeper)
		var report client.FileReport
		s.await("a report", func() bool { report, _ = s.client.Stat(t.Context(), second.cid); return len(report.Slots) > 0 })
		for _, slot := range report.Slots {
			if !slot.LastProof.IsZero() && slot.LastProof.Before(began) {
				t.Errorf("the file was stored after %v, and a slot is %+v", began, slot)
			}
		}
	})
}

// cappedConn is a path on which, while capped is set, a connection stops for good
// once it has carried a few packets. Some firewalls do that. Pings pass, on new connections.
type cappedConn struct {
	net.Conn
	capped   *atomic.Bool
	received int
}

const connectionCap = 8000

func (c *cappedConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if c.capped.Load() {
			c.received += n
		}
		if err != nil || c.received <= connectionCap {
			return n, err
		}
	}
}

func TestStatusSuspectsTheLinkOfAKeeperThatFindsMostHostsSlow(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		var capped atomic.Bool
		s.keeper.stop()
		s.keeper.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := rpctest.Dial(t)(ctx, network, addr)
			return &cappedConn{Conn: conn, capped: &capped}, err
		}
		s.start(s.keeper)
		for range 40 { // enough that a shelf's proof is over the cap
			s.put(10_000)
		}
		capped.Store(true)
		began := time.Now()
		status := s.awaitWarning("hosts slow")
		if took := time.Since(began); took > s.deadline.LossLimit() {
			t.Errorf("the warning took %v", took)
		}
		first := firstWarning(status)
		blamesLink := strings.Contains(first, "its own link") || strings.Contains(first, "cannot reach many of its hosts")
		if !blamesLink || !strings.Contains(first, s.keeper.addr) || !warns(status, "if they serve readers well, its own link") {
			t.Errorf("status warns: %q", status.Warnings)
		}
	})
}

// slowFS is a disk on which a folder takes a while to sync.
type slowFS struct {
	disk.FS
	delay time.Duration
}

func (f slowFS) Sync() error {
	time.Sleep(f.delay)
	return f.FS.Sync()
}

// Such a disk is too slow for etcd, and too fast to count as hung.
func TestAKeeperWithNoSessionSaysThatItsDiskIsSlow(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.Deadline(time.Minute))
		s.keeper.stop()
		s.keeper.index = slowFS{s.keeper.memory.index, 2 * s.deadline.Election()}
		s.start(s.keeper)
		s.put(1000)
		s.keeper.etcd.SetRunning(false)
		time.Sleep(s.deadline.Grace())
		if first := firstWarning(s.awaitWarning("no session")); !strings.Contains(first, "its disk is slow") {
			t.Errorf("status warns: %q", first)
		}
	})
}

func TestAKeeperWhoseConnectionsStopAfterAFewPacketsMovesNoSoundShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		var capped atomic.Bool
		s.keeper.stop()
		s.keeper.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := rpctest.Dial(t)(ctx, network, addr)
			return &cappedConn{Conn: conn, capped: &capped}, err
		}
		s.start(s.keeper)
		var f file
		for range 40 { // enough that a shelf's proof is over the cap
			f = s.put(10_000)
		}
		holders := s.awaitWhole(f)

		capped.Store(true)
		time.Sleep(time.Duration(s.deadline))
		status, err := s.client.Status(t.Context())
		s.must(err)
		if status.SlotsLost > 0 || !strings.Contains(firstWarning(status), "keeper "+s.keeper.addr+" is unfit") {
			t.Fatalf("%d slots are lost, and status warns: %q", status.SlotsLost, status.Warnings)
		}
		capped.Store(false)
		s.awaitStatus("the warnings to end", func(status api.SwarmReport) bool { return !status.KeepersFailing && status.HostsOverdue == 0 })
		if now := s.awaitWhole(f); !slices.Equal(now, holders) {
			t.Error("sound shelves have moved")
		}
	})
}

// Both keepers are fit, and find that host good.
func TestStatusNamesAKeeperThatCannotMoveAShelfToTheOnlyFreeHost(t *testing.T) {
	t.Parallel()
	for cause, obstruct := range map[string]func(s *swarm, owner, other, free *node){
		"its disk is read-only": func(s *swarm, _, _, free *node) {
			s.putFrontOn(free).refuseRebuilds(errors.New("its disk is read-only"))
		},
		// The other keeper still hears the host, but can open no more connections to it, so it cannot relay.
		"no route to host": func(s *swarm, owner, other, free *node) {
			for _, k := range []*node{other, owner} {
				var dialled atomic.Bool
				k.stop()
				k.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
					if addr == free.addr && (k == owner || dialled.Swap(true)) {
						return nil, syscall.EHOSTUNREACH
					}
					return rpctest.Dial(s.T)(ctx, network, addr)
				}
				s.start(k)
			}
		},
	} {
		t.Run(cause, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := newSwarm(t)
				f := s.put(1000)
				holders := s.awaitWhole(f)
				free := slices.DeleteFunc(slices.Clone(s.hosts), func(h *node) bool { return slices.Contains(holders, h) })
				free[1].stop()
				free[2].stop()
				found, err := api.Lookup.Do(t.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), api.LookupRequest{CIDs: []client.ContentID{f.cid}})
				s.must(err)
				group, owner, other := found[0].Locations[0].Group, s.addKeeper(), s.keeper
				if identity.First(group[:], []identity.ID{other.self.ID(), owner.self.ID()}) != owner.self.ID() {
					owner, other = other, owner
				}
				obstruct(s, owner, other, free[0])
				time.Sleep(time.Duration(s.deadline))

				holders[0].stop()
				if status := s.awaitWarning("oldest loss"); !warns(status, "keeper "+owner.addr+" last failed to move a shelf") || !warns(status, cause) {
					t.Errorf("status warns: %q", status.Warnings)
				}
			})
		})
	}
}
