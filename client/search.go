package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// busyLinkBytes is the bytes of our other reads that may have kept a keeper's answer
// from us. One that loses a packet or two on a full link takes many seconds.
const busyLinkBytes = 64 << 10

// maxCrowdedOut is how often a pass is repeated because our other reads may have kept it from its
// hosts. Each takes about as long as a handshake may, so they come to five minutes.
const maxCrowdedOut = 10

// maxImpatience is how long a search gives up on late hosts. That is time for a few rounds, and a sweep.
const maxImpatience = 2 * time.Minute

var (
	errFalseSize  = errors.New("the entry has a false size")
	errNoAnswer   = fmt.Errorf("%w in time", ErrNoKeeper)
	errUnfinished = rpc.Errorf(Unavailable, "the file had not arrived yet")
)

// A reader reads what it still needs from one location. It reports whether it
// got further, which matters only with an error.
type reader func(context.Context, api.Location) (advanced bool, err error)

// search finds the locations of one file, until one of them serves. It works on three levels:
//
//   - [search.run] makes passes, for as long as its [patience] lasts.
//   - A [pass] tries each location once, and remembers those that failed.
//   - A [locator] finds the locations for it.
type search struct {
	client *Client
	cid    ContentID
	root   Root          // zero if it is not known
	served *api.Location // the last that did, to be tried first

	isPart func(slot.Entry) bool // nil unless it is for one part of a file
	parts  *partList             // of a file in parts, once that is proved
}

func (c *Client) newSearch(cid ContentID) *search { return &search{client: c, cid: cid} }

type noRetriesKey struct{}

// WithoutRetries makes a fetch fail as soon as it has asked all that it could ask. It is for a
// caller that has other files to get on with, and will come back to this one by itself.
func WithoutRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, noRetriesKey{}, true)
}

// run gives locations to read until it returns nil.
func (s *search) run(ctx context.Context, read reader) error {
	c := s.client
	if !catchUp(ctx, c.throttle.wire) {
		return interrupted(ctx, errUnfinished)
	}
	c.searches.Add(1)
	defer c.searches.Add(-1)
	for waits := newPatience(ctx, c); ; {
		p, crowded := &pass{search: s, read: read, patience: waits}, c.watchLink()
		err := p.run(ctx)
		switch {
		case ctx.Err() != nil && errors.Is(err, errNoAnswer) && !c.byKeepers.overdue(c.timing().brief):
			return interrupted(ctx, errUnfinished) // It was our time that ran out, not the keepers'.
		case err == nil || ctx.Err() != nil:
			return err
		case !waits.allowsAnother(ctx, p, crowded()):
			return interrupted(ctx, err)
		}
	}
}

// patience decides whether a failed pass is followed by another.
type patience struct {
	client  *Client
	began   time.Time
	hurried bool // see [WithoutRetries]

	mayWaitForLate bool          // no pass has waited for a late host yet, and one may
	lateHostWait   time.Duration // how long passes now wait for one; zero for the gatherer's usual time
	crowdedOut     int           // passes repeated because of our other reads
	pauseForHosts  func(context.Context) bool
}

func newPatience(ctx context.Context, c *Client) *patience {
	_, hasDeadline := ctx.Deadline()
	hurried := ctx.Value(noRetriesKey{}) != nil
	return &patience{client: c, began: time.Now(), hurried: hurried, mayWaitForLate: hasDeadline || !hurried}
}

// allowsAnother may pause before it reports true. With no host to spare, one dropped connection fails a location,
// so passes are repeated for a while. And a host keeps its seats if it answers within the grace, so a pass that
// gave up on a host is followed by one that waits as long as a keeper does.
func (w *patience) allowsAnother(ctx context.Context, failed *pass, crowded bool) bool {
	if w.pauseForHosts == nil || failed.advanced {
		w.pauseForHosts, w.crowdedOut = w.unlessHurried(w.client.timing().forHosts(ctx)), 0
	}
	switch {
	case failed.late && w.mayWaitForLate:
		w.lateHostWait, w.mayWaitForLate = w.client.timing().lateHost, false
		return true
	case !failed.tooFew:
		return false
	case crowded && !w.hurried && w.crowdedOut < maxCrowdedOut && slices.ContainsFunc(failed.tried, hostsAnswer):
		w.crowdedOut++
		return true
	}
	return w.pauseForHosts(ctx)
}

// overdueForLate reports whether the pass that waits for late hosts should begin now. While hosts come and go there are always
// new locations to try first, and they could use up the caller's time.
func (w *patience) overdueForLate() bool {
	return w.mayWaitForLate && time.Since(w.began) > maxImpatience
}

// unlessHurried returns retry, or a function that always declines.
func (w *patience) unlessHurried(retry func(context.Context) bool) func(context.Context) bool {
	if w.hurried {
		return func(context.Context) bool { return false }
	}
	return retry
}

// watchLink returns a function that reports whether our other reads may since have filled the link for
// long enough to fail a search. A full link drops packets, and a new connection backs off further than they do.
func (c *Client) watchLink() (crowded func() bool) {
	const longWait = 10 * time.Second // Refusals take less.
	began, received, others := time.Now(), c.gatherer.Received(), c.searches.Load() > 1
	return func() bool {
		return (others || c.searches.Load() > 1) && time.Since(began) > longWait && c.gatherer.Received()-received > busyLinkBytes
	}
}

// hostsAnswer reports whether enough of a location's hosts answer their keepers for it to be read.
func hostsAnswer(loc api.Location) bool {
	answering := slices.DeleteFunc(slices.Clone(loc.Sources), func(s api.Source) bool { return s.Silent })
	return len(answering) >= loc.Place.Entry.Code.K
}
