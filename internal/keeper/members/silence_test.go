package members

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The hosts here belong to another keeper, whose own timers never run out.
func TestASilenceIsTimedToItsEndByAKeeperThatIsNotTheHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k, _ := newService(t)
		other := identity.ID{1}
		k.gossiped.Store(other, gossip{heard: k.SteadyTime()})
		var hosts []view.Host
		for i, missed := range []bool{true, false} {
			record, err := k.Catalog.AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: identity.ID{2, byte(i)}, Addr: "127.0.0.1:1"}, Standing: api.Good})
			check(t, err)
			hosts = append(hosts, view.Host{
				Host: placement.Host{Num: record.Num}, Record: record, Shelves: 1, Keeper: other,
				Status: view.Status{Standing: api.Silent, Missed: missed, SilentMS: 1234},
			})
		}
		now := k.SteadyTime()
		play := func(d time.Duration) {
			for end := now + d; now < end; now += k.Deadline.Beat() {
				k.AdvanceClock(now, true)
				v := &view.View{Self: k.ID(), Working: []identity.ID{k.ID(), other}, Counted: now}
				for _, h := range hosts {
					v.Add(h)
				}
				k.timeSilences(v)
			}
			for k.Tasks.Count(standingTask) > 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		recordOf := func(i int) catalog.Host {
			h, _ := k.Catalog.Host(hosts[i].Num)
			return h
		}

		play(k.Deadline.Grace() * 9 / 10)
		hosts[0].Status.Standing = api.Good
		play(k.Deadline.Beat())
		hosts[0].Status.Standing = api.Silent
		if play(k.Deadline.Grace() * 9 / 10); recordOf(0).Standing != api.Good {
			t.Fatal("two short silences were added up")
		}
		hosts[0].Status.Reached = true
		play(k.Deadline.Beat())
		hosts[0].Status.Reached = false
		if play(k.Deadline.Grace() * 9 / 10); recordOf(0).Standing != api.Good {
			t.Fatal("the time before probers reached it was counted")
		}
		play(k.Deadline.Grace() / 5)
		if h := recordOf(0); h.Standing != api.Gone || h.SinceMS != 1234 {
			t.Errorf("after the grace the host is %v, since %d", h.Standing, h.SinceMS)
		}
		if recordOf(1).Standing != api.Good {
			t.Error("a host is gone though no prober missed it")
		}
	})
}

// The first probers may be keepers that are cut off too, asked before the silence was seen to be wide.
func TestOtherKeepersAreToldTheLatestWordOnASilence(t *testing.T) {
	network := settings.Network{Code: nodetest.TwoOfFour, Deadline: settings.DefaultDeadline}
	w, status := &Monitor{history: judge.NewHost(1, network)}, view.Status{Missed: true}
	w.history.Ping(judge.Time{Real: time.Second, Fair: time.Second})
	now := judge.Time{Real: time.Minute, Fair: time.Minute}
	for i, step := range []struct {
		said   judge.ProbeResult
		missed bool
	}{{judge.NoProber, true}, {judge.Reached, false}, {judge.NoProber, false}, {judge.Missed, true}} {
		w.history.NoteProbe(now, step.said)
		if w.updateStatus(now, &status); status.Missed != step.missed {
			t.Errorf("after word %d, other keepers hear that it is missed: %v", i, status.Missed)
		}
	}
}

// Its own keepers may each be replaced before an answer comes, and so all report it as silent.
func TestALateAnswerEndsTheTimerOfASilence(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k, network := newService(t)
		slow := rpctest.Start(t, network.Anyone())
		k.Deadline = settings.Deadline(time.Minute)
		api.Ping.Handle(slow.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
			time.Sleep(5 * k.Deadline.Beat())
			return api.PingReply{}, nil
		})
		v := &view.View{Self: k.ID(), Working: []identity.ID{k.ID()}, Counted: 1}
		v.Add(view.Host{Host: placement.Host{Num: 1}, Record: catalog.Host{Num: 1, Peer: slow.Peer, Standing: api.Good}, Shelves: 1, Status: view.Status{Standing: api.Silent}})
		timers := func() int {
			k.silences.mu.Lock()
			defer k.silences.mu.Unlock()
			return len(k.silences.timers)
		}
		k.timeSilences(v)
		if timers() != 1 {
			t.Fatal("the silence is not timed")
		}
		for k.Tasks.Count(silenceTask) > 0 {
			time.Sleep(10 * time.Millisecond)
		}
		if timers() != 0 {
			t.Error("the timer still runs")
		}
	})
}

// A keeper with few hosts may by chance miss only one, and would go on timing the silences of others.
func TestAKeeperSuspectsItselfWhenOnlyHostsReachAThirdOfTheSeats(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		for _, byKeeper := range []bool{false, true} {
			k, _ := newService(t)
			v, now := &view.View{}, judge.Time{Real: time.Hour, Fair: time.Hour}
			for num := range group.HostNum(4) {
				w, status := &Monitor{history: judge.NewHost(num+1, k.Settings)}, view.Status{}
				if byKeeper {
					w.reachedBy = identity.ID{1}
				}
				if num < 2 {
					w.history.Ping(judge.Time{Real: time.Second, Fair: time.Second})
					w.history.NoteProbe(now, judge.Reached)
				}
				w.updateStatus(now, &status)
				v.Add(view.Host{Host: placement.Host{Num: num + 1}, Record: catalog.Host{Standing: api.Good}, Shelves: 1, Status: status})
			}
			v.Reach = reachInSwarm(v)
			if k.pingHosts(v); k.Blind() == byKeeper {
				t.Errorf("another keeper reaches them: %v; this keeper suspects itself: %v", byKeeper, k.Blind())
			}
		}
	})
}
