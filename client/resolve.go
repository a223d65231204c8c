package client

import (
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/wire"
)

// maxTickets is how many tickets a store without a deadline may fumble.
const maxTickets = 8

// resolve decides what a store does after a setback. It does no I/O.
type resolve struct {
	timing  timing
	bounded bool // the caller has set a deadline, and that alone ends the store

	refusals int           // in a row
	refusing time.Duration // how long they have lasted
	hopeless time.Duration // the part of that in which waiting was said to be pointless
	picky    time.Duration // the part in which our own avoiding of hosts may be why
	fumbles  int
	spoiled  int // those of them for which busy hosts are not to blame
}

// step is what to do next.
type step struct {
	giveUp  bool
	forgive bool // stop avoiding hosts
	pause   time.Duration
}

// curable reports whether another offer may fare better.
func curable(err error) bool {
	code := wire.CodeOf(err)
	return code == Busy || code == Unavailable || code == wire.Conflict
}

// refused follows an offer that failed after the given time.
func (r *resolve) refused(err error, took time.Duration, avoiding bool) step {
	spent := r.refusing+took >= r.timing.limit || r.hopeless >= r.timing.brief
	if !curable(err) || spent && !r.bounded {
		return step{giveUp: true}
	}
	next := step{pause: r.timing.backoff(r.refusals, RetryAfter(err))}
	r.refusals++
	r.refusing += took + next.pause
	switch busy := wire.CodeOf(err) == Busy; {
	case busy && avoiding:
		r.picky += took + next.pause
		next.forgive = r.picky >= r.timing.brief
	case busy && RetryAfter(err) == 0:
		r.hopeless += took + next.pause
	default:
		r.hopeless = 0
	}
	return next
}

// waited follows an offer that found another client at work on the file, which
// is as good as progress.
func (r *resolve) waited(took time.Duration) step {
	r.refusals, r.refusing, r.hopeless, r.picky = 0, 0, 0, 0
	return step{pause: max(r.timing.pause-took, 0)}
}

// fumbled follows a ticket that came to nothing in the given time.
func (r *resolve) fumbled(err error, took time.Duration) step {
	if errors.Is(err, errCrowded) && r.fumbles > 0 { // Other hosts always get one chance.
		r.refusing += took
	}
	// Refusals between tickets still add up: a ticket alone is no progress.
	r.refusals, r.hopeless, r.picky = 0, 0, 0
	r.fumbles++
	spent := r.fumbles >= maxTickets || r.refusing >= r.timing.limit
	if !curable(err) || spent && !r.bounded {
		return step{giveUp: true}
	}
	// Hosts keep what they have proved, so each spoiled ticket may leave a copy behind.
	if !errors.Is(err, errCrowded) {
		r.spoiled++
	}
	restraint := time.Duration(max(r.spoiled-maxTickets, 0)) * r.timing.brief / 2
	return step{pause: r.timing.backoff(r.fumbles-1, RetryAfter(err)) + restraint}
}
