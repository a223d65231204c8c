package catalog

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// The catalog has one clock, which counts the time that keepers with a session have watched pass. No wall clock goes into it.
//
//   - A keeper's reading moves on with its steady clock, or up to what another has written. Nothing is ever added
//     twice, so the highest reading never runs fast, however many keepers there are.
//   - It is never set forward, not even to what a lost catalog had reached. Whatever had been noted by then would grow old at once.
//   - One write adds at most [maxClockStep]. Etcd itself counts a key's writes, so a record that is further ahead is false.
//
// See journal/one-clock.md.

// maxClockStep does not follow the deadline, which may have been another when the clock was raised.
const maxClockStep = time.Minute

// looksPerStep is how often a keeper looks at its steady clock in a step. It writes two looks before the step is full, so that none is lost.
const looksPerStep = 8

// Clock returns the time by the catalog's clock, and costs no round trip. While this keeper has no session it stands
// still, and may be far behind. It goes back only with the catalog, or by under a minute at a restart.
func (c *Catalog) Clock() group.Instant { return c.clock.read(time.Now()) }

// ClockAtMost returns a reading to note for something that must not end early: no later [Catalog.Clock], at any keeper,
// is further past it than true time is. That holds only for a write that succeeds, since that shows that the keeper had a session.
func (c *Catalog) ClockAtMost() group.Instant {
	// A session shows that the mirror is under one lease old, and another keeper may have a step that it has yet to write.
	return c.Clock().Add(c.opts.Deadline.Session() + c.clock.step)
}

// keepClock watches time pass for as long as a session lasts.
func (c *Catalog) keepClock(ctx context.Context) {
	defer c.clock.stop()
	began, step := time.Now(), c.clock.step
	for c.clock.watch(began); pause.For(ctx, step/looksPerStep); {
		if _, alive := c.leasedSession(); !alive {
			return
		}
		c.clock.watch(time.Now())
		// The first writes come sooner, or the clock would stand still under keepers that keep restarting.
		due := min(step-2*step/looksPerStep, time.Since(began)/3)
		if err := c.raiseClock(ctx, due); err != nil {
			c.log.Debug("could not raise the clock", "err", err) // If that lasts, the session ends.
		}
	}
}

func (c *Catalog) raiseClock(ctx context.Context, due time.Duration) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		if count, revision, ok := c.clock.toWrite(due); ok {
			t.require(stillAt(kindClock, revision))
			t.do(put(kindClock, count))
		}
		return nil
	})
}

// clock is the catalog's clock as one keeper has it. It does no I/O, and is safe for concurrent use.
type clock struct {
	step time.Duration // the most that may wait to be written

	mu          sync.Mutex
	cluster     uint64        // of the record; zero until etcd has been heard
	record      change        // the last that etcd has given
	count       group.Instant // what that says, or else the last count that was believed
	disbelieved bool          // the record is false
	watched     time.Duration // by which the reading is past that, as of upTo
	upTo        time.Time     // when the keeper last looked; zero if it is not watching
}

// countOf returns zero for a record that cannot be read.
func countOf(record change) (count group.Instant) {
	if record.deleted() {
		return group.FirstInstant
	} else if codec.Unmarshal(record.value, &count) != nil {
		return 0
	}
	return count
}

// resume takes the record that the keeper had saved. It stands in until etcd gives one that can be believed.
func (k *clock) resume(d settings.Deadline, saved change) {
	k.step, k.count = min(d.Session(), maxClockStep), max(countOf(saved), group.FirstInstant)
}

// see takes in the clock's record as etcd has it now. One that is false is not counted, and will be written over.
func (k *clock) see(cluster uint64, record change, now time.Time, log *slog.Logger) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if cluster == k.cluster && record.revision == k.record.revision {
		return
	}
	steps := func(from group.Instant, writes int64) group.Instant {
		return from + group.Instant(writes*maxClockStep.Milliseconds())
	}
	least, most := group.FirstInstant, steps(group.FirstInstant, record.writes)
	if cluster == k.cluster && record.writes > k.record.writes {
		most = min(most, steps(k.count, record.writes-k.record.writes))
	}
	count := countOf(record)
	if k.disbelieved = count < least || count > most; k.disbelieved {
		log.Error("ignoring a record of the catalog's clock that no keeper can have counted", "record", count, "most", most)
		if count = k.count; count > most {
			count = least
		}
	}
	k.look(now)
	if ahead := k.watched - count.Sub(k.count); cluster == k.cluster && count >= k.count {
		k.watched = max(0, ahead)
	} else {
		k.watched = 0
	}
	k.cluster, k.record, k.count = cluster, record, count
}

// watch begins or goes on with counting.
func (k *clock) watch(now time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.look(now)
	k.upTo = now
}

func (k *clock) look(now time.Time) {
	if !k.upTo.IsZero() {
		k.watched, k.upTo = k.watchedBy(now), now
	}
}

// watchedBy counts little of a long gap between two looks: the process was paused, or the machine was suspended.
func (k *clock) watchedBy(now time.Time) time.Duration {
	if k.upTo.IsZero() {
		return k.watched
	}
	return min(k.watched+min(max(now.Sub(k.upTo), 0), 2*k.step/looksPerStep), k.step)
}

// stop ends the watch. What was watched until then can still be written, under the next session.
func (k *clock) stop() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.upTo = time.Time{}
}

func (k *clock) read(now time.Time) group.Instant {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.count.Add(k.watchedBy(now))
}

// toWrite returns the next count and the revision that it follows, once enough has been watched.
func (k *clock) toWrite(due time.Duration) (_ group.Instant, revision int64, ok bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.count.Add(k.watched), k.record.revision, k.watched >= due || k.disbelieved
}
