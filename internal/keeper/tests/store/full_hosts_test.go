package store_test

import (
	"context"
	"io/fs"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// newSwarmOnMachines returns a swarm with a host on each of the numbered machines.
func newSwarmOnMachines(t *testing.T, machines ...byte) *rig.Swarm {
	s := rig.StartSwarmOf(t, 4, len(machines), settings.Deadline(time.Minute), false)
	for i, h := range s.Hosts {
		s.MoveTo(h, netip.AddrFrom4([4]byte{127, 0, 1, machines[i]}))
	}
	return s
}

// B1440.
func TestAFullHostThatEveryGroupWouldNeedStopsNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOnMachines(t, 1, 1, 2, 2, 3, 3, 4)
		s.LimitSpace(1, s.Hosts[6])
		time.Sleep(2 * s.Deadline.Grace())
		if r := s.AnyStatus(); !r.Storing || !rig.Warns(r, "may have 2 slots on one machine") {
			t.Errorf("status says storing: %v, and warns %q", r.Storing, r.Warnings)
		}
		s.AwaitFile(s.Put(1000))
		s.AwaitFile(s.Put(rig.OwnGroup))
	})
}

func TestFullHostsLetNoMachineTakeAFileWithIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOnMachines(t, 1, 1, 1, 1, 2, 3, 4)
		s.LimitSpace(1, s.Hosts[5:]...)
		time.Sleep(2 * s.Deadline.Grace())
		if s.ByHand(s.Operator).BeginStore(1000) != nil || !s.AnyStatus().Full {
			t.Error("stores are taken, though one machine would have three slots of four")
		}
	})
}

// B1441.
func TestAnOperatorIsNotChargedForGroupsThatAHostFailedToOpen(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		op := s.ByHand(s.Operator)
		s.Hosts[0].Stop()
		for round := range int64(3) {
			var all sync.WaitGroup
			for i := range int64(200) {
				all.Go(func() {
					if _, err := op.TryOffer(api.OfferRequest{Files: []slot.Entry{{Size: rig.OwnGroup + 200*round + i, Code: s.Code}}}); err == nil {
						t.Error("an offer was taken with three hosts of four")
					}
				})
			}
			all.Wait()
			time.Sleep(s.Deadline.Beat())
		}
		s.Start(s.Hosts[0])
		s.Put(1000)
	})
}

// B1164. Only the sound invited hosts together with the guests can fill a group.
func TestAGroupIsOpenedThoughMostInvitedHostsRefuse(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		network.Closed = true
		s := rig.StartSwarmIn(t, network, 6, 30, settings.DefaultDeadline, false)
		for _, h := range s.Hosts[4:] {
			api.OpenShelf.Handle(s.PutFrontOn(h).Server, func(context.Context, rpc.Caller, identity.Signed[group.Label]) (rpc.None, error) {
				return rpc.None{}, rpc.Errorf(rpc.Unavailable, "no")
			})
		}
		s.AddGuest()
		s.AddGuest()
		s.AwaitGoodHosts()
		for range 4 {
			s.Put(rig.OwnGroup)
		}
	})
}

// B1980.
func TestStatusKnowsThatHostsCannotMakeShelves(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		folder := s.Hosts[0].Memory.Files
		folder.SetHook(func(op disktest.Op) error {
			if op == disktest.Name {
				return fs.ErrPermission
			}
			return nil
		})
		if s.ByHand(s.Operator).BeginStore(1000) != nil {
			t.Fatal("a store was taken with three hosts of four")
		}
		for _, wait := range []time.Duration{s.Deadline.Beat() / 2, s.Deadline.Grace(), 2 * time.Duration(s.Deadline)} {
			time.Sleep(wait)
			if r := s.AnyStatus(); r.Storing {
				t.Errorf("after %v more, status says storing: %v, and warns %q", wait, r.Storing, r.Warnings)
			}
		}
		folder.SetHook(nil)
		time.Sleep(s.Deadline.Grace())
		if r := s.AnyStatus(); !r.Storing {
			t.Errorf("the folder is mended, and status warns %q", r.Warnings)
		}
		s.Put(1000)
	})
}
