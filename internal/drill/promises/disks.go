package promises

import (
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrowood/holdfast/internal/disk/disktest"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// diskFailure says which calls on a disk end in EIO, and what share of them.
type diskFailure struct {
	ops   []disktest.Op
	share float64
}

var (
	readOps  = []disktest.Op{disktest.Open, disktest.Read}
	writeOps = []disktest.Op{disktest.Write, disktest.Name}
	syncOps  = []disktest.Op{disktest.Sync, disktest.SyncDir}
)

func (s *strike) drawDiskFailure() diskFailure {
	ops := [][]disktest.Op{readOps, writeOps, syncOps, slices.Concat(readOps, writeOps, syncOps)}
	f := diskFailure{pick(s.rng, ops), pick(s.rng, []float64{0.02, 0.3, 1})}
	s.Log.Info("disk failure", "calls", f.ops, "share", f.share)
	return f
}

func (f diskFailure) failsReads() bool { return slices.Contains(f.ops, disktest.Read) }

func (f diskFailure) hook(seed uint64) disktest.Hook {
	rng := load.NewRand(seed, 0) // The simulator runs one goroutine at a time.
	return func(op disktest.Op) error {
		if slices.Contains(f.ops, op) && rng.Float64() < f.share {
			return syscall.EIO
		}
		return nil
	}
}

// badDisk is about the deadline at most, so that some outlast a period.
var badDisk = length{1.5, 6}

// withBadDisk has a node's disk be bad for a while. Half of the time the node then
// loses power, which shows whether it relied on a sync that had failed.
func (s *strike) withBadDisk(n *node, setBad func(bool), effects ...record.Effect) error {
	set := func(bad bool) func() error {
		return func() error { setBad(bad); return nil }
	}
	if err := s.during(s.fault([]*node{n}, effects...), set(true), s.supervise(n, s.draw(badDisk)), set(false)); err != nil {
		return err
	}
	if s.rng.IntN(2) == 0 {
		return s.silence([]*node{n}, powerCut, moment)
	}
	return s.supervise(n, s.grace()/10)()
}

// supervise returns a step that lets some time pass, and starts a node again
// whenever it exits, as its service manager would.
func (s *strike) supervise(n *node, d time.Duration) func() error {
	return func() error {
		for until := time.Now().Add(d); time.Now().Before(until) && load.Sleep(s.ctx, s.grace()/20) == nil; {
			if n.simulated().Exited() {
				if err := s.silence([]*node{n}, kill, length{}); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

func (s *strike) failDisk(n *node, f diskFailure) func(bool) {
	return func(bad bool) {
		var hook disktest.Hook
		if bad {
			hook = f.hook(s.rng.Uint64())
		}
		n.simulated().SetDiskHook(hook)
		n.simulated().SetMemberFailed(bad)
	}
}

func hostDiskFailing(s *strike) error {
	return s.withHost(func(hosts []*node) error {
		f, effects := s.drawDiskFailure(), []record.Effect{record.Full}
		if f.failsReads() && f.share == 1 {
			effects = append(effects, record.NoProofs)
		} else if f.failsReads() {
			effects = append(effects, record.NoReads)
		}
		return s.withBadDisk(hosts[0], s.failDisk(hosts[0], f), effects...)
	})
}

// A keeper with a bad disk is no part of a quorum, and one that cannot read need
// not answer either.
func keeperDiskFailing(s *strike) error {
	keeper, f, effects := one(s)[0], s.drawDiskFailure(), []record.Effect{record.Full, record.Isolated}
	if f.failsReads() {
		effects = append(effects, record.Down)
	}
	return s.withBadDisk(keeper, s.failDisk(keeper, f), effects...)
}

func keeperDiskFull(s *strike) error {
	keeper := one(s)[0]
	return s.withBadDisk(keeper, func(full bool) {
		keeper.simulated().Disk().SetFull(full)
		keeper.simulated().SetMemberFailed(full)
	}, record.Full, record.Isolated)
}

func catalogFull(s *strike) error {
	set := func(full bool) func() error {
		return func() error { s.simulator().swarm.Etcd.SetFull(full); return nil }
	}
	return s.during(s.fault(s.keepers, record.NoWrites), set(true), s.wait(badDisk), set(false))
}

func hostPowerCut(s *strike) error {
	return s.withHost(func(hosts []*node) error {
		for range 3 {
			if err := s.cutPowerAt(hosts[0], 1+s.rng.Int64N(pick(s.rng, []int64{8, 64}))); err != nil {
				return err
			}
			s.sleep(s.grace())
		}
		return nil
	})
}

// cutPowerAt cuts a host's power just before its nth write or sync from now.
func (s *strike) cutPowerAt(host *node, nth int64) error {
	var count atomic.Int64
	reached, dead := make(chan struct{}), make(chan struct{})
	host.simulated().SetDiskHook(func(op disktest.Op) error {
		if !slices.Contains(readOps, op) && count.Add(1) == nth {
			close(reached)
			<-dead
		}
		return nil
	})
	select {
	case <-reached:
	case <-time.After(2 * s.grace()):
	}
	host.simulated().SetDiskHook(nil)
	stop, start := powerCut(s, []*node{host})
	return s.during(s.fault([]*node{host}, record.Down), func() error {
		defer close(dead)
		return stop()
	}, s.wait(moment), start)
}

// week has a host's shelves end in its trash. Some days later the host restarts, and
// may have a full disk while files are stored.
func week(s *strike) error {
	return s.withHost(func(hosts []*node) error {
		day, began := s.clients.Settings().Deadline.Day(), time.Now()
		if err := s.silence(hosts, pause, long); err != nil {
			return err
		}
		s.sleep(time.Duration(s.rng.Int64N(int64(3 * day))))
		if err := s.silence(hosts, kill, moment); err != nil {
			return err
		}
		if disk := hosts[0].simulated().Disk(); s.rng.IntN(2) == 0 {
			s.during(s.fault(hosts, record.Full), func() error {
				disk.SetFull(true)
				defer disk.SetFull(false)
				for range 10 {
					s.clients.Store(s.ctx, s.clients.Door(), record.Cold, load.NewFile(s.rng.Uint64(), bulky))
				}
				return nil
			})
		}
		s.sleep(8*day + 4*s.deadline() - time.Since(began))
		return nil
	})
}
