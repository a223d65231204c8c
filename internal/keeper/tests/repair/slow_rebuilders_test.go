package repair_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

var badSpares = map[string]func(rig.Front){
	"it fails":          func(f rig.Front) { f.RefuseRebuilds(errors.New("no")) },
	"it answers busy":   func(f rig.Front) { f.RefuseRebuilds(rpc.Errorf(rpc.Busy, "busy")) },
	"it has no spare":   rig.Front.SayBusy,
	"it never finishes": func(f rig.Front) { f.Proxy.Behave(liar.Conduct{Vice: liar.Dawdle}) },
}

func TestAHolderRebuildsItsShelfWhenTheOnlySpareHostDoesNot(t *testing.T) {
	t.Parallel()
	for name, spoil := range badSpares {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f := s.Put(1000)
			holders := s.AwaitWhole(f)
			spares := s.SpareHosts(holders)
			rig.Stop(spares[1:]...)
			spoil(s.PutFrontOn(spares[0]))
			time.Sleep(time.Minute)
			holders[0].Stop()
			s.Erase(holders[0])
			s.Start(holders[0])
			s.Must(rig.InTime(time.Now(), func() bool { return len(s.ShelvesOn(holders[0])) > 0 && s.IsWholeWithout(f) }))
		})
	}
}

// The honest host that is free shares a machine with another of the file's hosts.
func TestASeatDoesNotWaitForTheBestPlacedHost(t *testing.T) {
	t.Parallel()
	for name, spoil := range badSpares {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			s.StartFullHosts(s.Network.Anyone) // as witnesses
			rig.Stop(s.Hosts...)
			s.Hosts = nil
			addOn := func(machine byte) *rig.Node {
				s.AddHost()
				h := s.Hosts[len(s.Hosts)-1]
				h.Stop()
				h.Source = netip.AddrFrom4([4]byte{127, 0, machine, 1})
				h.Addr = net.JoinHostPort(h.Source.String(), "0")
				return s.Start(h)
			}
			for machine := range byte(4) {
				addOn(machine + 1)
			}
			time.Sleep(2 * s.Deadline.Grace())
			f := s.Put(1000)
			s.AwaitWhole(f)
			addOn(2)
			best := addOn(5)
			spoil(s.PutFrontOn(best))
			c := rpc.NewClient(best.Self, rpc.ClientOptions{Dial: s.DialFrom(best.Source)})
			defer c.Close()
			s.Join(c, api.JoinRequest{Addr: best.Addr})
			time.Sleep(2 * s.Deadline.Grace())

			s.Hosts[0].Stop()
			s.Must(s.RefilledInTime(f, time.Now(), s.Hosts[0]))
		})
	}
}

// Only two rebuilds may read from a file's last k slots, and both go to hosts that never finish.
func TestTwoRebuildersDoNotHoldAFileAtItsLastKSlots(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		spares := s.SpareHosts(holders)
		for _, h := range spares[:2] {
			s.Corrupt(h, liar.Conduct{Vice: liar.Dawdle})
		}
		rig.Stop(spares[2], holders[0], holders[1])
		lost := time.Now()
		time.Sleep(s.Deadline.Grace() + time.Minute)
		s.AddHost()
		s.AddHost()
		s.Must(s.RefilledInTime(f, lost, holders[:2]...))
	})
}

// The holder fails a proof of its packing list, and so is asked to repair its own shelf. It takes
// nearly as long over each step as it may, and then says that it has only one file of two.
func TestAHolderThatRepairsForEverIsReplaced(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const idleFor, answerAfter, buildFor = 9 * time.Minute, 270 * time.Second, 870 * time.Second
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		s.Put(1000)
		f := s.Put(1000)
		holder := s.AwaitWhole(f)[0]
		time.Sleep(2 * s.Deadline.Grace()) // for the group to be sealed

		var mu sync.Mutex
		var began, idleUntil time.Time
		var holes []int64
		var ordered atomic.Pointer[time.Time]
		front := s.PutFrontOn(holder)
		front.OnPing(func(_ context.Context, _ rpc.Caller, reply *api.PingReply) error {
			mu.Lock()
			defer mu.Unlock()
			if time.Now().Before(idleUntil) {
				reply.Spare = 0
			}
			return nil
		})
		api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			a, err := api.Prove.Do(ctx, front.Client, front.Real, c)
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
		s.Must(rig.InTime(time.Now(), func() bool { return ordered.Load() != nil }))
		s.Must(s.RefilledInTime(f, *ordered.Load(), holder))
	})
}

// No other host reports a rate. The liar reports a byte a second, takes the move, and never finishes.
func TestARebuildersOwnFigureDoesNotLengthenItsTurn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(100_000)
		holders := s.AwaitWhole(f)
		spares := s.SpareHosts(holders)
		rig.Stop(spares...)
		var ordered atomic.Bool
		front := rpctest.StartOn(t, spares[0].Self, s.Listen(spares[0]), rpc.ServerOptions{})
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
		holders[0].Stop()
		lost := time.Now()
		s.Must(rig.InTime(lost, ordered.Load))
		s.AddHost()
		s.Must(s.RefilledInTime(f, lost, holders[0]))
	})
}

// The holder deletes its shelf just after a proof, and never answers another. From just before its
// next challenge it also answers pings for only 15 s in each 285.
func TestAStallerThatIsMostlySilentIsReplacedInTime(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const down, up = 270 * time.Second, 15 * time.Second
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(1000)
		holder := s.AwaitWhole(f)[0]
		front := s.PutFrontOn(holder)
		time.Sleep(rig.TrueDeadline)
		deleted := front.StallAfterNextProof(s.ShelfOf(f, 0))
		asleep := func() error {
			if at := deleted.Load(); at != nil {
				if since := time.Since(*at) - (rig.TrueDeadline*2/3 - 30*time.Second); since >= 0 && since%(down+up) < down {
					return errors.New("asleep")
				}
			}
			return nil
		}
		front.OnPing(func(context.Context, rpc.Caller, *api.PingReply) error { return asleep() })
		api.Echo.Handle(front.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, asleep() })
		s.Must(rig.InTime(time.Now(), func() bool { return deleted.Load() != nil }))
		s.Must(s.RefilledInTime(f, *deleted.Load(), holder))
	})
}

// The holder deletes its shelf just after a proof, never answers another, and answers pings late. The
// storm is another group's lost shelf, which is a long backlog for links as slow as these.
func TestAStallerThatSeemsSlowInAStormIsReplacedInTime(t *testing.T) {
	t.Parallel()
	for name, storm := range map[string]bool{"with no storm": false, "in a storm": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f, large := s.Put(1000), s.Put(rig.OwnGroup)
			holders, largeGroup := s.AwaitWhole(f), s.ShelfOf(large, 0).Group
			dead := slices.DeleteFunc(s.AwaitWhole(large), func(h *rig.Node) bool { return h == holders[0] })[0]
			var staller rig.Front
			for _, h := range s.HostsBut(dead) {
				front := reportLink(s, h, 500)
				api.Rebuild.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, o api.RebuildOrder) (rpc.None, error) {
					if label, _ := o.Label.Peek(); label.Shelf.Group == largeGroup && storm {
						return rpc.None{}, rpc.Errorf(rpc.Busy, "busy")
					}
					return api.Rebuild.Do(ctx, front.Client, front.Real, o)
				})
				if h == holders[0] {
					staller = front
				}
			}
			dead.Stop()
			time.Sleep(rig.TrueDeadline)
			staller.OnPing(func(ctx context.Context, _ rpc.Caller, reply *api.PingReply) error {
				reply.Up = 500
				pause.For(ctx, 3*s.Deadline.Beat())
				return nil
			})
			deleted := staller.StallAfterNextProof(s.ShelfOf(f, 0))
			s.Must(rig.InTime(time.Now(), func() bool { return deleted.Load() != nil }))
			s.Must(s.RefilledInTime(f, *deleted.Load(), holders[0]))
		})
	}
}

// The links are so slow that the shelf's turn is as long as the deadline. Its first rebuilder is
// honest, and reports a pace at which it would finish just within that turn.
func TestASlowRebuildGetsASecondHostBeforeItsTurnIsOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const size, link = 3 << 20, 20 << 10
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(size)
		holders := s.AwaitWhole(f)
		spares := s.SpareHosts(holders)
		rig.Stop(spares[1:]...)
		for _, h := range holders[1:] {
			reportLink(s, h, link)
		}
		var ordered atomic.Pointer[time.Time]
		slow := reportLink(s, spares[0], link)
		api.Rebuild.Handle(slow.Server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) {
			ordered.CompareAndSwap(nil, new(time.Now()))
			return rpc.None{}, nil
		})
		api.AwaitRebuild.Handle(slow.Server, func(context.Context, rpc.Caller, api.RebuildWait) (api.Progress, error) {
			return api.Progress{Bytes: int64(size / 2 * time.Since(*ordered.Load()).Seconds() / rig.TrueDeadline.Seconds())}, nil
		})
		holders[0].Stop()
		lost := time.Now()
		s.Must(rig.InTime(lost, func() bool { return ordered.Load() != nil }))
		s.AddHost()
		s.Must(s.RefilledInTime(f, lost, holders[0]))
	})
}
