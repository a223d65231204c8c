package proofs_test

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

func TestAHostThatStallsLosesItsSeatWhileTheKeeperKeepsRestarting(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(rig.Front){
		"proofs": func(f rig.Front) { f.Proxy.Behave(liar.Conduct{Vice: liar.Stall}) },
		"reads": func(f rig.Front) {
			api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				<-ctx.Done()
				return ctx.Err()
			})
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f, holder, front := s.SealedFile()
			stall(front)
			if !s.RestartKeeperUntil(rig.TrueDeadline, func() bool { return s.IsWholeWithout(f, holder) }) {
				t.Error("the host has its seat after a deadline")
			}
		})
	}
}

// A keeper opens only a few challenges at once on a host that it does not know to stall.
func TestAHostThatStallsOnManyShelvesLosesThemAllWhileTheKeeperKeepsRestarting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 5, settings.DefaultDeadline, false)
		var files []rig.File
		for range 40 { // A restart ends the open groups, so each file has its own.
			files = append(files, s.Put(1000))
			s.Keeper.Stop()
			s.Start(s.Keeper)
		}
		holder := s.AwaitWhole(files[0])[0]
		time.Sleep(2 * s.Deadline.Grace())
		s.Corrupt(holder, liar.Conduct{Vice: liar.Stall})
		kept := func(f rig.File) bool { return !s.IsWholeWithout(f, holder) }
		if !s.RestartKeeperUntil(rig.TrueDeadline, func() bool { return !slices.ContainsFunc(files, kept) }) {
			t.Error("the host has seats after a deadline")
		}
	})
}

// The keeper never stays for the end of a check, nor for any answer of the slower host.
func TestASlowHostKeepsItsSeatWhileTheKeeperKeepsRestarting(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{time.Minute, 210 * time.Second} {
		simtest.RunNamed(t, delay.String(), func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f, holder, front := s.SealedFile()
			front.Proxy.Behave(liar.Conduct{Delay: delay})
			if s.RestartKeeperUntil(rig.TrueDeadline, func() bool { return s.IsWholeWithout(f, holder) }) {
				t.Error("the host has lost its seat")
			}
		})
	}
}

func TestADeadHostsSilenceKeepsItsDateWhileTheKeeperKeepsRestarting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		s.AwaitWhole(s.Put(1000))[0].Stop()
		for range 2 {
			s.Keeper.Stop()
			time.Sleep(s.Deadline.Unobserved()) // so that the grace begins again
			s.Start(s.Keeper)
			time.Sleep(s.Deadline.Grace() * 13 / 20)
		}
		if r := s.AnyStatus(); !rig.Warns(r, "have not been declared gone") {
			t.Errorf("after two graces the warnings are %q", r.Warnings)
		}
	})
}

func TestASilenceKeepsItsDateIfTheKeeperRestartsSoonAfterItBegins(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		holders := s.AwaitWhole(s.Put(1000))
		time.Sleep(rig.TrueDeadline) // A keeper that has had a host for long writes seldom.
		holders[0].Stop()
		lost := time.Now()
		time.Sleep(s.Deadline.Move())
		s.Keeper.Stop()
		s.Start(s.Keeper)
		time.Sleep(s.Deadline.Move())
		if age := s.AnyStatus().OldestLoss; age < (time.Since(lost) - s.Deadline.Prompt()).Seconds() {
			t.Errorf("%v after the loss, it is %.0f s old", time.Since(lost), age)
		}
	})
}

// No other host could take the seat, so the loss grows old.
func TestAHostThatIsMostlyDownStaysGoneAndItsLossKeepsItsDate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const down, up = 270 * time.Second, 15 * time.Second
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		holders := s.AwaitWhole(s.Put(1000))
		for _, h := range s.SpareHosts(holders) {
			s.Corrupt(h, liar.Conduct{Vice: liar.Dawdle})
		}
		host, wasGone, began := holders[0], false, time.Now()
		for time.Since(began) < rig.TrueDeadline {
			host.Stop()
			time.Sleep(down)
			s.Start(host)
			time.Sleep(up)
			gone := s.Standing(host) == api.Gone
			if wasGone && !gone {
				t.Fatalf("it is %v again after %v", s.Standing(host), time.Since(began))
			}
			wasGone = gone
		}
		if age := s.AnyStatus().OldestLoss; !wasGone || age < rig.TrueDeadline.Seconds() {
			t.Errorf("it is %v, and the oldest loss is %v s old", s.Standing(host), age)
		}
	})
}

// The holder goes silent as it is challenged, and then takes some time over the answer. Its shelf
// is rebuilt once the grace is over, and it keeps the seat if it answers soon enough after that.
func TestAHolderThatAnswersBeforeItIsReplacedKeepsItsSeat(t *testing.T) {
	t.Parallel()
	const away = 280 * time.Second
	for answerAfter, keeps := range map[time.Duration]bool{away + 2*time.Minute: true, away + 4*time.Minute: false} {
		simtest.RunNamed(t, answerAfter.String(), func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f, holder, front := s.SealedFile()
			spares := s.SpareHosts(s.AwaitWhole(f))
			var asked atomic.Pointer[time.Time]
			front.OnPing(func(context.Context, rpc.Caller, *api.PingReply) error {
				if at := asked.Load(); at != nil && time.Since(*at) < away {
					return errors.New("away")
				}
				return nil
			})
			api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				asked.CompareAndSwap(nil, new(time.Now()))
				pause.For(ctx, time.Until(asked.Load().Add(answerAfter)))
				return api.Prove.Do(ctx, front.Client, front.Real, c)
			})
			s.Must(rig.InTime(time.Now(), func() bool { return asked.Load() != nil }))
			time.Sleep(time.Until(asked.Load().Add(s.Deadline.Grace() + time.Minute)))
			if !slices.ContainsFunc(spares, func(h *rig.Node) bool { return len(s.ShelvesOn(h)) > 0 }) {
				t.Error("the shelf has not been rebuilt")
			}
			time.Sleep(2 * s.Deadline.Grace())
			if got := s.AwaitWhole(f)[0] == holder; got != keeps {
				t.Errorf("that it has its seat is %v", got)
			}
		})
	}
}

func TestAHostThatServesOnlyItsKeepersAddressLosesItsSeat(t *testing.T) {
	t.Parallel()
	for name, accomplice := range map[string]bool{"alone": false, "with an accomplice": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f, holder, front := s.SealedFile()
			holders := s.Holders(f)
			for i, h := range s.HostsBut(holder) {
				h.Stop()
				h.Source = netip.AddrFrom4([4]byte{127, 0, byte(i + 1), 1})
				s.Start(h)
			}
			if accomplice {
				s.PutFrontOn(holders[1]).ReportReads(api.Served)
			}
			var refused atomic.Bool
			front.OnRead(func(_ context.Context, from rpc.Caller) error {
				if from.IP == simtest.Loopback {
					return nil
				}
				refused.Store(true)
				return errors.New("no")
			})
			if err := s.RefilledInTime(f, time.Now(), holder); accomplice {
				knownbug.Shows(t, "B172", err)
			} else if s.Must(err); !refused.Load() {
				t.Error("no other host tried to read from it")
			}
		})
	}
}

func TestLiarsWithAllOfAGroupsSpareSeatsCannotEvictAnHonestHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		for _, h := range s.HostsBut(holders[:2]...) {
			s.PutFrontOn(h).ReportReads(api.Withheld)
		}
		s.Must(s.KeepsSeat(f, holders[0], 3*rig.TrueDeadline))
	})
}

func TestALostShelfIsRebuiltOnTheOnlyFreeHostThoughItAnswersLate(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"the keeper runs on": false, "it keeps restarting": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartSwarmOf(t, 4, 5, settings.DefaultDeadline, false)
			f := s.Put(1000)
			holders := s.AwaitWhole(f)
			slow := s.SpareHosts(holders)[0]
			time.Sleep(2 * s.Deadline.Grace())
			s.Corrupt(slow, liar.Conduct{Delay: 2 * time.Minute})
			holders[0].Stop()
			moved := func() bool {
				return slices.ContainsFunc(s.AnyStatus().Hosts, func(h api.HostReport) bool { return h.ID == slow.Self.ID() && h.Shelves > 0 })
			}
			if restarts {
				if !s.RestartKeeperUntil(rig.TrueDeadline, moved) {
					t.Error("the seat has not moved after a deadline")
				}
			} else if time.Sleep(rig.TrueDeadline); !moved() {
				t.Error("the seat has not moved after a deadline")
			}
		})
	}
}
