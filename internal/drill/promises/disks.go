package promises

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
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

// badKeeper draws how long a keeper's disk or catalog is bad.
func (s *strike) badKeeper() length { return pick(s.rng, []length{badDisk, pastDeadline}) }

// withBadDisk has a node's disk be bad for a while. Half of the time the node then
// loses power, which shows whether it relied on a sync that had failed.
func (s *strike) withBadDisk(n *node, l length, setBad func(bool) error, effects ...record.Effect) error {
	set := func(bad bool) func() error {
		return func() error { return setBad(bad) }
	}
	if err := s.during(s.fault([]*node{n}, effects...), set(true), s.supervise(n, s.draw(l)), set(false)); err != nil {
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
			if n.exited() {
				if err := s.silence([]*node{n}, kill, length{}); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

func (s *strike) failDisk(n *node, f diskFailure) func(bool) error {
	return func(bad bool) error {
		var hook disktest.Hook
		if bad {
			hook = f.hook(s.rng.Uint64())
		}
		n.failing = bad
		n.simulated().SetDiskHook(hook)
		n.simulated().SetMemberFailed(bad)
		return nil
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
		return s.withBadDisk(hosts[0], badDisk, s.failDisk(hosts[0], f), effects...)
	})
}

// A keeper with a bad disk is no part of a quorum, and one that cannot read need
// not answer either.
func keeperDiskFailing(s *strike) error {
	keeper, f, effects := one(s)[0], s.drawDiskFailure(), []record.Effect{record.Full, record.Isolated}
	if f.failsReads() {
		effects = append(effects, record.Down)
	}
	return s.withBadDisk(keeper, s.badKeeper(), s.failDisk(keeper, f), effects...)
}

// makeFillable gives processes disks that are small enough to fill. A simulated one needs no change.
func (s *strike) makeFillable(nodes []*node) error {
	if !s.onProcesses() {
		return nil
	}
	return s.refit(nodes, (*node).shrinkDisk)
}

// keeperDiskFull stops a simulated etcd only half of the time, as a real one has room set aside.
// With its session intact, the keeper must notice for itself that it cannot work.
func keeperDiskFull(s *strike) error {
	keeper, stopsEtcd := one(s)[0], s.rng.IntN(2) == 0
	if err := s.makeFillable([]*node{keeper}); err != nil {
		return err
	}
	return s.withBadDisk(keeper, s.badKeeper(), func(full bool) error {
		if !s.onProcesses() {
			keeper.simulated().SetMemberFailed(full && stopsEtcd)
		}
		return keeper.setFull(full)
	}, record.Full, record.Isolated)
}

func catalogFull(s *strike) error {
	set := func(full bool) func() error {
		return func() error { return s.swarm.setCatalogFull(s.ctx, full) }
	}
	return s.during(s.fault(s.keepers, record.NoWrites), set(true), s.wait(s.badKeeper()), set(false))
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
	stop, start, _ := s.awaitWrite(host, nth, func() bool { return true })
	return s.during(s.fault([]*node{host}, record.Down), stop, s.wait(moment), start)
}

// awaitWrite holds up a host's nth write or sync after begun is first true, or gives up after
// two graces. It returns the steps that cut the host's power there, and start it again.
func (s *strike) awaitWrite(host *node, nth int64, begun func() bool) (stop, start func() error, reached bool) {
	var count atomic.Int64
	held, dead := make(chan struct{}), make(chan struct{})
	host.simulated().SetDiskHook(func(op disktest.Op) error {
		if !slices.Contains(readOps, op) && (count.Load() > 0 || begun()) && count.Add(1) == nth {
			close(held)
			<-dead
		}
		return nil
	})
	select {
	case <-held:
		reached = true
	case <-time.After(2 * s.grace()):
	}
	host.simulated().SetDiskHook(nil)
	cutPower, start := powerCut(s, []*node{host})
	return func() error {
		defer close(dead)
		return cutPower()
	}, start, reached
}

// hostMidRepair has a host repair a damaged slot in place, and lose power meanwhile.
func hostMidRepair(s *strike) error {
	cid, err := s.storeAndFollow(record.Cold, load.NewFile(s.rng.Uint64(), 1<<20)) // Its group is its own, and so is sealed at once.
	if err != nil {
		return err
	}
	acknowledged := s.fullestCopy(cid) // Another is of a try that was given up, which its hosts need not have synced.
	var spot ledger.Spot
	holds := func(n *node) bool {
		spots := n.spotsOf(cid)
		i := slices.IndexFunc(spots, func(other ledger.Spot) bool { return copyOf(other) == acknowledged })
		if i >= 0 {
			spot = spots[i]
		}
		return i >= 0
	}
	hosts := s.free.take(1, holds)
	if len(hosts) == 0 {
		return errNoTarget
	}
	defer s.free.giveBack(s.grace(), hosts...)
	if !holds(hosts[0]) {
		return errNoTarget
	}
	return s.cutRepairShort(hosts, spot)
}

// fileCopy is where one try put a file.
type fileCopy struct {
	group  string
	offset int64
}

func copyOf(spot ledger.Spot) fileCopy { return fileCopy{spot.Group, spot.Offset} }

// fullestCopy returns the copy of a file that has the most slots on hosts' disks. Of equals in a group, it is the last try's.
func (s *strike) fullestCopy(cid slot.ContentID) (fullest fileCopy) {
	slots := map[fileCopy]int{}
	for _, host := range s.hosts() {
		for _, spot := range host.spotsOf(cid) {
			c := copyOf(spot)
			if slots[c]++; slots[c] > slots[fullest] || slots[c] == slots[fullest] && c.offset > fullest.offset {
				fullest = c
			}
		}
	}
	return fullest
}

// cutRepairShort damages a slot, and cuts its host's power during the repair. It then undoes
// the damage, which shows whether the repair has destroyed any of the slot's good bytes.
func (s *strike) cutRepairShort(hosts []*node, spot ledger.Spot) error {
	var unrot func() error
	if err := s.tamper(hosts[0], []ledger.Spot{spot}, func(ledger.Spot) (err error) {
		unrot, err = spot.RotAll()
		return err
	}, record.Rotted, record.Erased); err != nil {
		return err
	}
	go s.orderRepair(hosts[0], spot)
	stop, start, reached := s.awaitWrite(hosts[0], 1+s.rng.Int64N(pick(s.rng, []int64{3, 48})), spot.UnderRepair)
	undo := func() error {
		if err := hosts[0].disk.Alter(func([]ledger.Spot) error { return unrot() }); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		reached = false // The host has handed the shelf over.
		return nil
	}
	if err := s.during(s.fault(hosts, record.Down), stop, undo, s.wait(moment), start); err != nil || !reached {
		return err
	}
	// A host finishes such a repair as it starts. A keeper's new order takes longer.
	undone := s.fault(hosts, record.Unrotted)
	undone.Groups, undone.Slots = []string{spot.Group}, []record.Slot{spot.Slot}
	return s.during(undone, func() error { s.sleep(s.grace() / 1000); return nil })
}

// orderRepair has a host repair a slot's shelf in place. Keepers do that only when no other host is free.
func (s *strike) orderRepair(host *node, spot ledger.Spot) {
	var sources []api.Source
	for _, other := range s.hosts() {
		for _, source := range other.spotsOf(spot.Entry.CID) {
			if source.Group == spot.Group {
				sources = append(sources, api.Source{Index: source.Index, Peer: other.peer()})
			}
		}
	}
	c := s.rogue(s.keepers[0].self)
	defer c.Close()
	s.briefly(func(ctx context.Context) {
		if d, err := api.Describe.Do(ctx, c.Client, host.peer(), group.ShelfID{Group: spot.GroupID, Index: spot.Index}); err == nil && d.Seal != nil {
			api.Rebuild.Do(ctx, c.Client, host.peer(), api.RebuildOrder{Label: d.Label, Seal: *d.Seal, List: d.Places.Encode(), Sources: sources})
		}
	})
}

// hostTrashFull asks a host for room while its trash is less than a day old.
func hostTrashFull(s *strike) error {
	return s.withHost(func(hosts []*node) error {
		if err := s.makeFillable(hosts); err != nil {
			return err
		} else if err := s.silence(hosts, pause, long); err != nil {
			return err
		}
		s.sleep(s.draw(long))
		return s.storeWhileFull(hosts, s.newFile)
	})
}

// upkeepRoom is the room on its disk that a host keeps back from new slots.
const upkeepRoom = 4 << 20

// storeWhileFull stores some files while a host's disk has no room for slots.
func (s *strike) storeWhileFull(hosts []*node, newFile func() load.File) error {
	return s.during(s.fault(hosts, record.Full), func() error {
		err := hosts[0].setFull(true)
		if !s.onProcesses() { // On a disk with less room than this, no trash of a simulated host's size would help.
			data := hosts[0].simulated().Disk().Data
			data.SetCapacity(data.Used() + upkeepRoom)
		}
		for range 10 {
			s.clients.Store(s.ctx, s.clients.Endpoint(), record.Cold, newFile())
		}
		return errors.Join(err, hosts[0].setFull(false))
	})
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
		if s.rng.IntN(2) == 0 {
			s.storeWhileFull(hosts, func() load.File { return load.NewFile(s.rng.Uint64(), bulky) })
		}
		s.sleep(8*day + 4*s.deadline() - time.Since(began))
		return nil
	})
}
