package bulk

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// restoreWidth is the most fetches in flight, unless small files are coming quickly.
	restoreWidth = 16
	// widestRestore is the most while they are, if their [memoryShare] allows.
	widestRestore = 192
	// smallFile is the most that is read when a file is found.
	smallFile = 1 << 20
	// roomyPace is the bytes a second at which a small file mostly waited for round trips, so that the link has room for another.
	roomyPace = 256 << 10
	// idleLink is the bytes a second under which the fetches are waiting for something other than our link.
	idleLink = 2 << 10
	// fetchShare is the bytes a second that each fetch should have: a few packets for each of its k or more
	// connections. With less, they lose packets to each other, and back off until the link stands idle.
	fetchShare = 32 << 10
	// trickle is the bytes a second under which a full window is held up by its hosts, if our link has no queue.
	trickle = narrowest * fetchShare
	// promptAnswer is the longest that a keeper's answer may take, and still show that our link is not full.
	promptAnswer = 250 * time.Millisecond
	// queueDelay is how much longer than on an idle link such an answer may take: one packet at 250 kbit/s.
	// A router with a short queue delays nothing by promptAnswer, however full its link is.
	queueDelay = 50 * time.Millisecond
	// longestHold is how long the fetches in flight may keep all others from starting.
	// Slow hosts look like a slow link if the keepers are slow too.
	longestHold = time.Minute
	// stallTime is how long a full window may bring nothing, besides the longest that any file took to be found.
	stallTime = 2 * time.Second
	// trialTime is how long one more fetch stays while the others give way, to see whether their hosts are only late.
	trialTime = 10 * time.Second
)

// errGaveWay ends a fetch that is to be tried again after the others.
var errGaveWay = errors.New("its hosts are silent or slow, and other files are waiting")

// fetchWindow keeps as many fetches in flight as the link will bear. It goes by the bytes that
// arrive, since the time that a fetch takes does not tell a slow link from silent hosts,
// and by how soon a keeper answers, since the bytes do not tell it from slow ones.
type fetchWindow struct {
	mu       sync.Mutex
	changed  sync.Cond
	width    int
	extra    int // places beyond the width; see [fetchWindow.notePace]
	inFlight int
	entered  time.Time // when a fetch last began
	quick    bool      // one has been quick since the last look at the link
	prompt   bool      // a keeper has answered since then about as soon as on an idle link
	heard    bool      // or within promptAnswer, since it may be a farther keeper than the one that was timed

	halfTime time.Time     // of the timeout; zero if there is none
	stuck    time.Duration // after that, it opens fully if no fetch has ended for this long
	ended    time.Time     // when one last did, other than by giving way

	flowed      time.Time     // when the link last brought more than a trickle
	longestFind time.Duration // that succeeded
	firstTries  []*firstTry   // of the fetches that may give way, oldest first
	waiting     atomic.Int64  // files whose turn has yet to come
}

// firstTry is a fetch that has not given way in its round.
type firstTry struct {
	began  time.Time
	cancel context.CancelCauseFunc
}

// newFetchWindow returns a window that opens fully in the second half of ctx's time if its fetches are stuck,
// so that a wrong guess about the link keeps no file from being tried. While they keep ending, more would only crowd them.
func newFetchWindow(ctx context.Context) *fetchWindow {
	w := &fetchWindow{width: narrowest}
	if deadline, ok := ctx.Deadline(); ok {
		timeout := time.Until(deadline)
		w.halfTime, w.stuck = deadline.Add(-timeout/2), timeout/8
	}
	w.changed.L = &w.mu
	return w
}

// follow looks at the link every second, until ctx ends.
func (w *fetchWindow) follow(ctx context.Context, received func() int64) {
	if received == nil {
		received = func() int64 { return 0 }
	}
	for before := received(); pause.For(ctx, time.Second); {
		now := received()
		w.observe(now - before)
		before = now
	}
}

// promptLimit times a keeper's answer before any fetch has begun, and returns the time under which
// later ones count as prompt. It takes a second at most, and an eighth of ctx's time.
func promptLimit(ctx context.Context, echo func(context.Context) error) time.Duration {
	patience := time.Second
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/8)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if echo != nil && echo(ctx) == nil { // The first has a handshake to make.
		if began := time.Now(); echo(ctx) == nil {
			return min(time.Since(began)+queueDelay, promptAnswer)
		}
	}
	return 2 * queueDelay // A restore that is too narrow is only slow while its hosts are. One that is too wide stays slow.
}

// probe times a keeper's answer every second while the window holds fetches back, until ctx ends.
func (w *fetchWindow) probe(ctx context.Context, echo func(context.Context) error, keeper func() string, first time.Duration) {
	if keeper == nil {
		keeper = func() string { return "" }
	}
	limits := map[string]time.Duration{keeper(): first}
	for echo != nil && pause.For(ctx, time.Second) {
		if began, asked := time.Now(), keeper(); w.holdsBack() && echo(ctx) == nil {
			took := time.Since(began)
			limit := min(cmp.Or(limits[asked], promptAnswer), took+queueDelay) // The link may have been busy at the start.
			limits[asked] = limit
			w.mu.Lock()
			w.prompt, w.heard = w.prompt || took < limit, w.heard || took < promptAnswer
			w.mu.Unlock()
		}
	}
}

func (w *fetchWindow) holdsBack() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.width <= w.inFlight && (w.inFlight < restoreWidth || w.stalledFor() > 0)
}

// stalledFor returns how long files have waited behind a full window in which nothing began since the link was last
// busy, beyond what the slowest hosts so far have needed. The caller holds the lock.
func (w *fetchWindow) stalledFor() time.Duration {
	if w.inFlight < restoreWidth || w.waiting.Load() == 0 {
		return 0
	}
	return min(time.Since(w.entered), time.Since(w.flowed)) - w.longestFind
}

// observe sets the width by the bytes of the last second. If the fetches have stalled though a keeper answers
// promptly, their hosts are silent or trickle, and they give way.
func (w *fetchWindow) observe(bytes int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.changed.Broadcast()
	if bytes >= trickle {
		w.flowed = time.Now()
	}
	if w.heard && w.stalledFor() >= stallTime {
		w.giveWay()
	}
	switch borne := int(min(bytes/fetchShare, restoreWidth)); {
	case !w.halfTime.IsZero() && !time.Now().Before(w.halfTime) && time.Since(w.ended) >= w.stuck:
		w.width = restoreWidth
	case borne > w.width:
		w.width = borne
	case bytes < idleLink || w.prompt || time.Since(w.entered) > longestHold:
		w.width = min(max(w.width, w.inFlight+1), restoreWidth)
	case borne < w.width && !w.quick:
		w.width = max(w.width-1, narrowest)
	}
	w.quick, w.prompt, w.heard = false, false, false
}

// giveWay ends the first tries. A large file keeps what it has. The oldest stay, in case all hosts are only slow to answer.
// Theirs may be the only silent hosts, so one more stays, for [trialTime]. The caller holds the lock.
func (w *fetchWindow) giveWay() {
	others := w.firstTries[min(narrowest, len(w.firstTries)):]
	onTrial := slices.IndexFunc(others, func(f *firstTry) bool { return time.Since(f.began) < trialTime })
	for i, f := range others {
		if i != onTrial {
			f.cancel(errGaveWay)
		}
	}
}

// through runs fetch when there is room.
func (w *fetchWindow) through(fetch func() error) error {
	w.mu.Lock()
	for w.inFlight >= w.width+w.extra {
		w.changed.Wait()
	}
	began := time.Now()
	w.inFlight, w.entered = w.inFlight+1, began
	w.mu.Unlock()

	err := fetch()

	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.changed.Broadcast()
	if !errors.Is(err, errGaveWay) {
		w.ended = time.Now()
	}
	if w.inFlight--; err == nil && time.Since(began) < quick {
		w.width, w.quick = min(w.width+1, restoreWidth), true
	}
	return err
}

// notePace adds a place for each small file that came at a [roomyPace], and takes one away for any other fetch. Among nearby hosts
// the processor is the limit, and each further place only costs it k more handshakes.
func (w *fetchWindow) notePace(size int64, took time.Duration, hostsAreNearby bool, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil && !hostsAreNearby && size <= smallFile && float64(size) > roomyPace*max(took, queueDelay).Seconds() {
		w.extra = min(w.extra+1, widestRestore-restoreWidth)
	} else {
		w.extra = max(w.extra-1, 0)
	}
}

// places returns how many files a round should be trying at once.
func (w *fetchWindow) places() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return restoreWidth + w.extra
}

// mayGiveWay returns the context of a fetch that has a place in the window, and what ends it. That makes its error [errGaveWay] if
// the place was needed for another file.
func (w *fetchWindow) mayGiveWay(ctx context.Context) (_ context.Context, end func(error) error) {
	ctx, cancel := context.WithCancelCause(ctx)
	f := &firstTry{time.Now(), cancel}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.firstTries = append(w.firstTries, f)
	return ctx, func(err error) error {
		defer cancel(nil)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.firstTries = slices.DeleteFunc(w.firstTries, func(other *firstTry) bool { return other == f })
		if err != nil && context.Cause(ctx) == errGaveWay {
			return errGaveWay
		}
		return err
	}
}

func (w *fetchWindow) noteFound(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.longestFind = max(w.longestFind, took)
}

// eachWithin is [each] for a width that changes as jobs end.
func eachWithin[Job any](jobs []Job, width func() int, do func(Job)) {
	running, ended := 0, make(chan struct{})
	for _, job := range jobs {
		for ; running >= width(); running-- {
			<-ended
		}
		running++
		go func() {
			do(job)
			ended <- struct{}{}
		}()
	}
	for range running {
		<-ended
	}
}
