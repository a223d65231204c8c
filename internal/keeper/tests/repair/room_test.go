package repair_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B204: stores took all the room that there was, and left none for repairs.
func TestASwarmThatIsFullCanStillReplaceAHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.LimitSpace(14<<20, s.Hosts...)
		s.Fill()
		if files := s.AnyStatus().Files; files < 5 { // of the 7 that would leave the reserve, at best
			t.Errorf("the swarm took only %d files", files)
		}
		s.FillWith(rig.OwnGroup / 8) // A swarm that refuses a large file may have room for small ones even after the loss, and is then not full.
		s.Hosts[0].Stop()
		time.Sleep(time.Duration(s.Deadline))
		status := s.AnyStatus()
		if status.SlotsLost > 0 {
			t.Errorf("a deadline after a host has left, %d slots are lost", status.SlotsLost)
		}
		if status.Storing || !status.Full || !slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, "room") }) {
			t.Errorf("status does not say that the swarm is full, with %d files and %d bytes to admit: %q", status.Files, status.BytesAdmissible, status.Warnings)
		}
	})
}

// B310: the room that each host kept went by the mean shelf, so none had enough for a large one.
func TestASwarmThatIsFullCanStillMoveItsLargestShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AddHosts(9)
		s.LimitSpace(20<<20, s.Hosts...)
		large := s.Put(5 * rig.OwnGroup)
		holder := s.AwaitWhole(large)[0]
		s.Fill()
		holder.Stop()
		time.Sleep(time.Duration(s.Deadline))
		if !s.IsWholeWithout(large, holder) {
			t.Error("a deadline after a host has left, the large file is not whole")
		}
	})
}

// B410: stores that were placed between two pings all counted on the same room.
func TestStoresThatComeAtOnceLeaveRoomForRepairs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		rig.Stop(s.Hosts[s.Code.N+1:]...)
		s.LimitSpace(14<<20, s.Hosts[:s.Code.N+1]...)
		time.Sleep(s.Deadline.Grace())
		holder := s.AwaitWhole(s.Put(rig.OwnGroup))[0]
		time.Sleep(s.Deadline.Grace())
		ctx, cancel := context.WithTimeout(s.Context(), s.Deadline.Grace())
		defer cancel()
		var stores sync.WaitGroup
		for range 20 {
			stores.Go(func() { _, _ = s.Client.Put(ctx, bytes.NewReader(rig.Random(rig.OwnGroup)), rig.OwnGroup) })
		}
		stores.Wait()
		if files := s.AnyStatus().Files; files < 5 {
			t.Errorf("the swarm took only %d files", files)
		}
		holder.Stop()
		time.Sleep(time.Duration(s.Deadline))
		if lost := s.AnyStatus().SlotsLost; lost > 0 {
			t.Errorf("a deadline after a host has left, %d slots are lost", lost)
		}
	})
}

// B412: shelves that were rebuilt within a grace went to the trash when their holder came back, and filled every host.
func TestShortOutagesLeaveRoomForRepairs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.LimitSpace(14<<20, s.Hosts...)
		s.Fill()
		for _, h := range s.Hosts[1:] {
			h.Stop()
			time.Sleep(s.Deadline.Grace() / 2)
			s.Start(h)
			time.Sleep(s.Deadline.Grace())
		}
		s.Hosts[0].Stop()
		time.Sleep(time.Duration(s.Deadline))
		if lost := s.AnyStatus().SlotsLost; lost > 0 {
			t.Errorf("a deadline after a host has left, %d slots are lost", lost)
		}
	})
}

func TestAFullHostRepairsItsDamagedSlotWithNoHostToSpare(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Spare...)
		s.AwaitIndexed(s.F)
		holder := s.Holders[0]
		s.LimitSpace(3*rig.OwnGroup/int64(s.Code.K)/2, holder) // a slot and a half
		s.Overwrite(holder, s.ShelvesOn(holder)[0], shelf.SlotsAt, make([]byte, slot.Align))
		time.Sleep(time.Duration(s.Deadline))
		if s.AnyStatus().SlotsLost > 0 {
			t.Error("the slot is still lost after a deadline")
		}
		for verdict := range s.Client.Verify(t.Context(), []client.Stored{{CID: s.F.Cid}}, client.ProofsOnly) {
			s.Must(verdict.Err)
		}
	})
}

// lossAfterOutages fills a swarm, has its hosts away in turn for over a grace, and then takes some for good, a deadline apart.
// The swarm is full before its first outage, so to refuse stores sooner is no help.
func lossAfterOutages(t *testing.T, outages, losses int) error {
	s := rig.NewSwarm(t)
	s.LimitSpace(14<<20, s.Hosts...)
	s.Fill()
	for i := range outages {
		away := []*rig.Node{s.Hosts[1+i%(len(s.Hosts)-1)]}
		if i >= len(s.Hosts)-1 { // Alone, a host that is away again would only hand its seats back to their standbys.
			away = append(away, s.Hosts[(3+i)%len(s.Hosts)])
		}
		rig.Stop(away...)
		time.Sleep(2 * s.Deadline.Grace())
		for _, h := range away {
			s.Start(h)
		}
		time.Sleep(s.Deadline.Grace())
	}
	for i, h := range s.Hosts[:losses] {
		h.Stop()
		time.Sleep(time.Duration(s.Deadline))
		if lost := s.AnyStatus().SlotsLost; lost > 0 {
			return fmt.Errorf("%d slots are lost a deadline after loss %d", lost, i+1)
		}
	}
	return nil
}

// B490. Those outages leave more trash than a day of homes' does.
func TestAFullSwarmHasRoomForOutagesAndThenALoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if err := lossAfterOutages(t, 3, 1); err != nil {
			t.Error(err)
		}
	})
}

// The first loss may find a standby for each of its seats. But for their trash, any four hosts have room for everything.
func TestOutagesOfOverAGraceLeaveRoomForRepairs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { knownbug.Shows(t, "B490", lossAfterOutages(t, 12, 3)) })
}

func TestAFullSwarmWithNoOutagesHasRoomForThreeLosses(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if err := lossAfterOutages(t, 0, 3); err != nil {
			t.Error(err)
		}
	})
}

// B490: a host that is away for over a grace is replaced, and its own shelves then keep their room in the trash for a day.
func TestOutagesStopStoresWithAWarningWhileALossCanStillBeRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AddHosts(5)
		s.LimitSpace(19<<20, s.Hosts...)
		for range 12 {
			s.Put(rig.OwnGroup)
		}
		for next := 1; next < len(s.Hosts) && s.AnyStatus().Storing; next++ {
			s.Hosts[next].Stop()
			time.Sleep(2 * s.Deadline.Grace())
			s.Start(s.Hosts[next])
			time.Sleep(s.Deadline.Grace())
		}
		if status := s.AnyStatus(); status.Storing || !strings.Contains(strings.Join(status.Warnings, ""), "trash is using up") {
			t.Errorf("stores are taken: %v; the warnings are %q", status.Storing, status.Warnings)
		}
		s.Hosts[0].Stop()
		time.Sleep(time.Duration(s.Deadline))
		if lost := s.AnyStatus().SlotsLost; lost > 0 {
			t.Errorf("a deadline after a host has left, %d slots are lost", lost)
		}
	})
}

func TestALoweredSpaceFreesAShelfOfAGroupWithALostFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AddHosts(4)
		lost, sound := s.Put(1000), s.Put(400<<10)
		old, _, _ := s.AwaitIndexed(lost)
		entry, _ := s.Encode(lost.Data)
		for _, h := range old {
			s.RotByteAt(h, entry, 0)
		}
		s.AwaitStatus("the holes", func(r api.SwarmReport) bool { return r.Holes == int64(s.Code.N) })

		holder := slices.DeleteFunc(s.AwaitWhole(sound), func(h *rig.Node) bool { return slices.Contains(old, h) })[0]
		s.LimitSpace(64<<10, holder)
		s.AwaitWhole(sound, holder)
		s.Await("the handover", func() bool { return len(s.ShelvesOn(holder)) == 0 })
		time.Sleep(time.Duration(s.Deadline))
		if len(s.FilesOn(holder, ".trash")) > 0 {
			t.Error("the host is still over its limit")
		}
	})
}

// The old shelf has the last slot of a lost file, and its seat has lost that slot since the handover.
func TestALoweredSpaceKeepsTrashThatHasASlotWhichItsSeatLacks(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AddHosts(4)
		lost, _ := s.Put(1000), s.Put(400<<10)
		holders, _, _ := s.AwaitIndexed(lost)
		old := holders[0]
		old.Stop()
		holders = s.AwaitWhole(lost, old)
		s.Start(old)
		s.Await("the handover", func() bool { return len(s.FilesOn(old, ".trash")) == 1 })
		old.Stop()
		entry, _ := s.Encode(lost.Data)
		for _, h := range holders {
			s.RotByteAt(h, entry, 0)
		}
		s.AwaitStatus("the holes", func(r api.SwarmReport) bool { return r.Holes == int64(s.Code.N) })
		s.RefuseRebuilds(s.HostsBut(old)...)
		old.Space = 64 << 10
		s.Start(old)
		time.Sleep(time.Duration(s.Deadline))
		if len(s.FilesOn(old, ".trash")) == 0 {
			t.Error("the trash is gone")
		}
	})
}

func TestAShelfWhoseStartIsOverwrittenIsRepairedWithNoHostToSpare(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Spare...)
		s.AwaitIndexed(s.F)
		s.Overwrite(s.Holders[0], s.ShelvesOn(s.Holders[0])[0], 0, make([]byte, shelf.SlotsAt+slot.Align))
		time.Sleep(time.Duration(s.Deadline))
		if s.AnyStatus().SlotsLost > 0 {
			t.Error("the slot is still lost after a deadline")
		}
		for verdict := range s.Client.Verify(t.Context(), []client.Stored{{CID: s.F.Cid}}, client.ProofsOnly) {
			s.Must(verdict.Err)
		}
	})
}

// B1985.
func TestStatusWarnsOnceOnlyNHostsHaveRoomForWhatIsStored(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const warning = "could not all be rebuilt"
		s := rig.NewSwarm(t)
		s.LimitSpace(8<<20, s.Hosts[s.Code.N:]...)
		for files := 1; files <= 20; files++ {
			s.Put(rig.OwnGroup)
			if time.Sleep(s.Deadline.Grace()); files <= 4 && rig.Warns(s.AnyStatus(), warning) {
				t.Fatalf("status warns with %d files", files)
			}
		}
		if r := s.AnyStatus(); !rig.Warns(r, warning) {
			t.Errorf("status warns only %q", r.Warnings)
		}
		s.AddHost()
		if time.Sleep(s.Deadline.Grace()); rig.Warns(s.AnyStatus(), warning) {
			t.Error("status still warns with one more large host")
		}
	})
}

// Every host is invited, so no guest has a say in whether there are more than n.
func TestALossIsRepairedThoughAllButNHostsAreSmall(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		s.LimitSpace(8<<20, s.Hosts[s.Code.N:]...)
		for range 40 {
			if _, err := s.Client.Put(t.Context(), bytes.NewReader(rig.Random(rig.OwnGroup)), rig.OwnGroup); client.CodeOf(err) != client.Busy {
				s.Must(err)
			}
			time.Sleep(s.Deadline.Prompt())
		}
		s.Hosts[0].Stop()
		time.Sleep(2 * time.Duration(s.Deadline))
		var err error
		if s.AnyStatus().SlotsLost > 0 {
			err = errors.New("slots are lost two deadlines after a host has left")
		}
		knownbug.Shows(t, "B1985", err)
	})
}

// To refuse stores where only n hosts have room would mend B1985, and fail this.
func TestASmallHostThatJoinsNLargeOnesStopsNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 4)
		s.AddHost()
		s.LimitSpace(8<<20, s.Hosts[s.Code.N])
		for range 20 {
			_, err := s.Client.Put(t.Context(), bytes.NewReader(rig.Random(rig.OwnGroup)), rig.OwnGroup)
			s.Must(err)
			time.Sleep(s.Deadline.Prompt())
		}
	})
}

// B2253. No host has a limit, or is told of the others by whoever starts it.
func TestHostsThatShareADiskLeaveRoomForRepairs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, shared := rig.NewSwarm(t), &rig.SharedDisk{Capacity: 70 << 20}
		rig.Stop(s.Hosts...)
		for _, h := range s.Hosts {
			h.Shares, shared.Folders = shared, append(shared.Folders, h.Memory.Files)
		}
		s.LimitSpace(0, s.Hosts...)
		if free := s.AnyStatus().BytesFree; free > shared.Capacity || free < shared.Capacity*3/4 {
			t.Errorf("status counts %d free bytes on a disk of %d", free, shared.Capacity)
		}
		s.Fill()
		if used := s.AnyStatus().BytesUsed; used < shared.Capacity/3 {
			t.Errorf("the swarm took only %d bytes", used)
		}
		s.Hosts[0].Stop()
		time.Sleep(time.Duration(s.Deadline))
		if lost := s.AnyStatus().SlotsLost; lost > 0 {
			t.Errorf("a deadline after a host has left, %d slots are lost", lost)
		}
	})
}

// Its groups would be sealed as they opened, and its shelves moved as they came.
func TestAHostThatShedsShelvesIsGivenNoNewOnes(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		self := s.Network.Anyone()
		c, stranger := rpctest.Client(t, self), rpctest.Start(t, self)
		var shelves atomic.Int32
		api.Ping.Handle(stranger.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
			return api.PingReply{Boot: 1, Free: 1 << 50, Shed: math.MaxUint32}, nil
		})
		api.OpenShelf.Handle(stranger.Server, func(context.Context, rpc.Caller, identity.Signed[group.Label]) (rpc.None, error) {
			shelves.Add(1)
			return rpc.None{}, rpc.Errorf(rpc.Busy, "no")
		})
		s.Await("the stranger to be good", func() bool {
			api.Join.Do(t.Context(), c, s.Keeper.Peer(), api.JoinRequest{Addr: stranger.Peer.Addr})
			status, _ := s.Client.Status(t.Context())
			return slices.ContainsFunc(status.Hosts, func(h api.HostReport) bool { return h.ID == self.ID() && h.Standing == api.Good })
		})
		for range 6 {
			s.Put(3 << 20) // each in a group of its own
		}
		if shelves.Load() > 0 {
			t.Fatalf("it was offered %d shelves", shelves.Load())
		}
	})
}
