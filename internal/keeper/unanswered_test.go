package keeper_test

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
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// sealedFile returns a file whose group is sealed, and a front on its first holder.
func (s *swarm) sealedFile() (file, *node, front) {
	f := s.put(1000)
	holder := s.awaitWhole(f)[0]
	time.Sleep(2 * s.deadline.Grace())
	front := s.putFrontOn(holder)
	time.Sleep(time.Minute)
	return f, holder, front
}

// restartKeeperUntil never lets the keeper run for a grace. It reports whether something happens within a time.
func (s *swarm) restartKeeperUntil(limit time.Duration, happened func() bool) bool {
	life := s.deadline.Grace() * 6 / 10
	for began := time.Now(); time.Since(began)+life <= limit; {
		s.keeper.stop()
		s.start(s.keeper)
		if time.Sleep(life); happened() {
			return true
		}
	}
	return false
}

func TestAHostThatStallsLosesItsSeatWhileTheKeeperKeepsRestarting(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(front){
		"proofs": func(f front) { f.proxy.Behave(liar.Conduct{Vice: liar.Stall}) },
		"reads": func(f front) {
			api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				<-ctx.Done()
				return ctx.Err()
			})
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			f, holder, front := s.sealedFile()
			stall(front)
			if !s.restartKeeperUntil(trueDeadline, func() bool { return s.isWholeWithout(f, holder) }) {
				t.Error("the host has its seat after a deadline")
			}
		})
	}
}

// A keeper opens only a few challenges at once on a host that it does not know to stall.
func TestAHostThatStallsOnManyShelvesLosesThemAllWhileTheKeeperKeepsRestarting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 5, settings.DefaultDeadline, false)
		var files []file
		for range 40 { // A restart ends the open groups, so each file has its own.
			files = append(files, s.put(1000))
			s.keeper.stop()
			s.start(s.keeper)
		}
		holder := s.awaitWhole(files[0])[0]
		time.Sleep(2 * s.deadline.Grace())
		s.corrupt(holder, liar.Conduct{Vice: liar.Stall})
		kept := func(f file) bool { return !s.isWholeWithout(f, holder) }
		if !s.restartKeeperUntil(trueDeadline, func() bool { return !slices.ContainsFunc(files, kept) }) {
			t.Error("the host has seats after a deadline")
		}
	})
}

// The keeper never stays for the end of a check, nor for any answer of the slower host.
func TestASlowHostKeepsItsSeatWhileTheKeeperKeepsRestarting(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{time.Minute, 210 * time.Second} {
		simtest.RunNamed(t, delay.String(), func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			f, holder, front := s.sealedFile()
			front.proxy.Behave(liar.Conduct{Delay: delay})
			if s.restartKeeperUntil(trueDeadline, func() bool { return s.isWholeWithout(f, holder) }) {
				t.Error("the host has lost its seat")
			}
		})
	}
}

func TestADeadHostsSilenceKeepsItsDateWhileTheKeeperKeepsRestarting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		s.awaitWhole(s.put(1000))[0].stop()
		for range 2 {
			s.keeper.stop()
			time.Sleep(s.deadline.Unobserved()) // so that the grace begins again
			s.start(s.keeper)
			time.Sleep(s.deadline.Grace() * 13 / 20)
		}
		if r := s.anyStatus(); !warns(r, "have not been declared gone") {
			t.Errorf("after two graces the warnings are %q", r.Warnings)
		}
	})
}

func TestASilenceKeepsItsDateIfTheKeeperRestartsSoonAfterItBegins(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		holders := s.awaitWhole(s.put(1000))
		time.Sleep(trueDeadline) // A keeper that has had a host for long writes seldom.
		holders[0].stop()
		lost := time.Now()
		time.Sleep(s.deadline.Move())
		s.keeper.stop()
		s.start(s.keeper)
		time.Sleep(s.deadline.Move())
		if age := s.anyStatus().OldestLoss; age < (time.Since(lost) - s.deadline.Prompt()).Seconds() {
			t.Errorf("%v after the loss, it is %.0f s old", time.Since(lost), age)
		}
	})
}

// No other host could take the seat, so the loss grows old.
func TestAHostThatIsMostlyDownStaysGoneAndItsLossKeepsItsDate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const down, up = 270 * time.Second, 15 * time.Second
		s := newSwarmWith(t, settings.DefaultDeadline)
		holders := s.awaitWhole(s.put(1000))
		for _, h := range s.spareHosts(holders) {
			s.corrupt(h, liar.Conduct{Vice: liar.Dawdle})
		}
		host, wasGone, began := holders[0], false, time.Now()
		for time.Since(began) < trueDeadline {
			host.stop()
			time.Sleep(down)
			s.start(host)
			time.Sleep(up)
			gone := s.standing(host) == api.Gone
			if wasGone && !gone {
				t.Fatalf("it is %v again after %v", s.standing(host), time.Since(began))
			}
			wasGone = gone
		}
		if age := s.anyStatus().OldestLoss; !wasGone || age < trueDeadline.Seconds() {
			t.Errorf("it is %v, and the oldest loss is %v s old", s.standing(host), age)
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
			s := newSwarmWith(t, settings.DefaultDeadline)
			f, holder, front := s.sealedFile()
			spares := s.spareHosts(s.awaitWhole(f))
			var asked atomic.Pointer[time.Time]
			front.onPing(func(context.Context, rpc.Caller, *api.PingReply) error {
				if at := asked.Load(); at != nil && time.Since(*at) < away {
					return errors.New("away")
				}
				return nil
			})
			api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				asked.CompareAndSwap(nil, new(time.Now()))
				pause.For(ctx, time.Until(asked.Load().Add(answerAfter)))
				return api.Prove.Do(ctx, front.client, front.real, c)
			})
			s.must(inTime(time.Now(), func() bool { return asked.Load() != nil }))
			time.Sleep(time.Until(asked.Load().Add(s.deadline.Grace() + time.Minute)))
			if !slices.ContainsFunc(spares, func(h *node) bool { return len(s.shelvesOn(h)) > 0 }) {
				t.Error("the shelf has not been rebuilt")
			}
			time.Sleep(2 * s.deadline.Grace())
			if got := s.awaitWhole(f)[0] == holder; got != keeps {
				t.Errorf("that it has its seat is %v", got)
			}
		})
	}
}

// reportReads has a host say the same of every read that it is sent to make.
func (f front) reportReads(finding api.Finding) {
	api.ReadProbe.Handle(f.Server, func(context.Context, rpc.Caller, api.ReadProbeRequest) (api.Finding, error) { return finding, nil })
}

func TestAHostThatServesOnlyItsKeepersAddressLosesItsSeat(t *testing.T) {
	t.Parallel()
	for name, accomplice := range map[string]bool{"alone": false, "with an accomplice": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			f, holder, front := s.sealedFile()
			holders := s.holders(f)
			for i, h := range s.hostsBut(holder) {
				h.stop()
				h.source = netip.AddrFrom4([4]byte{127, 0, byte(i + 1), 1})
				s.start(h)
			}
			if accomplice {
				s.putFrontOn(holders[1]).reportReads(api.Served)
			}
			var refused atomic.Bool
			front.onRead(func(_ context.Context, from rpc.Caller) error {
				if from.IP == simtest.Loopback {
					return nil
				}
				refused.Store(true)
				return errors.New("no")
			})
			if err := s.refilledInTime(f, time.Now(), holder); accomplice {
				knownbug.Shows(t, "B172", err)
			} else if s.must(err); !refused.Load() {
				t.Error("no other host tried to read from it")
			}
		})
	}
}

func TestLiarsWithAllOfAGroupsSpareSeatsCannotEvictAnHonestHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		for _, h := range s.hostsBut(holders[:2]...) {
			s.putFrontOn(h).reportReads(api.Withheld)
		}
		s.must(s.keepsSeat(f, holders[0], 3*trueDeadline))
	})
}

func TestALostShelfIsRebuiltOnTheOnlyFreeHostThoughItAnswersLate(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"the keeper runs on": false, "it keeps restarting": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := startSwarmOf(t, 4, 5, settings.DefaultDeadline, false)
			f := s.put(1000)
			holders := s.awaitWhole(f)
			slow := s.spareHosts(holders)[0]
			time.Sleep(2 * s.deadline.Grace())
			s.corrupt(slow, liar.Conduct{Delay: 2 * time.Minute})
			holders[0].stop()
			moved := func() bool {
				return slices.ContainsFunc(s.anyStatus().Hosts, func(h api.HostReport) bool { return h.ID == slow.self.ID() && h.Shelves > 0 })
			}
			if restarts {
				if !s.restartKeeperUntil(trueDeadline, moved) {
					t.Error("the seat has not moved after a deadline")
				}
			} else if time.Sleep(trueDeadline); !moved() {
				t.Error("the seat has not moved after a deadline")
			}
		})
	}
}
