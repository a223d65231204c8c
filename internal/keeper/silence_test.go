package keeper_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// trueDeadline is for tests whose figures are those of the README.
const trueDeadline = time.Duration(settings.DefaultDeadline)

// onPing has f called before each ping is answered, with the reply, which it may change or withhold.
func (f front) onPing(edit func(context.Context, rpc.Caller, *api.PingReply) error) {
	for _, call := range []rpc.Call[api.PingRequest, api.PingReply]{api.Ping, api.PingForMark} {
		call.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.PingRequest) (api.PingReply, error) {
			reply, err := call.Do(ctx, f.client, f.real, req)
			if err == nil {
				err = edit(ctx, from, &reply)
			}
			return reply, err
		})
	}
}

// isWholeWithout reports whether every slot of f is held, by others than those named.
func (s *swarm) isWholeWithout(f file, without ...*node) bool {
	return !slices.ContainsFunc(s.holders(f), func(h *node) bool { return h == nil || slices.Contains(without, h) })
}

// The other keeper's ordinary probes miss the host, since they wait for only two beats.
func TestASlowHostIsNotGoneWhenItsKeeperIsCutOffFromIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(1000)
		slow, delay := s.awaitWhole(f)[0], s.deadline.Grace()*7/10
		time.Sleep(2 * s.deadline.Grace()) // for the group to be sealed
		id := slow.self.ID()
		itsKeeper := identity.Rank(id[:], []identity.ID{s.keeper.self.ID(), s.addKeeper().self.ID()})[0]
		var cut atomic.Bool
		front := s.putFrontOn(slow)
		front.proxy.Behave(liar.Conduct{Delay: delay})
		api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			return api.Prove.Do(ctx, front.client, front.real, c) // The front lacks the second keeper's key.
		})
		front.onPing(func(ctx context.Context, from rpc.Caller, _ *api.PingReply) error {
			if pause.For(ctx, delay); cut.Load() && from.ID == itsKeeper {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		for _, isCut := range []bool{false, true} {
			cut.Store(isCut)
			for end := time.Now().Add(4 * s.deadline.Grace()); time.Now().Before(end); time.Sleep(s.deadline.Beat()) {
				if s.standing(slow) == api.Gone {
					t.Fatalf("the host is gone; its keeper is cut off: %v", isCut)
				}
			}
		}
	})
}

// A ping that is refused must not make the wait for another count as downtime, nor one that is
// lost look like a grace of silence.
func TestASlowHostIsNotGoneWhenAFewOfItsPingsFail(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(context.Context){
		"they are refused": func(context.Context) {},
		"they are lost":    func(ctx context.Context) { <-ctx.Done() },
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := newSwarmWith(t, settings.DefaultDeadline)
				slow, delay := s.awaitWhole(s.put(1000))[0], s.deadline.Grace()*7/10
				time.Sleep(2 * s.deadline.Grace()) // for the group to be sealed
				front := s.putFrontOn(slow)
				front.proxy.Behave(liar.Conduct{Delay: delay})
				var pings atomic.Int64
				front.onPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error {
					if pings.Add(1)%7 == 0 {
						fail(ctx)
						return context.Canceled
					}
					pause.For(ctx, delay)
					return ctx.Err()
				})
				var robbed error
				for began := time.Now(); robbed == nil && time.Since(began) < 100*s.deadline.Grace(); time.Sleep(s.deadline.Beat()) {
					if s.standing(slow) == api.Gone {
						robbed = fmt.Errorf("the host is gone after %v", time.Since(began))
					}
				}
				if robbed != nil {
					t.Error(robbed)
				}
			})
		})
	}
}

func TestHostsThatAreMostlyDownLoseTheirSeats(t *testing.T) {
	t.Parallel()
	const down, up = 270 * time.Second, 15 * time.Second
	for name, outage := range map[string]func(*swarm, *node) func(){
		"they crash": func(s *swarm, h *node) func() {
			return func() { h.stop(); time.Sleep(down); s.start(h) }
		},
		"they freeze": func(s *swarm, h *node) func() {
			var thaw atomic.Int64
			wait := func(ctx context.Context) error {
				pause.For(ctx, time.Until(time.Unix(0, thaw.Load())))
				return ctx.Err()
			}
			front := s.putFrontOn(h)
			front.onPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error { return wait(ctx) })
			api.Echo.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) { return rpc.None{}, wait(ctx) })
			return func() { thaw.Store(time.Now().Add(down).UnixNano()); time.Sleep(down) }
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			f := s.put(1000)
			host := s.awaitWhole(f)[0]
			goDown := outage(s, host)
			for began := time.Now(); !s.isWholeWithout(f, host); time.Sleep(up) {
				if goDown(); time.Since(began) > trueDeadline {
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
			s := newSwarmWith(t, settings.DefaultDeadline)
			f := s.put(1000)
			dead := s.awaitWhole(f)[0]
			dead.stop()
			for began := time.Now(); time.Since(began)+life <= trueDeadline; s.start(s.keeper) {
				if time.Sleep(life); s.isWholeWithout(f, dead) {
					return
				}
				s.keeper.stop()
			}
			t.Fatal("the host has its seat after a deadline")
		})
	}
}

// The host serves readers and its keeper for 15 s in each 285, and answers probers all the time.
func TestAHostileHostThatIsMostlySilentLosesItsSeat(t *testing.T) {
	const down, up = 270 * time.Second, 15 * time.Second
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.sealedFile()
		began := time.Now()
		asleep := func() error {
			if time.Since(began)%(down+up) < down {
				return errors.New("asleep")
			}
			return nil
		}
		front.onPing(func(context.Context, rpc.Caller, *api.PingReply) error { return asleep() })
		front.onRead(func(context.Context, rpc.Caller) error { return asleep() })
		s.must(s.refilledInTime(f, began, host))
	})
}

// onRead has f called before each read is served, which it may delay or refuse.
func (f front) onRead(allow func(context.Context, rpc.Caller) error) {
	api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
		if err := allow(ctx, from); err != nil {
			return err
		}
		return f.read(ctx, from, req, w)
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
			s := newSwarmWith(t, settings.DefaultDeadline)
			f, host, front := s.sealedFile()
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
			front.onRead(turnAway)
			api.Echo.Handle(front.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, errors.New("asleep") })
			front.onPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error {
				pause.For(ctx, c.pingDelay)
				return ctx.Err()
			})
			s.must(s.refilledInTime(f, time.Now(), host))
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
			s := newSwarmWith(t, settings.DefaultDeadline)
			f := s.put(1000)
			holders := s.awaitWhole(f)
			time.Sleep(2 * s.deadline.Grace()) // for the group to be sealed
			front := s.putFrontOn(holders[0])
			time.Sleep(time.Minute)
			began := time.Now()
			hold := func(ctx context.Context, _ rpc.Caller) error {
				pause.For(ctx, delay(time.Since(began)))
				return ctx.Err()
			}
			front.onRead(hold)
			front.onPing(func(ctx context.Context, from rpc.Caller, _ *api.PingReply) error {
				pause.For(ctx, 3*s.deadline.Beat())
				return hold(ctx, from)
			})
			time.Sleep(7 * (down + up))
			stop(s.hostsBut(holders[:s.code.K]...)...)
			var got bytes.Buffer
			if err := s.client.Get(t.Context(), f.cid, &got); err != nil || !bytes.Equal(got.Bytes(), f.data) {
				t.Errorf("the reader got %d bytes: %v", got.Len(), err)
			}
		})
	}
}
