package keeper_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// inTime returns an error unless something happens within the deadline of a loss.
func inTime(lost time.Time, happened func() bool) error {
	for ; time.Since(lost) <= trueDeadline; time.Sleep(10 * time.Second) {
		if happened() {
			return nil
		}
	}
	return errors.New("the slot is still lost after a deadline")
}

func (s *swarm) refilledInTime(f file, lost time.Time, without ...*node) error {
	return inTime(lost, func() bool { return s.isWholeWithout(f, without...) })
}

// sayBusy has a host say in every ping that it can take no rebuild.
func (f front) sayBusy() {
	f.onPing(func(_ context.Context, _ rpc.Caller, reply *api.PingReply) error {
		reply.Spare = 0
		return nil
	})
}

func (f front) refuseRebuilds(err error) {
	api.Rebuild.Handle(f.Server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) { return rpc.None{}, err })
}

var badSpares = map[string]func(front){
	"it fails":          func(f front) { f.refuseRebuilds(errors.New("no")) },
	"it answers busy":   func(f front) { f.refuseRebuilds(rpc.Errorf(rpc.Busy, "busy")) },
	"it has no spare":   front.sayBusy,
	"it never finishes": func(f front) { f.proxy.Behave(liar.Conduct{Vice: liar.Dawdle}) },
}

func TestAHolderRebuildsItsShelfWhenTheOnlySpareHostDoesNot(t *testing.T) {
	t.Parallel()
	for name, spoil := range badSpares {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			f := s.put(1000)
			holders := s.awaitWhole(f)
			spares := s.spareHosts(holders)
			stop(spares[1:]...)
			spoil(s.putFrontOn(spares[0]))
			time.Sleep(time.Minute)
			holders[0].stop()
			s.erase(holders[0])
			s.start(holders[0])
			s.must(inTime(time.Now(), func() bool { return len(s.shelvesOn(holders[0])) > 0 && s.isWholeWithout(f) }))
		})
	}
}

// The honest host that is free shares a machine with another of the file's hosts.
func TestASeatDoesNotWaitForTheBestPlacedHost(t *testing.T) {
	t.Parallel()
	for name, spoil := range badSpares {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			s.startFullHosts(s.network.Anyone) // as witnesses
			stop(s.hosts...)
			s.hosts = nil
			addOn := func(machine byte) *node {
				s.addHost()
				h := s.hosts[len(s.hosts)-1]
				h.stop()
				h.source = netip.AddrFrom4([4]byte{127, 0, machine, 1})
				h.addr = net.JoinHostPort(h.source.String(), "0")
				return s.start(h)
			}
			for machine := range byte(4) {
				addOn(machine + 1)
			}
			time.Sleep(2 * s.deadline.Grace())
			f := s.put(1000)
			s.awaitWhole(f)
			addOn(2)
			best := addOn(5)
			spoil(s.putFrontOn(best))
			c := rpc.NewClient(best.self, rpc.ClientOptions{Dial: s.dialFrom(best.source)})
			defer c.Close()
			s.join(c, api.JoinRequest{Addr: best.addr})
			time.Sleep(2 * s.deadline.Grace())

			s.hosts[0].stop()
			s.must(s.refilledInTime(f, time.Now(), s.hosts[0]))
		})
	}
}

// Only two rebuilds may read from a file's last k slots, and both go to hosts that never finish.
func TestTwoRebuildersDoNotHoldAFileAtItsLastKSlots(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		spares := s.spareHosts(holders)
		for _, h := range spares[:2] {
			s.corrupt(h, liar.Conduct{Vice: liar.Dawdle})
		}
		stop(spares[2], holders[0], holders[1])
		lost := time.Now()
		time.Sleep(s.deadline.Grace() + time.Minute)
		s.addHost()
		s.addHost()
		s.must(s.refilledInTime(f, lost, holders[:2]...))
	})
}

// The holder fails a proof of its packing list, and so is asked to repair its own shelf. It takes
// nearly as long over each step as it may, and then says that it has only one file of two.
func TestAHolderThatRepairsForEverIsReplaced(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const idleFor, answerAfter, buildFor = 9 * time.Minute, 270 * time.Second, 870 * time.Second
		s := newSwarmWith(t, settings.DefaultDeadline)
		s.put(1000)
		f := s.put(1000)
		holder := s.awaitWhole(f)[0]
		time.Sleep(2 * s.deadline.Grace()) // for the group to be sealed

		var mu sync.Mutex
		var began, idleUntil time.Time
		var holes []int64
		var ordered atomic.Pointer[time.Time]
		front := s.putFrontOn(holder)
		front.onPing(func(_ context.Context, _ rpc.Caller, reply *api.PingReply) error {
			mu.Lock()
			defer mu.Unlock()
			if time.Now().Before(idleUntil) {
				reply.Spare = 0
			}
			return nil
		})
		api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			a, err := api.Prove.Do(ctx, front.client, front.real, c)
			if ordered.Load() == nil {
				a.List = nil
			}
			return a, err
		})
		api.SealShelf.Handle(front.Server, func(context.Context, rpc.Caller, api.SealOrder) (rpc.None, error) {
			return rpc.None{}, errors.New("no")
		})
		api.Rebuild.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, o api.RebuildOrder) (rpc.None, error) {
			list, err := group.DecodeList(o.List)
			ordered.CompareAndSwap(nil, new(time.Now()))
			pause.For(ctx, answerAfter)
			mu.Lock()
			defer mu.Unlock()
			began, holes = time.Now(), list.Offsets()[1:]
			return rpc.None{}, err
		})
		api.AwaitRebuild.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, _ api.RebuildWait) (api.Progress, error) {
			mu.Lock()
			took, holes := time.Since(began), holes
			mu.Unlock()
			if took < buildFor {
				return api.Progress{Bytes: int64(took.Seconds())}, nil
			}
			pause.For(ctx, answerAfter)
			mu.Lock()
			defer mu.Unlock()
			idleUntil = time.Now().Add(idleFor)
			return api.Progress{Done: true, Holes: holes}, nil
		})
		s.must(inTime(time.Now(), func() bool { return ordered.Load() != nil }))
		s.must(s.refilledInTime(f, *ordered.Load(), holder))
	})
}

// No other host reports a rate. The liar reports a byte a second, takes the move, and never finishes.
func TestARebuildersOwnFigureDoesNotLengthenItsTurn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(100_000)
		holders := s.awaitWhole(f)
		spares := s.spareHosts(holders)
		stop(spares...)
		var ordered atomic.Bool
		front := rpctest.StartOn(t, spares[0].self, s.listen(spares[0]), rpc.ServerOptions{})
		for _, call := range []rpc.Call[api.PingRequest, api.PingReply]{api.Ping, api.PingForMark} {
			call.Handle(front.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
				return api.PingReply{Boot: 1, Free: 1 << 36, Spare: 1, Up: 1}, nil
			})
		}
		api.Rebuild.Handle(front.Server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) {
			ordered.Store(true)
			return rpc.None{}, nil
		})
		api.AwaitRebuild.Handle(front.Server, func(context.Context, rpc.Caller, api.RebuildWait) (api.Progress, error) {
			return api.Progress{}, nil
		})
		holders[0].stop()
		lost := time.Now()
		s.must(inTime(lost, ordered.Load))
		s.addHost()
		s.must(s.refilledInTime(f, lost, holders[0]))
	})
}

// stallAfterNextProof has a host answer one more challenge of a shelf, and returns the time of that once it has come.
func (f front) stallAfterNextProof(shelf group.ShelfID) *atomic.Pointer[time.Time] {
	var proved atomic.Pointer[time.Time]
	api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		if c.Shelf != shelf || proved.CompareAndSwap(nil, new(time.Now())) {
			return api.Prove.Do(ctx, f.client, f.real, c)
		}
		return api.Answer{}, errors.New("not now")
	})
	return &proved
}

// The holder deletes its shelf just after a proof, and never answers another. From just before its
// next challenge it also answers pings for only 15 s in each 285.
func TestAStallerThatIsMostlySilentIsReplacedInTime(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const down, up = 270 * time.Second, 15 * time.Second
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(1000)
		holder := s.awaitWhole(f)[0]
		front := s.putFrontOn(holder)
		time.Sleep(trueDeadline)
		deleted := front.stallAfterNextProof(s.shelfOf(f, 0))
		asleep := func() error {
			if at := deleted.Load(); at != nil {
				if since := time.Since(*at) - (trueDeadline*2/3 - 30*time.Second); since >= 0 && since%(down+up) < down {
					return errors.New("asleep")
				}
			}
			return nil
		}
		front.onPing(func(context.Context, rpc.Caller, *api.PingReply) error { return asleep() })
		api.Echo.Handle(front.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, asleep() })
		s.must(inTime(time.Now(), func() bool { return deleted.Load() != nil }))
		s.must(s.refilledInTime(f, *deleted.Load(), holder))
	})
}

// The holder deletes its shelf just after a proof, never answers another, and answers pings late. The
// storm is another group's lost shelf, which is a long backlog for links as slow as these.
func TestAStallerThatSeemsSlowInAStormIsReplacedInTime(t *testing.T) {
	t.Parallel()
	for name, storm := range map[string]bool{"with no storm": false, "in a storm": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			f, large := s.put(1000), s.put(ownGroup)
			holders, largeGroup := s.awaitWhole(f), s.shelfOf(large, 0).Group
			dead := slices.DeleteFunc(s.awaitWhole(large), func(h *node) bool { return h == holders[0] })[0]
			var staller front
			for _, h := range s.hostsBut(dead) {
				front := s.reportLink(h, 500)
				api.Rebuild.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, o api.RebuildOrder) (rpc.None, error) {
					if label, _ := o.Label.Peek(); label.Shelf.Group == largeGroup && storm {
						return rpc.None{}, rpc.Errorf(rpc.Busy, "busy")
					}
					return api.Rebuild.Do(ctx, front.client, front.real, o)
				})
				if h == holders[0] {
					staller = front
				}
			}
			dead.stop()
			time.Sleep(trueDeadline)
			staller.onPing(func(ctx context.Context, _ rpc.Caller, reply *api.PingReply) error {
				reply.Up = 500
				pause.For(ctx, 3*s.deadline.Beat())
				return nil
			})
			deleted := staller.stallAfterNextProof(s.shelfOf(f, 0))
			s.must(inTime(time.Now(), func() bool { return deleted.Load() != nil }))
			s.must(s.refilledInTime(f, *deleted.Load(), holders[0]))
		})
	}
}

// The links are so slow that the shelf's turn is as long as the deadline. Its first rebuilder is
// honest, and reports a pace at which it would finish just within that turn.
func TestASlowRebuildGetsASecondHostBeforeItsTurnIsOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const size, link = 3 << 20, 20 << 10
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(size)
		holders := s.awaitWhole(f)
		spares := s.spareHosts(holders)
		stop(spares[1:]...)
		for _, h := range holders[1:] {
			s.reportLink(h, link)
		}
		var ordered atomic.Pointer[time.Time]
		slow := s.reportLink(spares[0], link)
		api.Rebuild.Handle(slow.Server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) {
			ordered.CompareAndSwap(nil, new(time.Now()))
			return rpc.None{}, nil
		})
		api.AwaitRebuild.Handle(slow.Server, func(context.Context, rpc.Caller, api.RebuildWait) (api.Progress, error) {
			return api.Progress{Bytes: int64(size / 2 * time.Since(*ordered.Load()).Seconds() / trueDeadline.Seconds())}, nil
		})
		holders[0].stop()
		lost := time.Now()
		s.must(inTime(lost, func() bool { return ordered.Load() != nil }))
		s.addHost()
		s.must(s.refilledInTime(f, lost, holders[0]))
	})
}
