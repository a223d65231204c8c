package keeper_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// limitSpace restarts some hosts with a limit.
func (s *swarm) limitSpace(space int64, hosts ...*node) {
	stop(hosts...)
	for _, h := range hosts {
		h.space = space
		s.start(h)
	}
	time.Sleep(s.deadline.Grace())
}

// fill stores files, each in a group of its own, until one is refused.
func (s *swarm) fill() {
	for err := error(nil); err == nil; time.Sleep(s.deadline.Prompt()) {
		ctx, cancel := context.WithTimeout(s.Context(), s.deadline.Grace())
		data := random(ownGroup)
		if _, err = s.client.Put(ctx, bytes.NewReader(data), int64(len(data))); err != nil && client.CodeOf(err) != client.Busy {
			s.Fatal(err)
		}
		cancel()
	}
}

// B204: stores took all the room that there was, and left none for repairs.
func TestASwarmThatIsFullCanStillReplaceAHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.limitSpace(14<<20, s.hosts...)
		s.fill()
		if files := s.anyStatus().Files; files < 7 { // of the 14 that would fit
			t.Errorf("the swarm took only %d files", files)
		}
		s.hosts[0].stop()
		time.Sleep(time.Duration(s.deadline))
		status := s.anyStatus()
		if status.SlotsLost > 0 {
			t.Errorf("a deadline after a host has left, %d slots are lost", status.SlotsLost)
		}
		if status.Storing || !status.Full || !slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, "room") }) {
			t.Errorf("status does not say that the swarm is full: %q", status.Warnings)
		}
	})
}

// B310: the room that each host kept went by the mean shelf, so none had enough for a large one.
func TestASwarmThatIsFullCanStillMoveItsLargestShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addHosts(9)
		s.limitSpace(20<<20, s.hosts...)
		large := s.put(5 * ownGroup)
		holder := s.awaitWhole(large)[0]
		s.fill()
		holder.stop()
		time.Sleep(time.Duration(s.deadline))
		if !s.isWholeWithout(large, holder) {
			t.Error("a deadline after a host has left, the large file is not whole")
		}
	})
}

// B410: stores that were placed between two pings all counted on the same room.
func TestStoresThatComeAtOnceLeaveRoomForRepairs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		stop(s.hosts[s.code.N+1:]...)
		s.limitSpace(14<<20, s.hosts[:s.code.N+1]...)
		time.Sleep(s.deadline.Grace())
		holder := s.awaitWhole(s.put(ownGroup))[0]
		time.Sleep(s.deadline.Grace())
		ctx, cancel := context.WithTimeout(s.Context(), s.deadline.Grace())
		defer cancel()
		var stores sync.WaitGroup
		for range 20 {
			stores.Go(func() { _, _ = s.client.Put(ctx, bytes.NewReader(random(ownGroup)), ownGroup) })
		}
		stores.Wait()
		if files := s.anyStatus().Files; files < 5 {
			t.Errorf("the swarm took only %d files", files)
		}
		holder.stop()
		time.Sleep(time.Duration(s.deadline))
		if lost := s.anyStatus().SlotsLost; lost > 0 {
			t.Errorf("a deadline after a host has left, %d slots are lost", lost)
		}
	})
}

// B412: shelves that were rebuilt within a grace went to the trash when their holder came back, and filled every host.
func TestShortOutagesLeaveRoomForRepairs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.limitSpace(14<<20, s.hosts...)
		s.fill()
		for _, h := range s.hosts[1:] {
			h.stop()
			time.Sleep(s.deadline.Grace() / 2)
			s.start(h)
			time.Sleep(s.deadline.Grace())
		}
		s.hosts[0].stop()
		time.Sleep(time.Duration(s.deadline))
		if lost := s.anyStatus().SlotsLost; lost > 0 {
			t.Errorf("a deadline after a host has left, %d slots are lost", lost)
		}
	})
}

func TestAFullHostRepairsItsDamagedSlotWithNoHostToSpare(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.spare...)
		s.awaitIndexed(s.f)
		holder := s.holders[0]
		s.limitSpace(3*ownGroup/int64(s.code.K)/2, holder) // a slot and a half
		s.overwrite(holder, s.shelvesOn(holder)[0], shelf.SlotsAt, make([]byte, slot.Align))
		time.Sleep(time.Duration(s.deadline))
		if s.anyStatus().SlotsLost > 0 {
			t.Error("the slot is still lost after a deadline")
		}
		for verdict := range s.client.Verify(t.Context(), []client.Stored{{CID: s.f.cid}}, client.ProofsOnly) {
			s.must(verdict.Err)
		}
	})
}

// The swarm is full before its first outage, so to refuse stores sooner is no help.
func TestOutagesOfOverAGraceLeaveRoomForRepairs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.limitSpace(14<<20, s.hosts...)
		s.fill()
		for _, h := range s.hosts[1:] {
			h.stop()
			time.Sleep(2 * s.deadline.Grace())
			s.start(h)
			time.Sleep(s.deadline.Grace())
		}
		s.hosts[0].stop()
		time.Sleep(time.Duration(s.deadline))
		var err error
		if s.anyStatus().SlotsLost > 0 {
			err = errors.New("slots are lost a deadline after a host has left")
		}
		knownbug.Shows(t, "B490", err)
	})
}

// B490: a host that is away for over a grace is replaced, and its own shelves then keep their room in the trash for a day.
func TestOutagesStopStoresWithAWarningWhileALossCanStillBeRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addHosts(5)
		s.limitSpace(13<<20, s.hosts...)
		for range 12 {
			s.put(ownGroup)
		}
		for next := 1; next < len(s.hosts) && s.anyStatus().Storing; next++ {
			s.hosts[next].stop()
			time.Sleep(2 * s.deadline.Grace())
			s.start(s.hosts[next])
			time.Sleep(s.deadline.Grace())
		}
		if status := s.anyStatus(); status.Storing || !strings.Contains(strings.Join(status.Warnings, ""), "trash is using up") {
			t.Errorf("stores are taken: %v; the warnings are %q", status.Storing, status.Warnings)
		}
		s.hosts[0].stop()
		time.Sleep(time.Duration(s.deadline))
		if lost := s.anyStatus().SlotsLost; lost > 0 {
			t.Errorf("a deadline after a host has left, %d slots are lost", lost)
		}
	})
}

func TestALoweredSpaceFreesAShelfOfAGroupWithALostFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addHosts(4)
		lost, sound := s.put(1000), s.put(400<<10)
		old, _, _ := s.awaitIndexed(lost)
		entry, _ := s.encode(lost.data)
		for _, h := range old {
			s.rotByteAt(h, entry, 0)
		}
		s.awaitStatus("the holes", func(r api.SwarmReport) bool { return r.Holes == int64(s.code.N) })

		holder := slices.DeleteFunc(s.awaitWhole(sound), func(h *node) bool { return slices.Contains(old, h) })[0]
		s.limitSpace(64<<10, holder)
		s.awaitWhole(sound, holder)
		s.await("the handover", func() bool { return len(s.shelvesOn(holder)) == 0 })
		time.Sleep(time.Duration(s.deadline))
		if len(s.filesOn(holder, ".trash")) > 0 {
			t.Error("the host is still over its limit")
		}
	})
}

// The old shelf has the last slot of a lost file, and its seat has lost that slot since the handover.
func TestALoweredSpaceKeepsTrashThatHasASlotWhichItsSeatLacks(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addHosts(4)
		lost, _ := s.put(1000), s.put(400<<10)
		holders, _, _ := s.awaitIndexed(lost)
		old := holders[0]
		old.stop()
		holders = s.awaitWhole(lost, old)
		s.start(old)
		s.await("the handover", func() bool { return len(s.filesOn(old, ".trash")) == 1 })
		old.stop()
		entry, _ := s.encode(lost.data)
		for _, h := range holders {
			s.rotByteAt(h, entry, 0)
		}
		s.awaitStatus("the holes", func(r api.SwarmReport) bool { return r.Holes == int64(s.code.N) })
		s.refuseRebuilds(s.hostsBut(old)...)
		old.space = 64 << 10
		s.start(old)
		time.Sleep(time.Duration(s.deadline))
		if len(s.filesOn(old, ".trash")) == 0 {
			t.Error("the trash is gone")
		}
	})
}

func TestAShelfWhoseStartIsOverwrittenIsRepairedWithNoHostToSpare(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.spare...)
		s.awaitIndexed(s.f)
		s.overwrite(s.holders[0], s.shelvesOn(s.holders[0])[0], 0, make([]byte, shelf.SlotsAt+slot.Align))
		time.Sleep(time.Duration(s.deadline))
		if s.anyStatus().SlotsLost > 0 {
			t.Error("the slot is still lost after a deadline")
		}
		for verdict := range s.client.Verify(t.Context(), []client.Stored{{CID: s.f.cid}}, client.ProofsOnly) {
			s.must(verdict.Err)
		}
	})
}

// B1985.
func TestStatusWarnsOnceOnlyNHostsHaveRoomForWhatIsStored(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const warning = "could not all be rebuilt"
		s := newSwarm(t)
		s.limitSpace(8<<20, s.hosts[s.code.N:]...)
		for files := 1; files <= 20; files++ {
			s.put(ownGroup)
			if time.Sleep(s.deadline.Grace()); files <= 4 && warns(s.anyStatus(), warning) {
				t.Fatalf("status warns with %d files", files)
			}
		}
		if r := s.anyStatus(); !warns(r, warning) {
			t.Errorf("status warns only %q", r.Warnings)
		}
		s.addHost()
		if time.Sleep(s.deadline.Grace()); warns(s.anyStatus(), warning) {
			t.Error("status still warns with one more large host")
		}
	})
}

// Every host is invited, so no guest has a say in whether there are more than n.
func TestALossIsRepairedThoughAllButNHostsAreSmall(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		s.limitSpace(8<<20, s.hosts[s.code.N:]...)
		for range 40 {
			if _, err := s.client.Put(t.Context(), bytes.NewReader(random(ownGroup)), ownGroup); client.CodeOf(err) != client.Busy {
				s.must(err)
			}
			time.Sleep(s.deadline.Prompt())
		}
		s.hosts[0].stop()
		time.Sleep(2 * time.Duration(s.deadline))
		var err error
		if s.anyStatus().SlotsLost > 0 {
			err = errors.New("slots are lost two deadlines after a host has left")
		}
		knownbug.Shows(t, "B1985", err)
	})
}

// To refuse stores where only n hosts have room would mend B1985, and fail this.
func TestASmallHostThatJoinsNLargeOnesStopsNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 4)
		s.addHost()
		s.limitSpace(8<<20, s.hosts[s.code.N])
		for range 20 {
			_, err := s.client.Put(t.Context(), bytes.NewReader(random(ownGroup)), ownGroup)
			s.must(err)
			time.Sleep(s.deadline.Prompt())
		}
	})
}

// sharedDisk has one capacity for the folders of several hosts.
type sharedDisk struct {
	capacity int64
	folders  []*disktest.FS
}

type onSharedDisk struct {
	disk.FS
	*sharedDisk
}

func (d onSharedDisk) Free() (int64, error) {
	free := d.capacity
	for _, folder := range d.folders {
		free -= folder.Used()
	}
	return max(0, free), nil
}

// B2253. No host has a limit, or is told of the others by whoever starts it.
func TestHostsThatShareADiskLeaveRoomForRepairs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, shared := newSwarm(t), &sharedDisk{capacity: 70 << 20}
		stop(s.hosts...)
		for _, h := range s.hosts {
			h.shares, shared.folders = shared, append(shared.folders, h.memory.files)
		}
		s.limitSpace(0, s.hosts...)
		if free := s.anyStatus().BytesFree; free > shared.capacity || free < shared.capacity*3/4 {
			t.Errorf("status counts %d free bytes on a disk of %d", free, shared.capacity)
		}
		s.fill()
		if used := s.anyStatus().BytesUsed; used < shared.capacity/2 {
			t.Errorf("the swarm took only %d bytes", used)
		}
		s.hosts[0].stop()
		time.Sleep(time.Duration(s.deadline))
		if lost := s.anyStatus().SlotsLost; lost > 0 {
			t.Errorf("a deadline after a host has left, %d slots are lost", lost)
		}
	})
}
