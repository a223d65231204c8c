package locate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// maxFailedRounds is how many rounds of look-ups may be crowded out, or show new
// locations that then yield no byte, before a pass gives up.
const maxFailedRounds = 4

// firstTurn is how long one of several locations is read before the next has a
// go, besides the round trips. Turns double each round, once the last page has come.
// A false one, on hosts that trickle, could otherwise keep a reader from the true one for ever.
const firstTurn = time.Second

// pass is one go through all the locations that can be found for a search.
type pass struct {
	*Search
	read     Reader
	patience *patience

	tried        []api.Location // those that failed where the reader now stands
	pooled       int            // how many copies had, when they were last tried together
	failedRounds int

	// What the keepers have said.
	answered bool
	miss     error // see [finalMiss]
	lookErr  error // the latest from a keeper, unless one has answered

	hostsHeard int // how many answered, if they were all asked

	// How the locations have failed.
	readErr  error // the latest
	late     bool  // one failed for want of a host that was slow
	tooFew   bool  // or for want of any host
	unheard  bool  // and perhaps only because some were not heard
	advanced bool  // one got the reader further, and then failed
}

// run returns nil once a location has served.
func (p *pass) run(ctx context.Context) error {
	retry := core.UnlessHurried(ctx, p.core.Timing().UntilDeadline(ctx))
	if p.tryFirst(ctx) {
		return nil
	}
	for again := true; again && ctx.Err() == nil && p.miss == nil && p.failedRounds < maxFailedRounds; {
		var r roundResult
		received := p.core.Gatherer.Received()
		if slices.ContainsFunc(p.finder.locators, func(l locator) bool { return l.tryAgain(ctx, p, &r) }) || !r.anyNew && p.tryPooled(ctx) {
			return nil
		}
		crowded := !r.heard && p.core.Gatherer.Received()-received > busyLinkBytes
		again = p.allowsAnotherRound(ctx, r, crowded, retry)
	}
	return errs.Interrupted(ctx, p.failure())
}

func (p *pass) tryFirst(ctx context.Context) (served bool) {
	if p.served != nil {
		return p.tryAll(ctx, p.admit(ctx, []api.Location{*p.served}))
	}
	return slices.ContainsFunc(p.finder.locators, func(l locator) bool { return l.tryFirst(ctx, p) })
}

// allowsAnotherRound may pause, by calling retry, before it reports true.
func (p *pass) allowsAnotherRound(ctx context.Context, r roundResult, crowded bool, retry func(context.Context) bool) bool {
	switch {
	case p.late && p.patience.overdueForLate():
		return false
	case r.incomplete && p.miss == nil && !p.late && retry(ctx): // Its sources come one by one, and these rounds do not count.
		if !r.anyNew && p.tooFew { // This can last until the deadline, so the hosts that failed must get other tries.
			p.tried, p.pooled = nil, 0
		}
	case r.anyNew:
		p.failedRounds++
	case p.miss != nil || r.heard && p.readErr != nil || !p.answered && errs.CodeOf(p.lookErr) == rpc.Denied:
		return false
	case retry(ctx): // These rounds do not count, or quick refusals would use them all up.
	case crowded:
		p.failedRounds++
	default:
		return false
	}
	return true
}

// admit is [pass.untried] for locations that have just been found. If there are any, the file
// counts as known from then on, even if there is no time left to read it.
func (p *pass) admit(ctx context.Context, found []api.Location) []api.Location {
	queue := p.untried(found)
	if len(queue) > 0 && p.readErr == nil {
		p.readErr = ctx.Err()
	}
	return queue
}

// untried returns the locations that are of this file, and have a source that no failed location had, or had only as silent.
func (p *pass) untried(found []api.Location) []api.Location {
	return slices.DeleteFunc(slices.Clone(found), func(loc api.Location) bool {
		return !isLocationOf(p.cid, loc) || slices.ContainsFunc(p.tried, func(old api.Location) bool { return Covers(old, loc) })
	})
}

// tryAll gives locations ever longer turns, until one has served or all have failed. Copies of one root that are
// slow go on as one location: each turn begins afresh, so by turns they would only throw each other's work away.
func (p *pass) tryAll(ctx context.Context, queue []api.Location) (served bool) {
	for doublings := 0; len(queue) > 0 && !served && ctx.Err() == nil; doublings++ {
		queue, served = p.takeTurns(ctx, queue, doublings, false)
		queue = p.joinCopies(queue)
	}
	return served
}

// tryPooled reads from the copies that have failed apart, taking together those that have one root.
func (p *pass) tryPooled(ctx context.Context) (served bool) {
	return p.tryAll(ctx, p.newPools())
}

// newPools returns the pools of the copies that have been tried, unless there are no more of those than the last time.
func (p *pass) newPools() []api.Location {
	copies := slices.DeleteFunc(slices.Clone(p.tried), isPooled)
	if len(copies) == p.pooled {
		return nil
	}
	p.pooled = len(copies)
	return pool(copies)
}

// joinCopies replaces those of some locations that have another copy, among them or among the failed, with their pools.
func (p *pass) joinCopies(queue []api.Location) (joined []api.Location) {
	shared := map[slot.Entry]bool{}
	for _, loc := range pool(slices.Concat(p.tried, queue)) {
		shared[loc.Place.Entry] = true
	}
	for _, loc := range queue {
		if shared[loc.Place.Entry] && !isPooled(loc) {
			p.tried = append(p.tried, loc)
		} else {
			joined = append(joined, loc)
		}
	}
	if len(joined) == len(queue) {
		return queue
	}
	return append(joined, p.newPools()...)
}

// takeTurns gives each location a turn, and returns those that ran out of time. One
// that is left alone, with no more to come, has all the time that there is.
func (p *pass) takeTurns(ctx context.Context, queue []api.Location, doublings int, more bool) (again []api.Location, served bool) {
	for i := 0; i < len(queue) && ctx.Err() == nil; i++ {
		turn, cancel := ctx, func() {}
		if more || len(again) > 0 || i+1 < len(queue) {
			turn, cancel = context.WithTimeout(ctx, p.turn(doublings, more))
		}
		advanced, err := p.readOrRelocate(turn, queue[i])
		overtime := turn.Err() != nil
		cancel()
		switch {
		case err == nil:
			return nil, true
		case advanced:
			// Hosts come and go during a long read, so all is worth another try.
			p.tried, p.pooled, p.failedRounds, p.advanced = nil, 0, 0, true
		case !overtime:
			p.tried = append(p.tried, queue[i])
		}
		p.late, p.tooFew = p.late || errors.Is(err, gather.ErrLate), p.tooFew || errors.Is(err, gather.ErrTooFew)
		p.unheard = p.unheard || wantsAnswers(err)
		if p.readErr = err; overtime {
			again = append(again, queue[i])
		}
	}
	return again, false
}

// turn returns how long one of several locations is read for. A pass that waits for late hosts follows one in which short turns
// have failed. Each turn begins the wait afresh, so it gives whole ones, unless more locations are on their way.
func (p *pass) turn(doublings int, more bool) time.Duration {
	turn := (firstTurn + p.core.RoundTrips()) << min(doublings, 16)
	if more {
		return turn
	}
	return max(turn, p.patience.lateHostWait)
}

// readOrRelocate leaves a location with few sound sources as soon as a keeper
// knows of many more. With none to spare, a reader waits long for a host that
// trickles, and meanwhile hosts come back and shelves are rebuilt.
func (p *pass) readOrRelocate(ctx context.Context, loc api.Location) (advanced bool, err error) {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	found := make(chan api.Location, 1)
	if code := loc.Place.Entry.Code; soundSources(loc) < code.K+(code.N-code.K)/2 {
		go func(f *Finder) { // It may outlast the pass.
			if better, ok := f.byKeepers.awaitBetter(reading, loc); ok {
				found <- better
				stop()
			}
		}(p.finder)
	}
	if advanced, err = p.readFrom(reading, loc); err == nil {
		p.served = &loc
	}
	if err == nil || len(found) == 0 {
		return advanced, err
	}
	better := <-found
	further, err := p.readOrRelocate(ctx, better)
	if advanced = advanced || further; err != nil && !Covers(better, loc) {
		// That keeper may have been behind, and what we left had not failed.
		further, err = p.readFrom(ctx, loc)
	}
	return advanced || further, err
}

func (p *pass) readFrom(ctx context.Context, loc api.Location) (advanced bool, err error) {
	if wait := p.patience.lateHostWait; wait > 0 {
		ctx = gather.WithSilenceTimeout(ctx, wait)
	}
	return p.read(ctx, loc)
}

func (p *pass) failure() error {
	switch {
	case p.miss != nil:
		return p.miss
	case errors.Is(p.readErr, context.DeadlineExceeded):
		return errs.ErrUnfinished
	case p.readErr != nil:
		return errs.Because(p.readErr, rpc.Unavailable, "%v cannot be read now; try again when hosts are back", p.cid)
	case p.answered:
		return unsureMiss(p.cid)
	case errs.CodeOf(p.lookErr) == rpc.Denied:
		return p.lookErr
	case p.hostsHeard > 0: // This is no ErrNoKeeper, since other files may well be found.
		return rpc.Errorf(rpc.Unavailable, "no keeper could answer, and the %d hosts that did have too few slots of %v; try again when keepers or hosts are back", p.hostsHeard, p.cid)
	}
	return fmt.Errorf("%w; to read without keepers, give the address of any running host with --host", p.keepersFailure())
}

func (p *pass) keepersFailure() error {
	switch {
	case errors.Is(p.lookErr, context.DeadlineExceeded):
		return errs.ErrNoAnswer
	case errors.Is(p.lookErr, api.ErrNoKeeper):
		return p.lookErr
	}
	return fmt.Errorf("%w: %w", api.ErrNoKeeper, p.lookErr)
}
