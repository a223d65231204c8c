package members_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// The other keeper's ordinary probes miss the host, since they wait for only two beats.
func TestASlowHostIsNotGoneWhenItsKeeperIsCutOffFromIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(1000)
		slow, delay := s.AwaitWhole(f)[0], s.Deadline.Grace()*7/10
		time.Sleep(2 * s.Deadline.Grace()) // for the group to be sealed
		id := slow.Self.ID()
		itsKeeper := identity.Rank(id[:], []identity.ID{s.Keeper.Self.ID(), s.AddKeeper().Self.ID()})[0]
		var cut atomic.Bool
		front := s.PutFrontOn(slow)
		front.Proxy.Behave(liar.Conduct{Delay: delay})
		api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			return api.Prove.Do(ctx, front.Client, front.Real, c) // The front lacks the second keeper's key.
		})
		front.OnPing(func(ctx context.Context, from rpc.Caller, _ *api.PingReply) error {
			if pause.For(ctx, delay); cut.Load() && from.ID == itsKeeper {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		for _, isCut := range []bool{false, true} {
			cut.Store(isCut)
			for end := time.Now().Add(4 * s.Deadline.Grace()); time.Now().Before(end); time.Sleep(s.Deadline.Beat()) {
				if s.Standing(slow) == api.Gone {
					t.Fatalf("the host is gone; its keeper is cut off: %v", isCut)
				}
			}
		}
	})
}

func TestHostsThatAreMostlyDownLoseTheirSeats(t *testing.T) {
	t.Parallel()
	const down, up = 270 * time.Second, 15 * time.Second
	for name, outage := range map[string]func(*rig.Swarm, *rig.Node) func(){
		"they crash": func(s *rig.Swarm, h *rig.Node) func() {
			return func() { h.Stop(); time.Sleep(down); s.Start(h) }
		},
		"they freeze": func(s *rig.Swarm, h *rig.Node) func() {
			var thaw atomic.Int64
			wait := func(ctx context.Context) error {
				pause.For(ctx, time.Until(time.Unix(0, thaw.Load())))
				return ctx.Err()
			}
			front := s.PutFrontOn(h)
			front.OnPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error { return wait(ctx) })
			api.Echo.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) { return rpc.None{}, wait(ctx) })
			return func() { thaw.Store(time.Now().Add(down).UnixNano()); time.Sleep(down) }
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f := s.Put(1000)
			host := s.AwaitWhole(f)[0]
			goDown := outage(s, host)
			for began := time.Now(); !s.IsWholeWithout(f, host); time.Sleep(up) {
				if goDown(); time.Since(began) > rig.TrueDeadline {
					t.Fatal("the host has its seat after a deadline")
				}
			}
		})
	}
}

func TestADeadHostLosesItsSeatWhileTheKeeperKeepsRestarting(t *testing.T) {
	t.Parallel()
	for _, life := range []time.Duration{2 * time.Minute, 4 * time.Minute} {
		simtest.RunNamed(t, life.String(), func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f := s.Put(1000)
			dead := s.AwaitWhole(f)[0]
			dead.Stop()
			for began := time.Now(); time.Since(began)+life <= rig.TrueDeadline; s.Start(s.Keeper) {
				if time.Sleep(life); s.IsWholeWithout(f, dead) {
					return
				}
				s.Keeper.Stop()
			}
			t.Fatal("the host has its seat after a deadline")
		})
	}
}

// The host serves readers and its keeper for 15 s in each 285, and answers probers all the time.
func TestAHostileHostThatIsMostlySilentLosesItsSeat(t *testing.T) {
	const down, up = 270 * time.Second, 15 * time.Second
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.SealedFile()
		began := time.Now()
		asleep := func() error {
			if time.Since(began)%(down+up) < down {
				return errors.New("asleep")
			}
			return nil
		}
		front.OnPing(func(context.Context, rpc.Caller, *api.PingReply) error { return asleep() })
		front.OnRead(func(context.Context, rpc.Caller) error { return asleep() })
		s.Must(s.RefilledInTime(f, began, host))
	})
}

// The host turns readers away until one has been trying for 270 s, and then serves for 15 s. So it
// serves the last read of every check. It proves its shelf, and answers every ping.
func TestAHostThatServesOnlyTheLastReadOfEachCheckLosesItsSeat(t *testing.T) {
	t.Parallel()
	const down, up = 270 * time.Second, 15 * time.Second
	for name, c := range map[string]struct {
		pingDelay time.Duration
		hangsUp   bool
	}{
		"it refuses":                          {},
		"it refuses, and answers pings late":  {pingDelay: down},
		"it hangs up":                         {hangsUp: true},
		"it hangs up, and answers pings late": {down, true},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f, host, front := s.SealedFile()
			var mu sync.Mutex
			var asked, served time.Time
			turnAway := func(_ context.Context, from rpc.Caller) error {
				mu.Lock()
				defer mu.Unlock()
				switch {
				case time.Since(served) < up:
					return nil
				case from.Class == rpc.Repair: // Or a rebuild that began early could open the 15 s just as a check begins.
				case !asked.After(served):
					asked = time.Now()
				case time.Since(asked) >= down:
					served = time.Now()
					return nil
				}
				if c.hangsUp {
					panic(http.ErrAbortHandler)
				}
				return errors.New("asleep")
			}
			front.OnRead(turnAway)
			api.Echo.Handle(front.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, errors.New("asleep") })
			front.OnPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error {
				pause.For(ctx, c.pingDelay)
				return ctx.Err()
			})
			s.Must(s.RefilledInTime(f, time.Now(), host))
		})
	}
}

// A host that holds each call until it is next awake is never later than an honest host that takes 270 s
// over everything. So both keep their seats, and a reader that needs one must wait for it.
func TestAHostThatKeepsItsSeatByAnsweringLateServesAReaderWithNoTimeout(t *testing.T) {
	t.Parallel()
	const down, up = 270 * time.Second, 15 * time.Second
	for name, delay := range map[string]func(age time.Duration) time.Duration{
		"it is always late":    func(time.Duration) time.Duration { return down },
		"it is seldom on time": func(age time.Duration) time.Duration { return max(0, down-age%(down+up)) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f := s.Put(1000)
			holders := s.AwaitWhole(f)
			time.Sleep(2 * s.Deadline.Grace()) // for the group to be sealed
			front := s.PutFrontOn(holders[0])
			time.Sleep(time.Minute)
			began := time.Now()
			hold := func(ctx context.Context, _ rpc.Caller) error {
				pause.For(ctx, delay(time.Since(began)))
				return ctx.Err()
			}
			front.OnRead(hold)
			front.OnPing(func(ctx context.Context, from rpc.Caller, _ *api.PingReply) error {
				pause.For(ctx, 3*s.Deadline.Beat())
				return hold(ctx, from)
			})
			time.Sleep(7 * (down + up))
			rig.Stop(s.HostsBut(holders[:s.Code.K]...)...)
			var got bytes.Buffer
			if err := s.Client.Get(t.Context(), f.Cid, &got); err != nil || !bytes.Equal(got.Bytes(), f.Data) {
				t.Errorf("the reader got %d bytes: %v", got.Len(), err)
			}
		})
	}
}
