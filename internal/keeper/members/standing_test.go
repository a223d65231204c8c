package members

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAHostIsWarnedOnlyOfWhatStillCounts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k, _ := newService(t)
		for ago, want := range map[time.Duration][2]int{time.Minute: {2, 1}, 2 * time.Hour: {2, 0}, 25 * time.Hour: {0, 0}} {
			then := k.Catalog.Clock().Add(-ago)
			c := k.ConductOf(catalog.Host{Standing: api.Good, Offences: judge.Offences{judge.Lie: {Count: 2, Last: then}, judge.FailedRead: {Count: 1, Last: then}}})
			if [2]int{c.Lies, c.FailedReads} != want {
				t.Errorf("after %v: %+v", ago, c)
			}
		}
	})
}

// B312: silences were dated by the clock as it had been when the keeper started.
func TestASilenceIsDatedByTheClockAsItIsNow(t *testing.T) {
	for name, wrongBy := range map[string]time.Duration{"it was ahead": time.Hour, "it was behind": -time.Hour} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k, _ := newService(t)
			k.Origin += wrongBy                         // when the keeper started
			k.Deadline = settings.Deadline(time.Minute) // so that the test is over before the node is
			k.Settings.Deadline = k.Deadline
			k.table.init(k.Deadline, k.SteadyTime())
			record, err := k.Catalog.AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: identity.ID{2}}, Standing: api.Good})
			check(t, err)
			k.AdvanceClock(k.SteadyTime(), true)
			k.shareOut(&view.View{Self: k.ID(), Working: []identity.ID{k.ID()}})
			h, began := k.table.hosts[record.Num], time.Now()
			for record.Standing != api.Gone && time.Since(began) < 2*k.Deadline.Grace() {
				now := k.AdvanceClock(k.SteadyTime(), true)
				h.monitor.WithHistory(func(history *judge.Host, _ judge.Time) {
					history.Ping(now)
					history.PingFailed(now)
					history.NoteProbe(now, judge.Missed)
					k.reviewStanding(h, now)
				})
				time.Sleep(k.Deadline.Beat())
				record, _ = k.Catalog.Host(record.Num)
			}
			for what, unixMS := range map[string]int64{"silence": h.status.SilentMS, "downtime": record.DownSinceMS, "loss": record.SinceMS} {
				if off := time.UnixMilli(unixMS).Sub(began); off.Abs() > time.Second {
					t.Errorf("the date of the host's %s is wrong by %v", what, off)
				}
			}
		})
	}
}
