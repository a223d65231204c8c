// Package rebuild runs a host's rebuilds: it decides how many to take on, makes
// each shelf whole, and keeps the outcome until a keeper has collected it.
//
// Nothing here is saved. The slots on the shelf are the only record of a rebuild,
// so after a restart the keeper orders it again and only what is missing is read.
package rebuild

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Config is what a [Rebuilder] needs of its host.
type Config struct {
	// Spend refuses a new shelf that the host cannot afford to serve. It may be nil.
	Spend func(slots int, bytes int64) (done func(), _ error)

	Store    *shelf.Store
	Gatherer *gather.Gatherer
	Deadline func() settings.Deadline
	Down     func() int64 // the link, in bytes a second; zero if unknown
	Log      *slog.Logger
	// Sealed, unless it is nil, is told of each shelf that has been rebuilt, and from where. It must not block.
	Sealed func(group.ShelfID, group.List, []api.Source)
}

// Rebuilder takes keepers' orders to rebuild shelves. It is safe for concurrent use.
type Rebuilder struct {
	cfg Config

	// admitting puts orders in sequence. It is held while the disk syncs, which
	// mu never is, as a heartbeat takes that.
	admitting sync.Mutex
	stopped   bool          // guarded by admitting
	admitted  chan struct{} // wakes Run when it is idle

	mu      sync.Mutex
	jobs    map[group.ShelfID]*job
	pace    pace
	timings []Timing // of the latest jobs that have been ended
}

// New returns a rebuilder. Its work must be ended by a call of [Rebuilder.Run].
func New(cfg Config) *Rebuilder {
	return &Rebuilder{cfg: cfg, admitted: make(chan struct{}, 1), jobs: map[group.ShelfID]*job{}}
}

// Run measures the rebuilds' speed, and ends those that keepers have forgotten, until ctx ends.
// It returns once every rebuild has stopped.
func (r *Rebuilder) Run(ctx context.Context) {
	for ctx.Err() == nil {
		var next <-chan time.Time
		var admitted <-chan struct{}
		if r.idle() {
			admitted = r.admitted
		} else {
			next = time.After(r.cfg.Deadline().Retry())
		}
		select {
		case <-next:
		case <-admitted:
		case <-ctx.Done():
		}
		r.measure(time.Now())
		r.endForgotten()
	}
	r.admitting.Lock()
	r.stopped = true
	r.admitting.Unlock()
	r.endIf(func(*job) bool { return true })
}

// endForgotten ends the rebuilds that no keeper has asked about for a deadline. Finished ones that keep new
// rebuilds away have only a grace, which is how long a keeper waits with such a shelf for its holder to return.
func (r *Rebuilder) endForgotten() {
	deadline := r.cfg.Deadline()
	r.mu.Lock()
	inTheWay := r.load(0).uncollected >= maxUncollected
	r.mu.Unlock()
	r.endIf(func(j *job) bool {
		return j.unpolledFor(time.Duration(deadline)) || inTheWay && j.ended() && j.unpolledFor(deadline.GoneAfter())
	})
}

// idle reports whether there is nothing to measure until a rebuild is admitted.
func (r *Rebuilder) idle() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.jobs) == 0 && r.pace.extra == 0
}

// Start begins a rebuild, or gives one that is under way a new label and new
// sources. The caller has checked the order's signatures. Errors are
// [rpc.Error] or the store's.
func (r *Rebuilder) Start(signed api.RebuildOrder) error {
	o, err := openOrder(signed)
	if err != nil {
		return err
	}
	r.admitting.Lock()
	defer r.admitting.Unlock()
	old := r.job(o.shelf)
	if old == nil || old.ended() {
		// Checking a finished shelf again for a new keeper uses none of the link.
		finished := old != nil && old.err == nil && len(old.gaps.Holes) == 0
		if err := r.admit(o, finished); err != nil {
			return err
		}
	}
	if err := r.cfg.Store.CreateBeside(o.Label, o.Beside); err != nil {
		return err
	}
	if old != nil {
		if old.amend(o) {
			return nil
		}
		old.stop()
	}
	j := startJob(r.cfg, o)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.jobs[o.shelf], r.pace.lastBytes, r.pace.stuck = j, j.traffic(j.span), 0
	r.pace.chance = rand.Float64()
	select {
	case r.admitted <- struct{}{}:
	default:
	}
	return nil
}

// admit refuses an order unless the host has link and disk to spare for it. Every keeper sees the same
// spare capacity, and several may send orders.
func (r *Rebuilder) admit(o *order, finished bool) error {
	if r.stopped {
		return rpc.Errorf(rpc.Unavailable, "the host is stopping")
	}
	need := o.roomNeeded(r.cfg.Store)
	anyPace := o.Standby && need <= 0
	if r.Spare() == 0 && !finished && !(anyPace && r.hasRoom()) {
		return &rpc.Error{Code: rpc.Busy, Message: "the host has all the rebuilds that it can take", RetryAfter: r.cfg.Deadline().Beat()}
	}
	if free := r.cfg.Store.Free() - r.Owed(); need > 0 && need > free {
		return fmt.Errorf("%w: it needs %d bytes, and the host has room for %d", api.ErrNoRoomToRebuild, need, max(free, 0))
	}
	if o.Standby { // The budget of traffic does not count the trash.
		need = spanOf(o.places)
	}
	if r.cfg.Spend == nil || need <= 0 || r.cfg.Store.Has(o.shelf) { // A host always mends what it holds.
		return nil
	}
	done, err := r.cfg.Spend(len(o.places), need)
	if err == nil {
		done() // [Rebuilder.Owed] counts the bytes from here on.
	}
	return err
}

// hasRoom reports whether the host has the memory for another rebuild, however full its link is. That is
// all that a standby needs. It may turn out to lack some slots.
func (r *Rebuilder) hasRoom() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pace.room(r.load(0)) > 0
}

// Await returns when a rebuild has ended, or the wait is over. If it failed, the
// error says why.
func (r *Rebuilder) Await(ctx context.Context, req api.RebuildWait) (api.Progress, error) {
	j := r.job(req.Shelf)
	if j == nil {
		return api.Progress{}, errUnknown
	}
	j.notePoll()
	defer j.notePoll()
	select {
	case <-j.done:
	case <-time.After(min(req.Wait, time.Duration(r.cfg.Deadline())/2)):
	case <-ctx.Done():
		return api.Progress{}, ctx.Err()
	}
	progress, err := j.progress()
	if errors.Is(err, context.Canceled) {
		return api.Progress{}, errUnknown
	}
	progress.Spare = r.Spare()
	return progress, err
}

var errUnknown = rpc.Errorf(rpc.NotFound, "the host is not rebuilding that shelf")

// End stops a rebuild, or forgets one that has ended. The shelf stays.
func (r *Rebuilder) End(id group.ShelfID) {
	r.endIf(func(j *job) bool { return j.shelf == id })
}

func (r *Rebuilder) endIf(match func(*job) bool) {
	r.admitting.Lock()
	defer r.admitting.Unlock()
	for _, j := range r.all() {
		if match(j) {
			j.stop()
			r.mu.Lock()
			delete(r.jobs, j.shelf)
			r.remember(j)
			r.mu.Unlock()
		}
	}
}

// Building lists the rebuilds that no keeper has ended yet, in order.
func (r *Rebuilder) Building() []group.ShelfID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.SortedFunc(maps.Keys(r.jobs), group.ShelfID.Compare)
}

// Orders returns the labels of those rebuilds, which show that keepers ordered them.
func (r *Rebuilder) Orders() (labels []identity.Signed[group.Label]) {
	for _, id := range r.Building() {
		if j := r.job(id); j != nil {
			labels = append(labels, j.signedLabel())
		}
	}
	return labels
}

// Spare returns how many more rebuilds the host would take now.
func (r *Rebuilder) Spare() int {
	deadline, down := r.cfg.Deadline(), r.cfg.Down()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pace.spare(r.load(down), deadline)
}

// Owed returns the bytes of disk that the rebuilds under way have yet to fill.
func (r *Rebuilder) Owed() (bytes int64) {
	for _, j := range r.all() {
		bytes += j.bytesLeft()
	}
	return bytes
}

func (r *Rebuilder) measure(now time.Time) {
	received, down := r.cfg.Gatherer.Received(), r.cfg.Down()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pace.observe(now, r.load(down), received)
}

// load sums up the jobs. The caller holds r.mu.
func (r *Rebuilder) load(down int64) load {
	l := load{down: down}
	for _, j := range r.jobs {
		if j.ended() {
			l.uncollected++
		} else if j.extra { // It must not keep a first rebuild away.
			l.memory += j.memory
		} else {
			l.running++
			l.memory += j.memory
			l.backlog += j.traffic(j.bytesLeft())
		}
	}
	return l
}

func (r *Rebuilder) job(id group.ShelfID) *job {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.jobs[id]
}

func (r *Rebuilder) all() []*job {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Values(r.jobs))
}
