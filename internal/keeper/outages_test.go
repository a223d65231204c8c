package keeper_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// breakLink has a host act as if its link were down while downFor returns some time: pings wait
// until it is back, as on an open connection, and reads and probes fail at once.
func (f front) breakLink(downFor func() time.Duration) {
	f.onPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error {
		pause.For(ctx, downFor())
		return ctx.Err()
	})
	fail := func(context.Context, rpc.Caller) error {
		if downFor() > 0 {
			panic(http.ErrAbortHandler)
		}
		return nil
	}
	f.onRead(fail)
	api.Echo.Handle(f.Server, func(ctx context.Context, from rpc.Caller, _ rpc.None) (rpc.None, error) {
		return rpc.None{}, fail(ctx, from)
	})
}

// outages returns for how much longer something is down that fails now, and at intervals.
func outages(down, up time.Duration) func() time.Duration {
	began := time.Now()
	return func() time.Duration { return max(0, down-time.Since(began)%(down+up)) }
}

// keepsSeat fails if a host is gone or has lost its seat at any time in a span.
func (s *swarm) keepsSeat(f file, h *node, span time.Duration) error {
	for began := time.Now(); time.Since(began) < span; {
		if time.Sleep(time.Minute); s.isWholeWithout(f, h) || s.standing(h) == api.Gone {
			return errors.New("the host has lost its seat")
		}
	}
	return nil
}

func TestAHostWhoseLinkIsUpForHalfTheTimeKeepsItsSeat(t *testing.T) {
	t.Parallel()
	for _, down := range []time.Duration{time.Minute, 2 * time.Minute} {
		simtest.RunNamed(t, down.String(), func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			f, host, front := s.sealedFile()
			front.breakLink(outages(down, down+10*time.Second))
			complain := s.complainOf(f, 0, host)
			for range 30 {
				complain(0)
				s.must(s.keepsSeat(f, host, 3*time.Minute))
			}
		})
	}
}

// No other host could take its seats, so it is read from for as long as its outages last.
func TestAHostThatWasMostlyDownIsNotDismissedForTheReadsThatItMissed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		files := []file{s.put(ownGroup), s.put(ownGroup), s.put(ownGroup), s.put(ownGroup)}
		host := s.awaitWhole(files[0])[0]
		var complaints []func(int64)
		for _, f := range files {
			index := slices.Index(s.awaitWhole(f), host)
			complaints = append(complaints, s.complainOf(f, index, host))
		}
		downFor, end := outages(270*time.Second, 20*time.Second), time.Now().Add(2*trueDeadline)
		s.putFrontOn(host).breakLink(func() time.Duration { return min(downFor(), time.Until(end)) })
		for time.Sleep(2 * s.deadline.Grace()); time.Now().Before(end); time.Sleep(time.Minute) {
			for _, complain := range complaints {
				complain(0)
			}
		}
		if time.Sleep(trueDeadline); s.standing(host) != api.Good || s.anyStatus().SlotsLost > 0 {
			t.Errorf("a deadline after its last outage the host is %v, and %d slots are lost", s.standing(host), s.anyStatus().SlotsLost)
		}
	})
}

// A read that comes at one of the host's good moments ends a check, so how soon it is caught is a matter of chance.
func TestAHostCannotHideFromReadsInShortSilences(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.sealedFile()
		front.breakLink(outages(time.Minute, 5*time.Second))
		complain := s.complainOf(f, 0, host)
		for began := time.Now(); !s.isWholeWithout(f, host); time.Sleep(time.Minute) {
			if complain(0); time.Since(began) > 4*trueDeadline {
				t.Fatal("the host has its seat after four deadlines")
			}
		}
	})
}

func TestAHostThatGoesSilentAtEachReadIsReplacedInTime(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.sealedFile()
		var until atomic.Int64
		asleep := func() error {
			if time.Now().UnixNano() < until.Load() {
				return errors.New("asleep")
			}
			return nil
		}
		front.onPing(func(context.Context, rpc.Caller, *api.PingReply) error { return asleep() })
		api.Echo.Handle(front.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, asleep() })
		front.onRead(func(ctx context.Context, from rpc.Caller) error {
			if from.Class == rpc.Repair {
				return errors.New("no")
			}
			until.Store(time.Now().Add(25 * time.Second).UnixNano())
			pause.For(ctx, 20*time.Second)
			panic(http.ErrAbortHandler)
		})
		s.complainOf(f, 0, host)(0)
		s.must(s.refilledInTime(f, time.Now(), host))
	})
}

// The host's silences are too short to be downtime, and too few for it to be mostly silent.
func TestAHostThatStallsReadsAndIgnoresSomePingsIsReplacedInTime(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.sealedFile()
		time.Sleep(2 * s.deadline.Grace()) // A keeper that is new to a host times its reads in another way.
		front.breakLink(outages(35*time.Second, 25*time.Second))
		api.Echo.Handle(front.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
		front.onRead(func(ctx context.Context, _ rpc.Caller) error { <-ctx.Done(); return ctx.Err() })
		s.complainOf(f, 0, host)(0)
		s.must(s.refilledInTime(f, time.Now().Add(-s.deadline.ProbeInterval()), host)) // A complaint can take that long to come.
	})
}

// refusePingsOf has a host fail the pings of each keeper for which cut reports true.
func (f front) refusePingsOf(cut func(identity.ID) bool) {
	api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		return api.Prove.Do(ctx, f.client, f.real, c) // The front lacks a second keeper's key.
	})
	f.onPing(func(_ context.Context, from rpc.Caller, _ *api.PingReply) error {
		if cut(from.ID) {
			return errors.New("cut")
		}
		return nil
	})
}

// keepersOf adds a second keeper, and returns both: first the one that looks after a host.
func (s *swarm) keepersOf(h *node) []identity.ID {
	id := h.self.ID()
	return identity.Rank(id[:], []identity.ID{s.keeper.self.ID(), s.addKeeper().self.ID()})
}

// The two graces of the unreached hosts end before the dead one is given up. They have only a third of all seats.
func TestHostsThatAreDownDoNotHideThatAKeeperIsCutOffFromOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 6, 10, settings.DefaultDeadline, false)
		holders := s.awaitWhole(s.put(1000))
		time.Sleep(2 * s.deadline.Grace()) // for the group to be sealed
		unreached, dead := holders[:2], holders[2]
		for _, h := range unreached {
			s.putFrontOn(h).refusePingsOf(func(id identity.ID) bool { return id == s.keeper.self.ID() })
		}
		time.Sleep(s.deadline.Grace() * 3 / 2)
		dead.stop()
		time.Sleep(2 * s.deadline.Grace())
		for i, h := range holders {
			if got, want := s.standing(h) == api.Gone, h == dead; got != want {
				t.Errorf("host %d is gone: %v, want %v", i, got, want)
			}
		}
	})
}

func TestAHostKeepsItsSeatWhenItsKeepersPathToItKeepsBreaking(t *testing.T) {
	t.Parallel()
	const down, up = 2 * time.Minute, 20 * time.Second
	simtest.RunNamed(t, "another keeper reaches it", func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.sealedFile()
		keepers, downFor := s.keepersOf(host), outages(down, up)
		front.refusePingsOf(func(id identity.ID) bool { return id == keepers[0] && downFor() > 0 })
		s.must(s.keepsSeat(f, host, 2*trueDeadline))
	})
	simtest.RunNamed(t, "only hosts reach it", func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.sealedFile()
		downFor := outages(down, up)
		front.refusePingsOf(func(id identity.ID) bool { return id == s.keeper.self.ID() && downFor() > 0 })
		s.must(s.keepsSeat(f, host, 2*trueDeadline))
	})
}

func TestAHostIsPassedOnEachTimeThatItsKeeperIsCutOffFromIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.sealedFile()
		var cut atomic.Value
		front.refusePingsOf(func(id identity.ID) bool { return id == cut.Load() })
		for _, keeper := range s.keepersOf(host) {
			cut.Store(keeper)
			s.must(s.keepsSeat(f, host, trueDeadline+s.deadline.Grace()))
		}
	})
}

func TestAHostIsPassedOnAgainSoonAfterItWasPassed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.sealedFile()
		var cut atomic.Value
		front.refusePingsOf(func(id identity.ID) bool { return id == cut.Load() })
		keepers := s.keepersOf(host)
		for turn, graces := range []time.Duration{1, 3, 3} {
			cut.Store(keepers[turn%2])
			s.must(s.keepsSeat(f, host, graces*s.deadline.Grace()))
		}
	})
}

func TestAHostKeepsItsSeatIfItsNewKeeperIsCutOffFromItAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.sealedFile()
		var cut atomic.Value
		front.refusePingsOf(func(id identity.ID) bool { return id == cut.Load() })
		keepers := s.keepersOf(host)
		time.Sleep(time.Minute)
		cut.Store(keepers[0])
		api.Prove.Handle(front.Server, func(ctx context.Context, from rpc.Caller, c api.Challenge) (api.Answer, error) {
			if from.ID == keepers[1] {
				cut.Store(from.ID)
				return api.Answer{}, errors.New("cut")
			}
			return api.Prove.Do(ctx, front.client, front.real, c)
		})
		s.must(s.keepsSeat(f, host, 4*s.deadline.Grace()))
	})
}

// The host ignores each keeper's pings in turn, for just long enough to be passed to the other.
func TestAHostCannotEscapeAVerdictByChangingKeepers(t *testing.T) {
	t.Parallel()
	for name, misbehave := range map[string]func(front){
		"it answers no challenge": func(f front) {
			api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, _ api.Challenge) (api.Answer, error) {
				<-ctx.Done()
				return api.Answer{}, ctx.Err()
			})
		},
		"it serves no reader": func(f front) {
			f.onRead(func(ctx context.Context, _ rpc.Caller) error { <-ctx.Done(); return ctx.Err() })
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			f, host, front := s.sealedFile()
			front.refusePingsOf(func(identity.ID) bool { return false })
			keepers, began, turn := s.keepersOf(host), time.Now(), s.deadline.PassOnAfter()+3*s.deadline.Prompt()
			front.onPing(func(ctx context.Context, from rpc.Caller, _ *api.PingReply) error {
				if from.ID == keepers[time.Since(began)/turn%2] {
					<-ctx.Done()
				}
				return ctx.Err()
			})
			misbehave(front)
			for ; !s.isWholeWithout(f, host); time.Sleep(time.Minute) {
				if time.Since(began) > trueDeadline {
					t.Fatal("the host has its seat after a deadline")
				}
			}
		})
	}
}

// No one keeper's timer runs out before the shelf is replaced.
func TestAHostThatStallsThroughAChangeOfKeeperIsBlamed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.sealedFile()
		api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			<-ctx.Done()
			return api.Answer{}, ctx.Err()
		})
		if !s.restartKeeperUntil(trueDeadline, func() bool { return s.isWholeWithout(f, host) }) {
			t.Fatal("the host has its seat after a deadline")
		}
		if got := s.standing(host); got != api.Slow {
			t.Errorf("it is %v, and so a first choice for new shelves", got)
		}
	})
}

// B1712: their challenges went on timing out, though their silence was excused.
func TestHostsThatAKeeperIsCutOffFromKeepTheirSeatsWhileOthersAreDown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 6, 10, settings.DefaultDeadline, false)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		time.Sleep(2 * s.deadline.Grace()) // for the group to be sealed
		unreached, flapping := holders[:2], holders[2]
		for _, h := range unreached { // The cut comes with the challenge that follows the host's restart.
			front, cut := s.putFrontOn(h), new(atomic.Bool)
			front.refusePingsOf(func(id identity.ID) bool { return id == s.keeper.self.ID() && cut.Load() })
			api.Prove.Handle(front.Server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) {
				cut.Store(true)
				return api.Answer{}, errors.New("no route")
			})
		}
		s.putFrontOn(flapping).breakLink(outages(4*time.Minute, 10*time.Second))
		time.Sleep(7 * s.deadline.Grace() / 2)
		report, err := s.client.Stat(t.Context(), f.cid)
		s.must(err)
		for i, h := range unreached {
			if got := report.Slots[i]; got.Host != h.self.ID() || got.State == "lost" {
				t.Errorf("only the keeper cannot reach its host, and a slot is %+v", got)
			}
		}
	})
}
