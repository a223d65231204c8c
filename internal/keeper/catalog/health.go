package catalog

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

// health is how each of the catalog's background tasks last ended. No caller
// waits for them, so their errors would otherwise go unseen.
type health struct {
	load, session, write outcome // of etcd
	add, flush, probe    outcome // of the index
	// These cost only speed, and hints after a restart without a quorum.
	merge, compact, save outcome

	probeTime atomic.Int64 // how long the last probe took, as a [time.Duration]
}

// outcome is the error from the last run of a task.
type outcome struct {
	mu  sync.Mutex
	err error
}

func (o *outcome) swap(err error) (old error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	old, o.err = o.err, err
	return old
}

func (o *outcome) get() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.err
}

// report records how a task ended, logs it if that is a change, and returns err.
func (c *Catalog) report(task *outcome, what string, err error) error {
	switch old := task.swap(err); {
	case err != nil && (old == nil || err == ErrFull && old != ErrFull):
		c.log.Warn("cannot "+what, "err", err)
	case err == nil && old != nil:
		c.log.Info("can " + what + " again")
	}
	return err
}

// WriteError returns why a write would fail now, or nil if none is known to.
func (c *Catalog) WriteError() error {
	if _, alive := c.leasedSession(); !alive {
		return cmp.Or(c.health.session.get(), errNoSession)
	}
	return c.health.write.get()
}

// DiskError returns why the index cannot keep packing lists, or nil if it can.
func (c *Catalog) DiskError() error {
	err := cmp.Or(c.health.probe.get(), c.health.flush.get())
	if err == nil && !c.HasAllLists() { // else the list that failed is no longer wanted
		return c.health.add.get()
	}
	return err
}

// DiskLatency returns how long it last took to write and sync a small file beside the index.
func (c *Catalog) DiskLatency() time.Duration { return time.Duration(c.health.probeTime.Load()) }

var errDiskHangs = errors.New("a write has not returned")

// keepProbing finds a disk that is full, failing or hung before the next packing
// list does, and finds it working again while there are no lists to add.
func (c *Catalog) keepProbing(ctx context.Context) {
	const what = "write to the index's disk"
	d := c.opts.Deadline
	for pause.For(ctx, d.HealthCheck()) {
		hung := time.AfterFunc(d.UnfitAfter(), func() { c.report(&c.health.probe, what, errDiskHangs) })
		began := time.Now()
		err := c.index.Probe()
		hung.Stop()
		c.health.probeTime.Store(int64(time.Since(began)))
		c.report(&c.health.probe, what, err)
	}
}
