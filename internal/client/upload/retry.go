package upload

import (
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// maxTickets is how many tickets a store without a deadline may fail to use, besides those that [maxCopiesLeft] counts.
const maxTickets = 8

// maxCopiesLeft ends even a store with a deadline. Hosts keep what they have proved, so each
// ticket that fails after that may leave a copy, which the swarm then repairs for good. But n−k
// hostile hosts must not outlast a store: each can spoil one try, and one a second, before all are avoided.
func maxCopiesLeft(code erasure.Code) int { return max(maxTickets, code.N-code.K+2) }

// aloneAfter is how many copies a small file leaves before it asks for a group of its own, where a host that
// spoils a try is replaced and the other slots stay. One such host must not cost a group for every file.
const aloneAfter = 2

// tryResult is what a [retryPolicy] is told of a try that failed, besides its error.
type tryResult struct {
	ended      ending
	took       time.Duration
	avoiding   bool // the store avoids some hosts that have failed it
	copiesLeft int  // by all of its tries so far
}

// ending is how far a try got.
type ending int

const (
	offerRefused    ending = iota
	otherWasSending        // another client was at work on the file, which is as good as progress
	ticketFailed           // or the copy that the swarm had already
)

// retryPolicy decides what a store does after a failure. It is a value, and has no clock or I/O.
type retryPolicy struct {
	timing    core.Timing
	bounded   bool                                                  // the caller has set a deadline, and this policy leaves it to end the store
	maxCopies int                                                   // see [maxCopiesLeft]
	backoff   func(failures int, asked time.Duration) time.Duration // the only source of chance

	refusals    int           // in a row
	refusedFor  time.Duration // how long they have lasted
	hopelessFor time.Duration // the part of that in which waiting was said to be pointless
	avoidingFor time.Duration // the part in which our own avoiding of hosts may be why
	failures    int
	wasted      int // those of them for which busy hosts are not to blame
}

func newRetryPolicy(timing core.Timing, code erasure.Code, bounded bool) retryPolicy {
	return retryPolicy{timing: timing, bounded: bounded, maxCopies: maxCopiesLeft(code), backoff: timing.Backoff}
}

// step is what to do next.
type step struct {
	spoiled      bool // end with [ErrSpoiled], whatever the other fields say
	giveUp       bool // after the pause
	outOfReach   bool // a store with no deadline gives up here, after calls that got no answer, so our own link may be why
	stopAvoiding bool // stop avoiding hosts
	pause        time.Duration
}

// curable reports whether another offer may fare better.
func curable(err error) bool {
	code := rpc.CodeOf(err)
	return code == rpc.Busy || code == rpc.Unavailable || code == rpc.Conflict
}

// after returns the step that follows a try, and the policy for the next.
func (r retryPolicy) after(try tryResult, err error) (retryPolicy, step) {
	var next step
	switch try.ended {
	case offerRefused:
		next = r.refused(err, try.took, try.avoiding)
	case otherWasSending:
		next = r.waited(try.took)
	case ticketFailed:
		next = r.failed(err, try.took, try.copiesLeft)
	}
	next.spoiled = try.copiesLeft >= r.maxCopies
	return r, next
}

// refused follows an offer that failed after the given time.
func (r *retryPolicy) refused(err error, took time.Duration, avoiding bool) step {
	left := max(r.timing.Limit-r.refusedFor-took, 0)
	spent := left == 0 || r.hopelessFor >= r.timing.Brief
	outOfReach := spent && curable(err) && (rpc.CodeOf(err) == rpc.Unavailable || r.wasted > 0) // The hosts that we avoid may be why it refuses.
	if !curable(err) || spent && !r.bounded {
		return step{giveUp: true, outOfReach: outOfReach}
	}
	next := step{outOfReach: outOfReach, pause: r.backoff(r.refusals, errs.RetryAfter(err))}
	if !r.bounded && next.pause > left { // The wait ends at the limit, with a last offer unless the keeper has asked for longer.
		next.pause, next.giveUp = left, left < errs.RetryAfter(err)
	}
	r.refusals++
	r.refusedFor += took + next.pause
	switch busy := rpc.CodeOf(err) == rpc.Busy; {
	case busy && avoiding:
		r.avoidingFor += took + next.pause
		next.stopAvoiding = r.avoidingFor >= r.timing.Brief
	case busy && errs.RetryAfter(err) == 0:
		r.hopelessFor += took + next.pause
	default:
		r.hopelessFor = 0
	}
	return next
}

// waited follows an offer that found others at work.
func (r *retryPolicy) waited(took time.Duration) step {
	r.refusals, r.refusedFor, r.hopelessFor, r.avoidingFor = 0, 0, 0, 0
	return step{pause: max(r.timing.Pause-took, 0)}
}

// failed follows a ticket that came to nothing in the given time.
func (r *retryPolicy) failed(err error, took time.Duration, copiesLeft int) step {
	if errors.Is(err, errHostSilent) { // See [maxQuickGiveUps].
		return step{}
	}
	if errors.Is(err, errHostsBusy) && r.failures > 0 { // Other hosts always get one chance.
		r.refusedFor += took
	}
	// Refusals between tickets still add up: a ticket alone is no progress.
	r.refusals, r.hopelessFor, r.avoidingFor = 0, 0, 0
	r.failures++
	spent := r.failures-copiesLeft >= maxTickets || r.refusedFor >= r.timing.Limit
	outOfReach := spent && curable(err) && !errors.Is(err, errHostsBusy)
	if !curable(err) || spent && !r.bounded {
		return step{giveUp: true, outOfReach: outOfReach}
	}
	// Hosts keep what they have proved, so each spoiled ticket may leave a copy behind.
	if !errors.Is(err, errHostsBusy) {
		r.wasted++
	}
	restraint := time.Duration(max(r.wasted-maxTickets, 0)) * r.timing.Brief / 2
	return step{outOfReach: outOfReach, pause: r.backoff(r.failures-1, errs.RetryAfter(err)) + restraint}
}
