package report

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// reportWait is how long a caller waits for a new report before it takes the last. Only a great storm makes one
// so slow, and once one has been, callers do not wait for the next.
const reportWait = 300 * time.Millisecond

// reportCache lets any number of callers share one report for each view.
type reportCache struct {
	mu     sync.Mutex
	last   api.SwarmReport
	asOf   time.Time
	slow   bool       // it took over reportWait
	view   *view.View // for which a caller last had one made
	keep   time.Time  // a report that was slow to make outlives its view
	making *renewal   // nil unless one is being made
}

// renewal is a report in the making. Its error may be read once done is closed.
type renewal struct {
	done chan struct{}
	err  error
}

// get returns a report on v, or on a later view. If that is slow to make, one that is less than a move old will do.
func (c *reportCache) get(n *node.Node, v *view.View, reportOn func(*view.View) api.SwarmReport) (api.SwarmReport, error) {
	wait := reportWait
	if c.isSlow() {
		wait = 0
	}
	for impatient := time.After(wait); ; {
		next, ours := c.renew(n, v, reportOn)
		if next == nil {
			r, _ := c.latest()
			return r, nil
		}
		select {
		case <-next.done:
		case <-impatient:
			if r, age := c.latest(); age < n.Deadline.Move() {
				return r, nil
			}
			<-next.done
		}
		if r, _ := c.latest(); ours || next.err != nil { // Another caller's may be of an earlier view.
			return r, next.err
		}
	}
}

// renew returns nil if the last report will do, and else the one to wait for. It also reports whether this call began that.
func (c *reportCache) renew(n *node.Node, v *view.View, reportOn func(*view.View) api.SwarmReport) (_ *renewal, begun bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A view that is never replaced means that the keeper is stuck, and the ages must show that.
	began := time.Now()
	if due := began.After(c.keep) && (c.view != v || began.Sub(c.keep) > n.Deadline.Beat()); !due || c.making != nil {
		return c.making, false
	}
	next := &renewal{done: make(chan struct{})}
	c.making, c.view = next, v
	n.Tasks.Go(func(context.Context) {
		defer close(next.done)
		next.err = guard.Do(func() error { c.offer(reportOn(n.View()), began); return nil })
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.making = nil; next.err != nil {
			c.view = nil
		} else {
			c.keep = time.Now().Add(n.ReuseTime(time.Since(began)))
		}
	})
	return next, true
}

// keepRecent has a report made before the last is too old for a caller to take. In a great storm, overviews are too far apart for that.
func (c *reportCache) keepRecent(n *node.Node, reportOn func(*view.View) api.SwarmReport) {
	if _, age := c.latest(); age > n.Deadline.Move()*2/3 {
		c.renew(n, n.View(), reportOn)
	}
}

// offer keeps a report, unless there is a later one. Overviews offer theirs, so that even a first caller finds one.
func (c *reportCache) offer(r api.SwarmReport, asOf time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !asOf.Before(c.asOf) {
		c.last, c.asOf, c.slow = r, asOf, time.Since(asOf) > reportWait
	}
}

func (c *reportCache) isSlow() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.slow
}

func (c *reportCache) latest() (_ api.SwarmReport, age time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last, time.Since(c.asOf)
}
