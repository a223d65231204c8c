package members_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// outages returns for how much longer something is down that fails now, and at intervals.
func outages(down, up time.Duration) func() time.Duration {
	began := time.Now()
	return func() time.Duration { return max(0, down-time.Since(began)%(down+up)) }
}

func TestAHostWhoseLinkIsUpForHalfTheTimeKeepsItsSeat(t *testing.T) {
	t.Parallel()
	for _, down := range []time.Duration{time.Minute, 2 * time.Minute} {
		simtest.RunNamed(t, down.String(), func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f, host, front := s.SealedFile()
			front.BreakLink(outages(down, down+10*time.Second))
			complain := s.ComplainOf(f, 0, host)
			for range 30 {
				complain(0)
				s.Must(s.KeepsSeat(f, host, 3*time.Minute))
			}
		})
	}
}

// No other host could take its seats, so it is read from for as long as its outages last.
func TestAHostThatWasMostlyDownIsNotDismissedForTheReadsThatItMissed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		files := []rig.File{s.Put(rig.OwnGroup), s.Put(rig.OwnGroup), s.Put(rig.OwnGroup), s.Put(rig.OwnGroup)}
		host := s.AwaitWhole(files[0])[0]
		var complaints []func(int64)
		for _, f := range files {
			index := slices.Index(s.AwaitWhole(f), host)
			complaints = append(complaints, s.ComplainOf(f, index, host))
		}
		downFor, end := outages(270*time.Second, 20*time.Second), time.Now().Add(2*rig.TrueDeadline)
		s.PutFrontOn(host).BreakLink(func() time.Duration { return min(downFor(), time.Until(end)) })
		for time.Sleep(2 * s.Deadline.Grace()); time.Now().Before(end); time.Sleep(time.Minute) {
			for _, complain := range complaints {
				complain(0)
			}
		}
		if time.Sleep(rig.TrueDeadline); s.Standing(host) != api.Good || s.AnyStatus().SlotsLost > 0 {
			t.Errorf("a deadline after its last outage the host is %v, and %d slots are lost", s.Standing(host), s.AnyStatus().SlotsLost)
		}
	})
}

// A read that comes at one of the host's good moments ends a check, so how soon it is caught is a matter of chance.
func TestAHostCannotHideFromReadsInShortSilences(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.SealedFile()
		front.BreakLink(outages(time.Minute, 5*time.Second))
		complain := s.ComplainOf(f, 0, host)
		for began := time.Now(); !s.IsWholeWithout(f, host); time.Sleep(time.Minute) {
			if complain(0); time.Since(began) > 4*rig.TrueDeadline {
				t.Fatal("the host has its seat after four deadlines")
			}
		}
	})
}

func TestAHostThatGoesSilentAtEachReadIsReplacedInTime(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.SealedFile()
		var until atomic.Int64
		asleep := func() error {
			if time.Now().UnixNano() < until.Load() {
				return errors.New("asleep")
			}
			return nil
		}
		front.OnPing(func(context.Context, rpc.Caller, *api.PingReply) error { return asleep() })
		api.Echo.Handle(front.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, asleep() })
		front.OnRead(func(ctx context.Context, from rpc.Caller) error {
			if from.Class == rpc.Repair {
				return errors.New("no")
			}
			until.Store(time.Now().Add(25 * time.Second).UnixNano())
			pause.For(ctx, 20*time.Second)
			panic(http.ErrAbortHandler)
		})
		s.ComplainOf(f, 0, host)(0)
		s.Must(s.RefilledInTime(f, time.Now(), host))
	})
}

// The host's silences are too short to be downtime, and too few for it to be mostly silent.
func TestAHostThatStallsReadsAndIgnoresSomePingsIsReplacedInTime(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.SealedFile()
		time.Sleep(2 * s.Deadline.Grace()) // A keeper that is new to a host times its reads in another way.
		front.BreakLink(outages(35*time.Second, 25*time.Second))
		api.Echo.Handle(front.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
		front.OnRead(func(ctx context.Context, _ rpc.Caller) error { <-ctx.Done(); return ctx.Err() })
		s.ComplainOf(f, 0, host)(0)
		s.Must(s.RefilledInTime(f, time.Now().Add(-s.Deadline.ProbeInterval()), host)) // A complaint can take that long to come.
	})
}

// keepersOf adds a second keeper, and returns both: first the one that looks after a host.
func keepersOf(s *rig.Swarm, h *rig.Node) []identity.ID {
	id := h.Self.ID()
	return identity.Rank(id[:], []identity.ID{s.Keeper.Self.ID(), s.AddKeeper().Self.ID()})
}

// The two graces of the unreached hosts end before the dead one is given up. They have only a third of all seats.
func TestHostsThatAreDownDoNotHideThatAKeeperIsCutOffFromOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 6, 10, settings.DefaultDeadline, false)
		holders := s.AwaitWhole(s.Put(1000))
		time.Sleep(2 * s.Deadline.Grace()) // for the group to be sealed
		unreached, dead := holders[:2], holders[2]
		for _, h := range unreached {
			s.PutFrontOn(h).RefusePingsOf(func(id identity.ID) bool { return id == s.Keeper.Self.ID() })
		}
		time.Sleep(s.Deadline.Grace() * 3 / 2)
		dead.Stop()
		time.Sleep(2 * s.Deadline.Grace())
		for i, h := range holders {
			if got, want := s.Standing(h) == api.Gone, h == dead; got != want {
				t.Errorf("host %d is gone: %v, want %v", i, got, want)
			}
		}
	})
}

func TestAHostKeepsItsSeatWhenItsKeepersPathToItKeepsBreaking(t *testing.T) {
	t.Parallel()
	const down, up = 2 * time.Minute, 20 * time.Second
	simtest.RunNamed(t, "another keeper reaches it", func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.SealedFile()
		keepers, downFor := keepersOf(s, host), outages(down, up)
		front.RefusePingsOf(func(id identity.ID) bool { return id == keepers[0] && downFor() > 0 })
		s.Must(s.KeepsSeat(f, host, 2*rig.TrueDeadline))
	})
	simtest.RunNamed(t, "only hosts reach it", func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.SealedFile()
		downFor := outages(down, up)
		front.RefusePingsOf(func(id identity.ID) bool { return id == s.Keeper.Self.ID() && downFor() > 0 })
		s.Must(s.KeepsSeat(f, host, 2*rig.TrueDeadline))
	})
}

func TestAHostIsPassedOnEachTimeThatItsKeeperIsCutOffFromIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.SealedFile()
		var cut atomic.Value
		front.RefusePingsOf(func(id identity.ID) bool { return id == cut.Load() })
		for _, keeper := range keepersOf(s, host) {
			cut.Store(keeper)
			s.Must(s.KeepsSeat(f, host, rig.TrueDeadline+s.Deadline.Grace()))
		}
	})
}

func TestAHostIsPassedOnAgainSoonAfterItWasPassed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.SealedFile()
		var cut atomic.Value
		front.RefusePingsOf(func(id identity.ID) bool { return id == cut.Load() })
		keepers := keepersOf(s, host)
		for turn, graces := range []time.Duration{1, 3, 3} {
			cut.Store(keepers[turn%2])
			s.Must(s.KeepsSeat(f, host, graces*s.Deadline.Grace()))
		}
	})
}

func TestAHostKeepsItsSeatIfItsNewKeeperIsCutOffFromItAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.SealedFile()
		var cut atomic.Value
		front.RefusePingsOf(func(id identity.ID) bool { return id == cut.Load() })
		keepers := keepersOf(s, host)
		time.Sleep(time.Minute)
		cut.Store(keepers[0])
		api.Prove.Handle(front.Server, func(ctx context.Context, from rpc.Caller, c api.Challenge) (api.Answer, error) {
			if from.ID == keepers[1] {
				cut.Store(from.ID)
				return api.Answer{}, errors.New("cut")
			}
			return api.Prove.Do(ctx, front.Client, front.Real, c)
		})
		s.Must(s.KeepsSeat(f, host, 4*s.Deadline.Grace()))
	})
}

// The host ignores each keeper's pings in turn, for just long enough to be passed to the other.
func TestAHostCannotEscapeAVerdictByChangingKeepers(t *testing.T) {
	t.Parallel()
	for name, misbehave := range map[string]func(rig.Front){
		"it answers no challenge": func(f rig.Front) {
			api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, _ api.Challenge) (api.Answer, error) {
				<-ctx.Done()
				return api.Answer{}, ctx.Err()
			})
		},
		"it serves no reader": func(f rig.Front) {
			f.OnRead(func(ctx context.Context, _ rpc.Caller) error { <-ctx.Done(); return ctx.Err() })
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f, host, front := s.SealedFile()
			front.RefusePingsOf(func(identity.ID) bool { return false })
			keepers, began, turn := keepersOf(s, host), time.Now(), s.Deadline.PassOnAfter()+3*s.Deadline.Prompt()
			front.OnPing(func(ctx context.Context, from rpc.Caller, _ *api.PingReply) error {
				if from.ID == keepers[time.Since(began)/turn%2] {
					<-ctx.Done()
				}
				return ctx.Err()
			})
			misbehave(front)
			for ; !s.IsWholeWithout(f, host); time.Sleep(time.Minute) {
				if time.Since(began) > rig.TrueDeadline {
					t.Fatal("the host has its seat after a deadline")
				}
			}
		})
	}
}

// No one keeper's timer runs out before the shelf is replaced.
func TestAHostThatStallsThroughAChangeOfKeeperIsBlamed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f, host, front := s.SealedFile()
		api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			<-ctx.Done()
			return api.Answer{}, ctx.Err()
		})
		if !s.RestartKeeperUntil(rig.TrueDeadline, func() bool { return s.IsWholeWithout(f, host) }) {
			t.Fatal("the host has its seat after a deadline")
		}
		if got := s.Standing(host); got != api.Slow {
			t.Errorf("it is %v, and so a first choice for new shelves", got)
		}
	})
}

// B1712: their challenges went on timing out, though their silence was excused.
func TestHostsThatAKeeperIsCutOffFromKeepTheirSeatsWhileOthersAreDown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 6, 10, settings.DefaultDeadline, false)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		time.Sleep(2 * s.Deadline.Grace()) // for the group to be sealed
		unreached, flapping := holders[:2], holders[2]
		for _, h := range unreached { // The cut comes with the challenge that follows the host's restart.
			front, cut := s.PutFrontOn(h), new(atomic.Bool)
			front.RefusePingsOf(func(id identity.ID) bool { return id == s.Keeper.Self.ID() && cut.Load() })
			api.Prove.Handle(front.Server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) {
				cut.Store(true)
				return api.Answer{}, errors.New("no route")
			})
		}
		s.PutFrontOn(flapping).BreakLink(outages(4*time.Minute, 10*time.Second))
		time.Sleep(7 * s.Deadline.Grace() / 2)
		report, err := s.Client.Stat(t.Context(), f.Cid)
		s.Must(err)
		for i, h := range unreached {
			if got := report.Slots[i]; got.Host != h.Self.ID() || got.State == "lost" {
				t.Errorf("only the keeper cannot reach its host, and a slot is %+v", got)
			}
		}
	})
}
