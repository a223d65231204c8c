package keeper_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// moveTo starts a host again at another address, from which it also calls.
func (s *swarm) moveTo(h *node, ip netip.Addr) {
	h.stop()
	h.source, h.addr = ip, netip.AddrPortFrom(ip, 0).String()
	s.start(h)
}

func TestAHostsMachineIsWhereItIsReached(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		for i, h := range s.hosts { // Each joins again, by a proxy of its own.
			h.stop()
			h.source, h.addr = netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + i)}), netip.AddrPortFrom(simtest.Loopback, 0).String()
			s.start(h)
		}
		time.Sleep(s.deadline.Grace())
		s.awaitGoodHosts()
		s.awaitWarning("4 slots on one machine")
	})
}

// addBoasters adds twice as many guests as there are hosts, each with a huge disk, and an address and a region of its own.
func (s *swarm) addBoasters() []*node {
	honest := len(s.hosts)
	for i := range 2 * honest {
		h := s.addGuest()
		h.stop()
		h.region = string(rune('a' + i))
		h.memory.files.SetCapacity(1 << 50)
		s.moveTo(h, netip.AddrFrom4([4]byte{127, 0, 2, byte(1 + i)}))
	}
	s.awaitGoodHosts()
	return s.hosts[honest:]
}

func TestTwiceAsManyNewKeysLoseNoFileOfADayOldSwarm(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{7, 1} {
		t.Run(fmt.Sprint("honest machines: ", machines), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) { twiceAsManyNewKeys(t, machines) })
		})
	}
}

func twiceAsManyNewKeys(t *testing.T, honestMachines int) {
	s := newSwarmWith(t, settings.Deadline(3*time.Second))
	for i, h := range s.hosts {
		s.moveTo(h, netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + i%honestMachines)}))
	}
	files := []file{s.put(1000)}
	time.Sleep(s.deadline.Day())
	boasters := s.addBoasters()
	time.Sleep(s.deadline.Grace())
	for range 6 {
		files = append(files, s.put(ownGroup))
	}
	s.hosts[0].stop() // Its seats are there to be taken too.
	for _, f := range files {
		s.awaitWhole(f, s.hosts[0])
	}
	for _, h := range boasters {
		h.stop()
	}
	for _, f := range files {
		s.awaitFile(f)
	}
}

// The boasters come on the network's first day, when the limit on newcomers is no help.
func TestSpreadingMovesNoGoodShelfToANewcomer(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.Deadline(3*time.Second))
		f := s.put(ownGroup)
		first := s.awaitWhole(f)
		s.addBoasters()
		time.Sleep(s.deadline.SpreadAfter() * 3 / 2)
		if !slices.Equal(s.awaitWhole(f), first) {
			t.Error("a shelf has moved")
		}
	})
}

// New keys join a keeper that has lost its disk, before the hosts do. Each names, page after page,
// a shelf that does not exist, and never describes it.
func TestStrangersCannotHoldUpARecovery(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) { // Its goroutines would make other tests' keepers seem overloaded.
		s := newSwarmWith(t, settings.Deadline(time.Minute))
		f := s.put(ownGroup)
		time.Sleep(s.deadline.Grace())
		for _, h := range s.hosts {
			h.stop()
		}
		s.loseCatalog()
		for range 64 {
			stranger, _ := s.enrol(answerPing)
			api.Inventory.Handle(stranger.Server, func(_ context.Context, _ rpc.Caller, req api.InventoryRequest) ([]api.Holding, error) {
				next := *cmp.Or(req.After, &group.ShelfID{})
				next.Index++
				return slices.Repeat([]api.Holding{{Shelf: next}}, api.InventoryPage), nil
			})
			api.Describe.Handle(stranger.Server, func(ctx context.Context, _ rpc.Caller, _ group.ShelfID) (api.Description, error) {
				<-ctx.Done()
				return api.Description{}, ctx.Err()
			})
		}
		time.Sleep(s.deadline.Grace())
		for _, h := range s.hosts {
			s.start(h)
		}
		for began := time.Now(); s.client.Get(t.Context(), f.cid, io.Discard) != nil; time.Sleep(time.Second) {
			if time.Since(began) > 4*s.deadline.Grace() {
				t.Fatal("with all its hosts running, the file cannot be read")
			}
		}
	})
}
