package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// maxFailedRounds is how many rounds of look-ups may be crowded out, or show new
// locations that then yield no byte, before a fetch gives up.
const maxFailedRounds = 4

// busyLinkBytes is the bytes of our other reads that may have kept a keeper's answer
// from us. One that loses a packet or two on a full link takes many seconds.
const busyLinkBytes = 64 << 10

// maxCrowdedOut is how often a search is repeated because our other reads may have kept it from its
// hosts. Each takes about as long as a handshake may, so they come to five minutes.
const maxCrowdedOut = 10

// firstTurn is how long one of several locations is read before the next has a
// go, besides the round trips. Turns double each round, once the last page has come.
// A false one, on hosts that trickle, could otherwise keep a reader from the true one for ever.
const firstTurn = time.Second

var (
	errFalseSize  = errors.New("the entry has a false size")
	errNoAnswer   = fmt.Errorf("%w in time", ErrNoKeeper)
	errUnfinished = rpc.Errorf(Unavailable, "the file had not arrived yet")
)

// A reader reads what it still needs from one location. It reports whether it
// got further, which matters only with an error.
type reader func(context.Context, api.Location) (advanced bool, err error)

// search finds the locations of one file, until one of them serves.
type search struct {
	client *Client
	cid    ContentID
	root   Root          // zero if it is not known
	served *api.Location // the last that did, to be tried first

	isPart func(slot.Entry) bool // nil unless it is for one part of a file
	parts  *partList             // of a file in parts, once that is proved

	tried        []api.Location // those that failed where the reader now stands
	pooled       int            // how many had, when they were last tried together
	failedRounds int
	miss         error // see [finalMiss]
	readErr      error // the latest from a location
	lookErr      error // the latest from a keeper, unless one has answered
	answered     bool
	late         bool // a location failed for want of a host that was slow
	tooFew       bool // or for want of any host
	advanced     bool // a location got the reader further, and then failed
}

func (c *Client) newSearch(cid ContentID) *search { return &search{client: c, cid: cid} }

type noRetriesKey struct{}

// WithoutRetries makes a fetch fail as soon as it has asked all that it could ask. It is for a
// caller that has other files to get on with, and will come back to this one by itself.
func WithoutRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, noRetriesKey{}, true)
}

// unlessHurried returns retry, or for a context of [WithoutRetries] one that always declines.
func unlessHurried(ctx context.Context, retry func(context.Context) bool) func(context.Context) bool {
	if ctx.Value(noRetriesKey{}) != nil {
		return func(context.Context) bool { return false }
	}
	return retry
}

// run gives locations to read until it returns nil. With no host to spare, one dropped connection
// fails a location, so the search is repeated for a while. And a host keeps its seats if it answers
// within the grace, so a search that gave up on a host is followed by one that waits as long as a keeper does.
func (s *search) run(ctx context.Context, read reader) error {
	*s = search{client: s.client, cid: s.cid, root: s.root, served: s.served, isPart: s.isPart, parts: s.parts}
	_, mayWait := ctx.Deadline()
	hurried := ctx.Value(noRetriesKey{}) != nil
	mayWait = mayWait || !hurried
	var retry func(context.Context) bool
	s.client.searches.Add(1)
	defer s.client.searches.Add(-1)
	for repeats := 0; ; {
		crowded := s.client.watchLink()
		err := s.runOnce(ctx, read)
		if ctx.Err() != nil && errors.Is(err, errNoAnswer) && !s.client.lookups.overdue(s.client.timing().brief) {
			return interrupted(ctx, errUnfinished) // It was our time that ran out, not the keepers'.
		} else if err == nil || ctx.Err() != nil {
			return err
		} else if retry == nil || s.advanced {
			retry, repeats = unlessHurried(ctx, s.client.timing().forHosts(ctx)), 0
		}
		switch {
		case s.late && mayWait:
			ctx, mayWait = gather.WithSilenceTimeout(ctx, s.client.timing().lateHost), false
		case s.tooFew && !hurried && repeats < maxCrowdedOut && crowded() && slices.ContainsFunc(s.tried, hostsAnswer):
			repeats++
		case !s.tooFew || !retry(ctx):
			return interrupted(ctx, err)
		}
		s.tried, s.pooled, s.failedRounds, s.late, s.tooFew, s.advanced = nil, 0, 0, false, false, false
	}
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

func (s *search) runOnce(ctx context.Context, read reader) error {
	retry := unlessHurried(ctx, s.client.timing().untilDeadline(ctx))
	var first answer
	if s.served != nil {
		first.Locations = []api.Location{*s.served}
	} else {
		first = s.client.lookUp(ctx, s.cid).unconfirmed() // One keeper's word may not be enough; see askSeveralKeepers.
	}
	if done, _ := s.try(ctx, first, read); done {
		return nil
	}
	for ctx.Err() == nil && s.miss == nil && s.failedRounds < maxFailedRounds {
		anyNew, heard, incomplete, received := false, false, false, s.client.gatherer.Received()
		for a := range s.client.askSeveralKeepers(ctx, s.cid) {
			done, isNew := s.try(ctx, a, read)
			if done {
				return nil
			}
			incomplete = incomplete || a.Incomplete
			if anyNew, heard = isNew, heard || a.err == nil; isNew || s.miss != nil {
				break // The other answers are stale by now.
			}
		}
		if !anyNew && s.tryPooled(ctx, read) {
			return nil
		}
		crowded := !heard && s.client.gatherer.Received()-received > busyLinkBytes
		switch {
		case incomplete && s.miss == nil && !s.late && retry(ctx): // Its sources come one by one, and these rounds do not count.
			if !anyNew && s.tooFew { // This can last until the deadline, so the hosts that failed must get other tries.
				s.tried, s.pooled = nil, 0
			}
		case anyNew:
			s.failedRounds++
		case s.miss != nil || heard && s.readErr != nil || !s.answered && CodeOf(s.lookErr) == Denied:
			return interrupted(ctx, s.failure())
		case retry(ctx): // These rounds do not count, or quick refusals would use them all up.
		case crowded:
			s.failedRounds++
		default:
			return interrupted(ctx, s.failure())
		}
	}
	return interrupted(ctx, s.failure())
}

// tryKnownRoots tries the copies under the root that the caller knows, and those under the roots
// that a keeper has found genuine. It comes before each page, so no number of false entries delays them.
func (s *search) tryKnownRoots(ctx context.Context, a answer, read reader) (done bool) {
	if len(a.Locations) <= 1 && a.Next == nil {
		return false
	}
	return slices.ContainsFunc(s.knownRoots(a), func(root Root) bool {
		done, _ := s.tryPages(ctx, s.client.underRoot(ctx, s.cid, root), read)
		return done
	})
}

func (s *search) knownRoots(a answer) []Root {
	return slices.DeleteFunc(slices.Compact(append([]Root{s.root}, a.genuine()...)), func(root Root) bool { return root == Root{} })
}

// try reads from those locations in an answer that have not failed already.
func (s *search) try(ctx context.Context, a answer, read reader) (done, anyNew bool) {
	if s.tryKnownRoots(ctx, a, read) {
		return true, true
	}
	return s.tryPages(ctx, a, read)
}

func (s *search) tryPages(ctx context.Context, a answer, read reader) (done, anyNew bool) {
	if a.err != nil {
		s.lookErr = a.err
		return false, false
	}
	s.answered = true
	// A location, once seen, outweighs any keeper's word that there is none.
	if s.miss = nil; s.readErr == nil {
		s.miss = finalMiss(s.cid, a)
	}
	queue := s.untried(a)
	if anyNew = len(queue) > 0; anyNew && s.readErr == nil {
		s.readErr = ctx.Err() // The file is known, even if there is no time left to read it.
	}
	for doublings := 0; (len(queue) > 0 || a.Next != nil) && ctx.Err() == nil; {
		if queue, done = s.round(ctx, queue, doublings, a.Next != nil, read); done {
			return true, true
		} else if a.Next == nil {
			doublings++
			continue
		}
		a = s.client.nextPage(ctx, s.cid, a.Next)
		// A true copy that has failed once must not have to wait for all the false ones.
		if a.Next != nil {
			s.tried = slices.DeleteFunc(s.tried, func(loc api.Location) bool { return slices.Contains(s.knownRoots(a), loc.Place.Entry.Root) })
		}
		if s.tryKnownRoots(ctx, a, read) {
			return true, true
		}
		more := s.untried(a)
		// A page that did not come is a reason to ask again, as a new location is.
		queue, anyNew = append(more, queue...), anyNew || len(more) > 0 || a.err != nil
	}
	return false, anyNew
}

// tryPooled reads from the copies that have failed apart, taking together those that have one root.
func (s *search) tryPooled(ctx context.Context, read reader) (done bool) {
	if len(s.tried) == s.pooled {
		return false
	}
	for queue, doublings := pool(s.tried), 0; len(queue) > 0 && !done && ctx.Err() == nil; doublings++ {
		queue, done = s.round(ctx, queue, doublings, false, read)
	}
	s.pooled = len(s.tried)
	return done
}

// pool returns one location for each root that several of some locations have, with the sources of them all.
// Where a place comes twice, the later one counts.
func pool(locations []api.Location) (pooled []api.Location) {
	seen, at := map[group.Spot]bool{}, map[slot.Entry]int{}
	for _, loc := range slices.Backward(locations) {
		spot := group.Spot{Group: loc.Group, Offset: loc.Place.Offset}
		if i, again := at[loc.Place.Entry]; seen[spot] || isPooled(loc) {
			continue
		} else if again {
			elsewhere := api.Elsewhere{Group: loc.Group, Offsets: [][2]int64{{pooled[i].Place.Offset, spot.Offset}}}
			pooled[i].Sources = api.Pool(pooled[i].Sources, []api.OtherCopies{{At: elsewhere, Sources: loc.Sources}})
		} else {
			at[loc.Place.Entry], pooled = len(pooled), append(pooled, loc)
		}
		seen[spot] = true
	}
	return slices.DeleteFunc(pooled, func(loc api.Location) bool { return !isPooled(loc) })
}

func isPooled(loc api.Location) bool {
	return slices.ContainsFunc(loc.Sources, api.Source.Pooled)
}

// round gives each location a turn, and returns those that ran out of time. One
// that is left alone, with no more to come, has all the time that there is.
func (s *search) round(ctx context.Context, queue []api.Location, doublings int, more bool, read reader) (again []api.Location, done bool) {
	for i := 0; i < len(queue) && ctx.Err() == nil; i++ {
		turn, cancel := ctx, func() {}
		if more || len(again) > 0 || i+1 < len(queue) {
			turn, cancel = context.WithTimeout(ctx, (firstTurn+s.client.roundTrips())<<min(doublings, 16))
		}
		advanced, err := s.readOrRelocate(turn, queue[i], read)
		overtime := turn.Err() != nil
		cancel()
		switch {
		case err == nil:
			return nil, true
		case advanced:
			// Hosts come and go during a long read, so all is worth another try.
			s.tried, s.pooled, s.failedRounds, s.advanced = nil, 0, 0, true
		case !overtime:
			s.tried = append(s.tried, queue[i])
		}
		s.late, s.tooFew = s.late || errors.Is(err, gather.ErrLate), s.tooFew || errors.Is(err, gather.ErrTooFew)
		if s.readErr = err; overtime {
			again = append(again, queue[i])
		}
	}
	return again, false
}

func (s *search) untried(a answer) []api.Location {
	return slices.DeleteFunc(slices.Clone(a.Locations), func(loc api.Location) bool { return !s.worthTrying(loc) })
}

// readOrRelocate leaves a location with few sound sources as soon as a keeper
// knows of many more. With none to spare, a reader waits long for a host that
// trickles, and meanwhile hosts come back and shelves are rebuilt.
func (s *search) readOrRelocate(ctx context.Context, loc api.Location, read reader) (advanced bool, err error) {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	found := make(chan api.Location, 1)
	if code := loc.Place.Entry.Code; soundSources(loc) < code.K+(code.N-code.K)/2 {
		go func(c *Client) { // It may outlast this run of the search.
			if better, ok := c.awaitBetter(reading, loc); ok {
				found <- better
				stop()
			}
		}(s.client)
	}
	if advanced, err = read(reading, loc); err == nil {
		s.served = &loc
	}
	if err == nil || len(found) == 0 {
		return advanced, err
	}
	better := <-found
	further, err := s.readOrRelocate(ctx, better, read)
	if advanced = advanced || further; err != nil && !covers(better, loc) {
		// That keeper may have been behind, and what we left had not failed.
		further, err = read(ctx, loc)
	}
	return advanced || further, err
}

// awaitBetter asks keepers now and then, until one knows of many more sound sources.
func (c *Client) awaitBetter(ctx context.Context, loc api.Location) (_ api.Location, ok bool) {
	entry := loc.Place.Entry
	enough := soundSources(loc) + (entry.Code.N-entry.Code.K)/8
	for wait := firstTurn; pause.For(ctx, wait); wait = min(2*wait, 4*firstTurn) {
		for a := range c.askSeveralKeepers(ctx, entry.CID) {
			for _, other := range a.Locations {
				if other.Place.Entry == entry && soundSources(other) > enough && !covers(loc, other) {
					return other, true
				}
			}
		}
	}
	return api.Location{}, false
}

func soundSources(loc api.Location) (n int) {
	for _, source := range loc.Sources {
		if !source.Doubtful {
			n++
		}
	}
	return n
}

// worthTrying reports whether loc is of this file, and has a source that no
// failed location had, or had only as silent.
func (s *search) worthTrying(loc api.Location) bool {
	if entry := loc.Place.Entry; entry.CID != s.cid || entry.Validate() != nil {
		return false
	}
	return !slices.ContainsFunc(s.tried, func(old api.Location) bool { return covers(old, loc) })
}

func covers(old, loc api.Location) bool {
	if old.Group != loc.Group || old.Place != loc.Place {
		return false
	}
	for _, source := range loc.Sources {
		same := func(o api.Source) bool {
			return o.Index == source.Index && o.Peer == source.Peer && (source.Silent || !o.Silent)
		}
		if !slices.ContainsFunc(old.Sources, same) {
			return false
		}
	}
	return true
}

// finalMiss returns the error for an answer that [isFinalMiss], and nil for any other.
func finalMiss(cid ContentID, a answer) error {
	switch {
	case !isFinalMiss(a.Whereabouts):
		return nil
	case a.Loss != "":
		return api.UnknownAfterLoss(cid, a.Loss)
	}
	return rpc.Errorf(NotFound, "the swarm has never acknowledged %v", cid)
}

func (s *search) failure() error {
	switch {
	case s.miss != nil:
		return s.miss
	case errors.Is(s.readErr, context.DeadlineExceeded):
		return errUnfinished
	case s.readErr != nil:
		return because(s.readErr, Unavailable, "%v cannot be read now; try again when hosts are back", s.cid)
	case s.answered:
		return rpc.Errorf(Unavailable, "no keeper knows of %v, but none can be sure yet; try again later, or see `holdfast status`", s.cid)
	case errors.Is(s.lookErr, context.DeadlineExceeded):
		return errNoAnswer
	case CodeOf(s.lookErr) == Denied || errors.Is(s.lookErr, ErrNoKeeper):
		return s.lookErr
	}
	return fmt.Errorf("%w: %w", ErrNoKeeper, s.lookErr)
}
