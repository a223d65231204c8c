package locate

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// A client begins at most one sweep in each sweepInterval, after the first sweepBurst. So those who ask a gateway
	// for files that do not exist cost each host one question a second, and far less in a large network.
	sweepInterval = time.Second
	// sweepBurst has room for one `ls`, whose sweeps each need what the last found: for the number, the version and its listing.
	sweepBurst = 16
	// claimsLife is how long a sweep's findings are kept for later fetches. Those of an expected file stay longer.
	claimsLife = time.Minute
	// followInterval is how often a fetch looks at what a sweep has found so far.
	followInterval = 100 * time.Millisecond
	// maxSweepPause is the longest that a fetch with a deadline waits between two sweeps.
	maxSweepPause = time.Minute
	// maxEntriesTried is how many of the entries that hosts claim for one ID are tried.
	maxEntriesTried = 64
)

// hostLocator finds files by asking every host, when the keepers cannot say where they are. That is costly, so one [sweep]
// asks about all the files that are wanted by then, and the next begins only when this one has called every host.
//
// It never says that a file does not exist: the hosts that did not answer may hold anything.
type hostLocator struct {
	core   *core.Core
	outage *outage
	pace   *rate.Limiter
	turn   chan struct{} // held by the sweep that is calling hosts
	calls  chan struct{} // a place for each host that is being asked
	silent sync.Map      // has the address of each host that was waited for in vain, until it answers

	mu       sync.Mutex
	next     *sweep // that has not begun; nil if no fetch waits for one
	latest   map[slot.ContentID]*sweep
	expected map[slot.ContentID]expectation
}

// expectation is the state of the calls to [Finder.Expect] that name a file.
type expectation struct {
	calls int
	since time.Time // the latest of them
}

func newHostLocator(c *core.Core, keepers *outage) *hostLocator {
	return &hostLocator{
		core: c, outage: keepers, pace: rate.NewLimiter(rate.Every(sweepInterval), sweepBurst),
		turn: make(chan struct{}, 1), calls: make(chan struct{}, max(min(maxSweepCalls, c.MaxConns/2), 1)),
		latest: map[slot.ContentID]*sweep{}, expected: map[slot.ContentID]expectation{},
	}
}

// Expect has the next sweep ask about some files too, and keeps its findings until done is called.
func (f *Finder) Expect(cids []slot.ContentID) (done func()) {
	l := f.byHosts
	l.mu.Lock()
	defer l.mu.Unlock()
	cids, now := slices.Clone(cids), time.Now()
	for _, cid := range cids {
		l.expected[cid] = expectation{l.expected[cid].calls + 1, now}
	}
	return sync.OnceFunc(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, cid := range cids {
			if e := l.expected[cid]; e.calls > 1 {
				l.expected[cid] = expectation{e.calls - 1, e.since}
			} else {
				delete(l.expected, cid)
			}
		}
		l.forgetOld(cids)
	})
}

// forgetOld drops the findings for those of some files that have no further use. The caller holds the lock.
func (l *hostLocator) forgetOld(cids []slot.ContentID) {
	for _, cid := range cids {
		if s := l.latest[cid]; s != nil && l.expected[cid].calls == 0 {
			if ended := s.state().ended; !ended.IsZero() && time.Since(ended) >= claimsLife {
				delete(l.latest, cid)
			}
		}
	}
}

// tryFirst uses what the hosts have said already. It asks them only if the keepers are down.
func (l *hostLocator) tryFirst(ctx context.Context, p *pass) (served bool) {
	return l.try(ctx, p, l.outage.isOn())
}

// tryAgain goes to the hosts unless the keepers know all that the hosts could tell, or are still naming new locations.
func (l *hostLocator) tryAgain(ctx context.Context, p *pass, r *roundResult) (served bool) {
	exhausted := r.heard && (!r.anyNew || p.failedRounds == maxFailedRounds-1) || l.outage.isOn()
	return exhausted && !r.knowsAll && errs.CodeOf(p.miss) != rpc.NotFound && l.try(ctx, p, true)
}

func (l *hostLocator) hasAsked(cid slot.ContentID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.latest[cid] != nil
}

// try follows the last sweep for the file. If that fails and is not recent, and try may wait, it follows a new one.
func (l *hostLocator) try(ctx context.Context, p *pass, mayWait bool) (served bool) {
	if !l.core.Seeds.Any() || ctx.Err() != nil {
		return false
	}
	s, recent := l.lastSweep(p)
	if s != nil && l.follow(ctx, p, s, mayWait) {
		return true
	}
	return !recent && mayWait && ctx.Err() == nil && l.follow(ctx, p, l.join(p, s), true)
}

// lastSweep returns the latest sweep for a pass's file, if any. It is recent if it began after the file was first wanted, and has
// not been over for long: for as long as it took, or half as long as the search had lasted by then. A hurried search needs only the former.
func (l *hostLocator) lastSweep(p *pass) (_ *sweep, recent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s, wanted := l.latest[p.cid], p.patience.began
	if s == nil {
		return nil, false
	}
	if e, ok := l.expected[p.cid]; ok && e.since.Before(wanted) {
		wanted = e.since
	}
	state := s.state()
	if tooEarly := !state.began.IsZero() && state.began.Before(wanted); tooEarly || state.ended.IsZero() || p.patience.hurried {
		return s, !tooEarly
	}
	searched := max(state.ended.Sub(p.patience.began), 0)
	rest := min(max(state.ended.Sub(state.began), searched/2, sweepInterval), maxSweepPause)
	return s, time.Since(p.patience.began) < searched+rest
}

// join returns the next sweep, which is to ask about a pass's file. Hosts get more time the longer
// that search has lasted, so a fetch with a deadline hears even slow ones, or through a slow link of its own.
//
// last is the file's sweep when the pass looked. If another has begun to ask about it since, that one will do.
func (l *hostLocator) join(p *pass, last *sweep) *sweep {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.latest[p.cid]; s != nil && s != last && s != l.next {
		return s
	}
	if l.next == nil {
		l.next = newSweep(l.core, &l.silent)
		go l.runNext()
	}
	l.next.wait = max(l.next.wait, l.core.LookupTime(), min(time.Since(p.patience.began)/2, maxSweepTime))
	l.latest[p.cid] = l.next
	return l.next
}

// runNext runs the next sweep once its turn has come. It is not stopped when its files have been read, as it finds them spare sources.
func (l *hostLocator) runNext() {
	ctx := l.core.Life
	l.turn <- struct{}{}
	_ = l.pace.Wait(ctx) // If the client has been closed, the sweep ends at once.
	s, wanted := l.beginNext()
	s.run(ctx, l.calls, sync.OnceFunc(func() { <-l.turn }))
	if pause.For(ctx, claimsLife) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.forgetOld(wanted)
	}
}

// beginNext begins the next sweep, for the files that have joined it and for the expected ones that have had none.
func (l *hostLocator) beginNext() (s *sweep, wanted []slot.ContentID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s, l.next = l.next, nil
	for cid, e := range l.expected {
		if last := l.latest[cid]; last == nil || last.state().began.Before(e.since) {
			l.latest[cid] = s
		}
	}
	for cid, last := range l.latest {
		if last == s {
			wanted = append(wanted, cid)
		}
	}
	s.begin(wanted)
	return s, wanted
}

// follow tries the locations that a sweep has found, and if untilEnd is set, those that it goes on to find.
func (l *hostLocator) follow(ctx context.Context, p *pass, s *sweep, untilEnd bool) (served bool) {
	defer s.saveSeeds()
	for doublings := 0; ctx.Err() == nil; {
		state := s.state()
		queue := p.admit(ctx, l.locations(p, state.claims))
		if p.hostsHeard = max(p.hostsHeard, state.answers); !state.ended.IsZero() || state.settled && p.HasEnough != nil && p.HasEnough() {
			return p.tryAll(ctx, queue)
		}
		overtime, served := p.takeTurns(ctx, queue, doublings, true)
		if served {
			p.served = nil // It may have no source to spare. The next read looks at the sweep again.
		}
		if served || !untilEnd {
			return served
		} else if len(overtime) > 0 {
			doublings++
			continue
		}
		select {
		case <-s.done:
		case <-ctx.Done():
		case <-time.After(followInterval):
		}
	}
	return false
}

// locations returns those that are worth trying, with any under the root that the caller knows first.
func (l *hostLocator) locations(p *pass, claimed *claims) []api.Location {
	var found, others []api.Location
	for _, loc := range claimed.locations(p.cid, l.core.Trust().Set().LeastK()) {
		if loc.Place.Entry.Root == p.root {
			found = append(found, loc)
		} else {
			others = append(others, loc)
		}
	}
	found = append(found, others...)
	return found[:min(len(found), maxEntriesTried)]
}
