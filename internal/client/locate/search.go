package locate

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
)

// busyLinkBytes is the bytes of our other reads that may have kept a keeper's answer
// from us. One that loses a packet or two on a full link takes many seconds.
const busyLinkBytes = 64 << 10

// maxCrowdedOut is how often a pass is repeated because our other reads may have kept it from its
// hosts. Each takes about as long as a handshake may, so they come to five minutes.
const maxCrowdedOut = 10

// maxImpatience is how long a search gives up on late hosts. That is time for a few rounds, and a sweep.
const maxImpatience = 2 * time.Minute

// A Reader reads what it still needs from one location. It reports whether it
// got further, which matters only with an error.
type Reader func(context.Context, api.Location) (advanced bool, err error)

// Search finds the locations of one file, until one of them serves. It works on three levels:
//
//   - [Search.Run] makes passes, for as long as its [patience] lasts.
//   - A [pass] tries each location once, and remembers those that failed.
//   - A [locator] finds the locations for it.
type Search struct {
	// HasEnough, unless it is nil, reports whether the reader can do without the hosts that have missed an earlier sweep.
	// It is for one that wants every location, and would else wait for each silent host in every search.
	HasEnough func() bool

	finder *Finder
	core   *core.Core
	cid    slot.ContentID
	root   slot.Hash     // zero if it is not known
	served *api.Location // the last that did, to be tried first
	guess  bool          // see [Finder.NewGuess]
}

// NewSearch makes no call. Copies under root are tried first, unless that is zero.
func (f *Finder) NewSearch(cid slot.ContentID, root slot.Hash) *Search {
	return &Search{finder: f, core: f.core, cid: cid, root: root}
}

// NewGuess is [Finder.NewSearch] for one of many IDs, most of which no file has. While the keepers are down it asks
// them only in the calls that look-ups share, since dialling each for thousands of IDs takes seconds.
func (f *Finder) NewGuess(cid slot.ContentID) *Search {
	return &Search{finder: f, core: f.core, cid: cid, guess: true, HasEnough: func() bool { return true }}
}

// Run gives locations to read until it returns nil.
func (s *Search) Run(ctx context.Context, read Reader) error {
	c, f := s.core, s.finder
	if !core.CatchUp(ctx, c.Throttle.Wire) {
		return errs.Interrupted(ctx, errs.ErrUnfinished)
	}
	f.searches.Add(1)
	defer f.searches.Add(-1)
	for waits := newPatience(ctx, c); ; {
		p, crowded := &pass{Search: s, read: read, patience: waits}, f.watchLink()
		err := p.run(ctx)
		switch {
		case ctx.Err() != nil && errors.Is(err, errs.ErrNoAnswer) && !f.byKeepers.overdue(c.Timing().Brief):
			return errs.Interrupted(ctx, errs.ErrUnfinished) // It was our time that ran out, not the keepers'.
		case err == nil || ctx.Err() != nil:
			return err
		case !waits.allowsAnother(ctx, p, crowded()):
			return errs.Interrupted(ctx, err)
		}
	}
}

// patience decides whether a failed pass is followed by another.
type patience struct {
	core    *core.Core
	began   time.Time
	hurried bool // see [core.WithoutRetries]

	hasDeadline    bool
	mayWaitForLate bool          // no pass has waited for a late host yet, and one may
	lateHostWait   time.Duration // how long passes now wait for one; zero for the gatherer's usual time
	crowdedOut     int           // passes repeated because of our other reads
	pauseForHosts  func(context.Context) bool
}

func newPatience(ctx context.Context, c *core.Core) *patience {
	_, hasDeadline := ctx.Deadline()
	hurried := core.IsHurried(ctx)
	return &patience{core: c, began: time.Now(), hurried: hurried, hasDeadline: hasDeadline, mayWaitForLate: hasDeadline || !hurried}
}

// allowsAnother may pause before it reports true. With no host to spare, one dropped connection fails a location,
// so passes are repeated for a while. And a host keeps its seats if it answers within the grace, so a pass that
// gave up on a host is followed by one that waits as long as a keeper does. Hosts that have shown that they lack a
// block are asked again only for a caller that has said how long it will wait, since the repair that follows fills the slowest links.
func (w *patience) allowsAnother(ctx context.Context, failed *pass, crowded bool) bool {
	if w.pauseForHosts == nil || failed.advanced {
		w.pauseForHosts, w.crowdedOut = core.UnlessHurried(ctx, w.core.Timing().ForHosts(ctx)), 0
	}
	switch {
	case failed.late && w.mayWaitForLate:
		w.lateHostWait, w.mayWaitForLate = w.core.Timing().LateHost, false
		return true
	case !failed.tooFew || !failed.unheard && !w.hasDeadline:
		return false
	case crowded && failed.unheard && !w.hurried && w.crowdedOut < maxCrowdedOut && slices.ContainsFunc(failed.tried, hostsAnswer):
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

// watchLink returns a function that reports whether our other reads may since have filled the link for
// long enough to fail a search. A full link drops packets, and a new connection backs off further than they do.
func (f *Finder) watchLink() (crowded func() bool) {
	const longWait = 10 * time.Second // Refusals take less.
	began, received, others := time.Now(), f.core.Gatherer.Received(), f.searches.Load() > 1
	return func() bool {
		return (others || f.searches.Load() > 1) && time.Since(began) > longWait && f.core.Gatherer.Received()-received > busyLinkBytes
	}
}

// wantsAnswers reports whether a read might have succeeded if more of its hosts had been heard.
func wantsAnswers(err error) bool {
	return errors.Is(err, gather.ErrTooFew) && !errors.Is(err, gather.ErrLacking)
}

// hostsAnswer reports whether enough of a location's hosts answer their keepers for it to be read.
func hostsAnswer(loc api.Location) bool {
	answering := slices.DeleteFunc(slices.Clone(loc.Sources), func(s api.Source) bool { return s.Silent })
	return len(answering) >= loc.Place.Entry.Code.K
}

// ReadInCrowd repeats a read that our other reads may have kept from its hosts, as a search does.
func (f *Finder) ReadInCrowd(read func() error) error {
	f.searches.Add(1)
	defer f.searches.Add(-1)
	for repeats := 0; ; repeats++ {
		crowded := f.watchLink()
		if err := read(); !wantsAnswers(err) || repeats == maxCrowdedOut || !crowded() {
			return err
		}
	}
}
