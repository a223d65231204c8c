package keeper_test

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
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// newSwarmOnMachines returns a swarm with a host on each of the numbered machines.
func newSwarmOnMachines(t *testing.T, machines ...byte) *swarm {
	s := startSwarmOf(t, 4, len(machines), settings.Deadline(time.Minute), false)
	for i, h := range s.hosts {
		s.moveTo(h, netip.AddrFrom4([4]byte{127, 0, 1, machines[i]}))
	}
	return s
}

// B1440.
func TestAFullHostThatEveryGroupWouldNeedStopsNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOnMachines(t, 1, 1, 2, 2, 3, 3, 4)
		s.limitSpace(1, s.hosts[6])
		time.Sleep(2 * s.deadline.Grace())
		if r := s.anyStatus(); !r.Storing || !warns(r, "may have 2 slots on one machine") {
			t.Errorf("status says storing: %v, and warns %q", r.Storing, r.Warnings)
		}
		s.awaitFile(s.put(1000))
		s.awaitFile(s.put(ownGroup))
	})
}

func TestFullHostsLetNoMachineTakeAFileWithIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOnMachines(t, 1, 1, 1, 1, 2, 3, 4)
		s.limitSpace(1, s.hosts[5:]...)
		time.Sleep(2 * s.deadline.Grace())
		if s.byHand(s.operator).beginStore(1000) != nil || !s.anyStatus().Full {
			t.Error("stores are taken, though one machine would have three slots of four")
		}
	})
}

// B1441.
func TestAnOperatorIsNotChargedForGroupsThatAHostFailedToOpen(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		op := s.byHand(s.operator)
		s.hosts[0].stop()
		for round := range int64(3) {
			var all sync.WaitGroup
			for i := range int64(200) {
				all.Go(func() {
					if _, err := op.tryOffer(api.OfferRequest{Files: []slot.Entry{{Size: ownGroup + 200*round + i, Code: s.code}}}); err == nil {
						t.Error("an offer was taken with three hosts of four")
					}
				})
			}
			all.Wait()
			time.Sleep(s.deadline.Beat())
		}
		s.start(s.hosts[0])
		s.put(1000)
	})
}

// B1164. Only the sound invited hosts together with the guests can fill a group.
func TestAGroupIsOpenedThoughMostInvitedHostsRefuse(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		network.Closed = true
		s := startSwarmIn(t, network, 6, 30, settings.DefaultDeadline, false)
		for _, h := range s.hosts[4:] {
			api.OpenShelf.Handle(s.putFrontOn(h).Server, func(context.Context, rpc.Caller, identity.Signed[group.Label]) (rpc.None, error) {
				return rpc.None{}, rpc.Errorf(rpc.Unavailable, "no")
			})
		}
		s.addGuest()
		s.addGuest()
		s.awaitGoodHosts()
		for range 4 {
			s.put(ownGroup)
		}
	})
}

// B1980.
func TestStatusKnowsThatHostsCannotMakeShelves(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		folder := s.hosts[0].memory.files
		folder.SetHook(func(op disktest.Op) error {
			if op == disktest.Name {
				return fs.ErrPermission
			}
			return nil
		})
		if s.byHand(s.operator).beginStore(1000) != nil {
			t.Fatal("a store was taken with three hosts of four")
		}
		for _, wait := range []time.Duration{s.deadline.Beat() / 2, s.deadline.Grace(), 2 * time.Duration(s.deadline)} {
			time.Sleep(wait)
			if r := s.anyStatus(); r.Storing {
				t.Errorf("after %v more, status says storing: %v, and warns %q", wait, r.Storing, r.Warnings)
			}
		}
		folder.SetHook(nil)
		time.Sleep(s.deadline.Grace())
		if r := s.anyStatus(); !r.Storing {
			t.Errorf("the folder is mended, and status warns %q", r.Warnings)
		}
		s.put(1000)
	})
}
