package keeper

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Its own keepers may each be replaced before an answer comes, and so all report it as silent.
func TestALateAnswerEndsTheTimerOfASilence(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		k.deadline = settings.Deadline(time.Minute)
		wire.Ping.Handle(k.server, func(context.Context, wire.Caller, wire.PingRequest) (wire.Vitals, error) {
			time.Sleep(5 * k.deadline.Beat())
			return wire.Vitals{}, nil
		})
		v := &census.View{Self: k.id(), Working: []identity.ID{k.id()}, Counted: 1}
		v.Add(census.Host{Host: placement.Host{Num: k.host.Num}, Record: k.host, Shelves: 1, Pulse: census.Pulse{Standing: wire.Silent}})
		timers := func() int {
			k.silences.mu.Lock()
			defer k.silences.mu.Unlock()
			return len(k.silences.timers)
		}
		k.timeSilences(v)
		if timers() != 1 {
			t.Fatal("the silence is not timed")
		}
		for k.chores.count(silenceChore) > 0 {
			time.Sleep(10 * time.Millisecond)
		}
		if timers() != 0 {
			t.Error("the timer still runs")
		}
	})
}
