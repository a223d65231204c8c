package scatter

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

const (
	// These are how many stripes may be on their way to relays at once. The first fills 100 Mbit/s at 60 ms, and the most 1 Gbit/s.
	fewestUploads, firstUploads, mostUploads = 2, 16, 224
	// On an idle link a stripe reaches its relay within idleTrips round trips and uploadSlack: two are for a handshake, five
	// for TCP's slow start, and one for the call. The limit is what the link has carried in aimTrips, so it grows until the link is full.
	idleTrips, aimTrips, uploadSlack = 8, 10, 50 * time.Millisecond
	// firstBurst is the most of the link's time that the first stripes may be expected to take.
	firstBurst = 6 * time.Second
	// rateMemory is how many times the aim a measure of the link's rate counts, unless a higher one comes.
	rateMemory = 5
	// samples is how many stripes' times are remembered.
	samples = 32
)

// uplink bounds the stripes that all of a client's stores have on their way to relays, to as many as its link carries without a long queue.
// With more, packets would be lost, and a stripe that is late could not be told from one that waits. It is safe for concurrent use.
type uplink struct {
	mu      sync.Mutex
	limit   int
	taken   int
	waiting []*turn

	arrivals  int        // of stripes at relays, ever
	best      [2]float64 // the most stripes a second, since bestSince and in the span before it
	bestSince time.Time

	times []time.Duration // that the latest stripes took to reach most of their hosts
	quick time.Duration   // the lower quartile of those, which n−k slow relays cannot raise

	latest     time.Time // see [pace]
	latestTook time.Duration
	stalls     int // see [pace]
	stalledAt  time.Time
}

// turn is leave to send one stripe.
type turn struct {
	granted  chan struct{}
	ended    bool
	arrivals int // the uplink's, when it was granted
}

func (t *turn) isGranted() bool {
	select {
	case <-t.granted:
		return true
	default:
		return false
	}
}

func newUplink(throttle *rate.Limiter) uplink {
	if throttle == nil {
		return uplink{limit: firstUploads}
	}
	return uplink{limit: min(max(int(throttle.Limit()/2/erasure.StripeSize), fewestUploads), firstUploads)}
}

// ask joins the line for a turn. The caller must end it, granted or not.
func (u *uplink) ask() *turn {
	u.mu.Lock()
	defer u.mu.Unlock()
	t := &turn{granted: make(chan struct{})}
	u.waiting = append(u.waiting, t)
	u.grant()
	return t
}

// noteOpening takes how long a ticket's first requests waited for the link, beyond their round trips. Until a stripe has
// arrived, that is all that can keep a slow link from being handed minutes of them.
func (u *uplink) noteOpening(bytes int, waited time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.arrivals == 0 && waited > 0 {
		u.limit = max(min(u.limit, int(float64(bytes)*float64(firstBurst)/float64(waited)/erasure.StripeSize)), fewestUploads)
	}
}

// size returns the limit.
func (u *uplink) size() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.limit
}

func (u *uplink) grant() {
	for ; len(u.waiting) > 0 && u.taken < u.limit; u.taken++ {
		u.waiting[0].arrivals = u.arrivals
		close(u.waiting[0].granted)
		u.waiting = u.waiting[1:]
	}
}

// end does nothing for nil, or for a turn that has ended.
func (u *uplink) end(t *turn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if t == nil || t.ended {
		return
	} else if t.ended = true; t.isGranted() {
		u.taken--
	} else {
		u.waiting = slices.DeleteFunc(u.waiting, func(w *turn) bool { return w == t })
	}
	u.grant()
}

// arrived ends the turn of a stripe that has reached its relay. It reports whether that waited for the uplink.
func (u *uplink) arrived(t *turn, took, roundTrip time.Duration) (held bool) {
	defer u.end(t)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.arrivals++
	now, aim := time.Now(), aimTrips*roundTrip+uploadSlack
	// No stripe arrives in under two round trips, but a second try may be credited with the blocks of the first.
	rate := float64(u.arrivals-t.arrivals) / max(took, 2*roundTrip, time.Millisecond).Seconds()
	if since := now.Sub(u.bestSince); since > rateMemory*max(aim, took) {
		u.best, u.bestSince = [2]float64{0, u.best[0]}, now
	}
	u.best[0] = max(u.best[0], rate)
	// Stripes that began together arrive together, and only the last of them shows the rate. So the limit falls by steps.
	if limit := int(max(u.best[0], u.best[1])*aim.Seconds()) + 1; limit >= u.limit {
		u.limit = min(limit, mostUploads)
	} else if took > aim {
		u.limit = max(u.limit-1, fewestUploads)
	}
	return took > idleTrips*roundTrip+uploadSlack
}

// noteSpread records how long a stripe took to reach most of its hosts.
func (u *uplink) noteSpread(began time.Time, took time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.times = append(u.times[max(0, len(u.times)+1-samples):], took)
	u.quick, u.stalls = slices.Sorted(slices.Values(u.times))[len(u.times)/4], 0
	if began.After(u.latest) {
		u.latest, u.latestTook = began, took
	}
}

// noteStuck records a stripe that was given up while nothing overtook it. The link may have become much slower, or the relay may be dead.
// So its time is no measure of the link, and stripes that were on their way together count as one stall.
func (u *uplink) noteStuck(began, now time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !began.Before(u.stalledAt) {
		u.stalls, u.stalledAt = u.stalls+1, now
		u.limit, u.best = max(u.limit/2, fewestUploads), [2]float64{}
	}
}

// pace goes by the latest stripe too, so that it follows a link that is slowing down.
func (u *uplink) pace() pace {
	u.mu.Lock()
	defer u.mu.Unlock()
	return pace{usual: max(u.quick, u.latestTook), latest: u.latest, stalls: u.stalls, stalledAt: u.stalledAt}
}
