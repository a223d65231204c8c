package repair_test

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// uneven is a swarm of six machines, one of which has been away until the others had all its seats.
type uneven struct {
	*rig.Swarm
	files []rig.File
	away  *rig.Node
	had   int // seats
}

func newUneven(t *testing.T, age time.Duration) uneven {
	s := uneven{Swarm: rig.StartUnfoundedSwarm(t, rpctest.NewNetwork(), 4, 0, quorumtest.Deadline, false)}
	s.Keeper.Stop()
	s.Keeper.Configure = func(cfg *keeper.Config) { cfg.Settings.ShelfSize = 4 << 10 }
	s.Start(s.Keeper)
	s.PlaceHost = func(h *rig.Node) {
		h.Source = netip.AddrFrom4([4]byte{127, 0, byte(1 + len(s.Hosts)), 1})
		h.Addr = netip.AddrPortFrom(h.Source, 0).String()
	}
	s.AddHosts(6)
	s.AwaitGoodHosts()
	s.SendEndWait(api.EndWaitRequest{NewNetwork: true})
	time.Sleep(age)
	for range 24 {
		s.files = append(s.files, s.Put(32<<10))
	}
	time.Sleep(s.Deadline.Grace())
	s.away = slices.MaxFunc(s.Hosts, func(a, b *rig.Node) int { return len(s.ShelvesOn(a)) - len(s.ShelvesOn(b)) })
	s.had = s.seatsOf(s.away)
	s.away.Stop()
	for _, f := range s.files {
		s.AwaitWhole(f, s.away)
	}
	return s
}

func (s uneven) seating() (all []*rig.Node) {
	for _, f := range s.files {
		all = append(all, s.AwaitWhole(f)...)
	}
	return all
}

func (s uneven) seatsOf(h *rig.Node) int {
	return len(slices.DeleteFunc(s.seating(), func(other *rig.Node) bool { return other != h }))
}

func (s uneven) wait(deadlines int) { time.Sleep(time.Duration(deadlines) * time.Duration(s.Deadline)) }

// onOrders calls first before each order reaches the host that was away, and fails if one would let it fetch a slot.
func (s uneven) onOrders(first func()) {
	f := s.PutFrontOn(s.away)
	api.Rebuild.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, order api.RebuildOrder) (rpc.None, error) {
		if first(); len(order.Sources)+len(order.Copies) > 0 || order.Permit != nil {
			s.Error("an order names sources")
		}
		return api.Rebuild.Do(ctx, f.Client, f.Real, order)
	})
}

func TestAHostThatIsBackTakesSeatsFromFullerOnesWithNothingSent(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newUneven(t, quorumtest.Deadline.Day()) // The host joins anew, and must not count as a newcomer.
		before := s.seating()
		s.Start(s.away)
		s.wait(3)
		after := s.seating()
		if taken := s.seatsOf(s.away); taken < s.had/3 || taken > s.had {
			t.Fatalf("it has %d of its %d seats back", taken, s.had)
		}
		gaveWay := map[*rig.Node]int{}
		for i := range before {
			if before[i] != after[i] {
				gaveWay[before[i]]++
			}
		}
		for h, seats := range gaveWay {
			if trash := len(s.FilesOn(h, ".trash")); s.StandbysOf(h) != seats || trash != seats {
				t.Errorf("a host gave %d seats back, and has %d standbys and %d shelves in its trash", seats, s.StandbysOf(h), trash)
			}
		}
		if s.wait(3); !slices.Equal(s.seating(), after) {
			t.Error("seats went on moving")
		} else if status := s.AnyStatus(); status.DropSurge {
			t.Errorf("status warns: %q", status.Warnings)
		}

		s.away.Stop()
		for _, f := range s.files {
			s.AwaitWhole(f, s.away)
			s.AwaitFile(f)
		}
		if !slices.Equal(s.seating(), before) {
			t.Error("the old holders do not have their seats again")
		}
	})
}

func TestAStandbyThatCannotProveEverySlotTakesNoSoundSeat(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(uneven){
		"it drops its shelves": func(s uneven) {
			s.AwaitTrash(s.had, s.away)
			s.onOrders(func() {
				for _, name := range s.FilesOn(s.away, ".trash") {
					_ = s.away.Files().Remove(name) // Another order may have done so.
				}
			})
		},
		"they have rotted": func(s uneven) {
			s.AwaitTrash(s.had, s.away)
			for _, name := range s.FilesOn(s.away, ".trash") {
				s.Overwrite(s.away, name, shelf.SlotsAt+8<<10, rig.Random(64))
			}
		},
		"it forges its proofs": func(s uneven) { s.PutFrontOn(s.away).Proxy.Behave(liar.Conduct{Vice: liar.Forge}) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newUneven(t, 0)
			before := s.seating()
			s.Start(s.away)
			spoil(s)
			if s.wait(3); !slices.Equal(s.seating(), before) {
				t.Errorf("it has %d seats", s.seatsOf(s.away))
			}
		})
	}
}
