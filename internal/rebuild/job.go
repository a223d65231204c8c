package rebuild

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/shelf"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// job is the rebuild of one shelf.
type job struct {
	shelf  group.ShelfID
	code   erasure.Code
	span   int64 // bytes of all its slots
	memory int64 // the most that its batches take
	cancel context.CancelFunc
	bytes  atomic.Int64 // as in wire.Progress

	done chan struct{} // closed once the rest of these are set
	last *order        // by which it finished
	gaps gather.Gaps
	err  error

	mu       sync.Mutex
	order    *order                       // the latest; nil once it is too late to amend
	label    identity.Signed[group.Label] // of the latest order
	attended time.Time
	spoiled  map[int64]bool // slots that have failed their roots so far
}

func startJob(cfg Config, o *order) *job {
	ctx, cancel := context.WithCancel(context.Background())
	j := &job{
		shelf: o.shelf, code: o.code, span: spanOf(o.places), cancel: cancel, done: make(chan struct{}),
		order: o, label: o.Label, attended: time.Now(), spoiled: map[int64]bool{},
	}
	j.memory = min(j.traffic(j.span), gather.MaxMemory)
	go func() {
		defer close(j.done)
		defer cancel()
		started := time.Now()
		j.gaps, j.err = j.run(ctx, cfg)
		j.close(nil)
		log := cfg.Log.With("group", j.shelf.Group, "index", j.shelf.Index)
		switch {
		case ctx.Err() != nil:
		case j.err != nil:
			log.Warn("cannot rebuild a shelf", "error", j.err)
		case len(j.gaps.Holes) > 0:
			log.Warn("rebuilt a shelf with holes", "holes", len(j.gaps.Holes), "miscoded", len(j.gaps.Miscoded))
		default:
			log.Debug("rebuilt a shelf", "bytes", j.span, "took", time.Since(started))
		}
	}()
	return j
}

// run fills the shelf and then finishes it. An order that came meanwhile may
// have better sources and a later seal, so it gets a turn too.
func (j *job) run(ctx context.Context, cfg Config) (gather.Gaps, error) {
	sh, err := cfg.Store.Get(j.shelf)
	if err != nil {
		return gather.Gaps{}, err
	}
	defer sh.Close()
	o := j.latest()
	missing, err := j.missing(ctx, sh, o.places)
	if err != nil {
		return gather.Gaps{}, err
	}
	taken := len(missing)
	if missing, err = sh.Expect(missing); err != nil {
		return gather.Gaps{}, err
	}
	taken -= len(missing)
	for ; ; o = j.latest() {
		gaps, err := cfg.Gatherer.Remake(ctx, gather.Job{
			ID: j.shelf, Shelf: sh, Places: missing, WriteOffs: o.WriteOffs,
			Sources:  func() []wire.Source { return j.latest().Sources },
			Progress: func(bytes int) { j.bytes.Add(int64(bytes)) },
			Spoiled:  j.noteSpoiled,
			Grace:    cfg.Deadline().Grace(),
		})
		if err != nil {
			return gather.Gaps{}, err
		}
		if j.close(o) {
			j.last = o
			if err := o.finish(sh); err != nil || taken == 0 {
				return gaps, err
			}
			// These are no holes, since this host will never fill them. Another must.
			return gaps, fmt.Errorf("%d slots cannot go on this shelf: %w", taken, shelf.ErrTaken)
		}
		missing = missing[:0]
		for _, offset := range gaps.Holes {
			place, _ := o.places.At(offset)
			missing = append(missing, place)
		}
	}
}

// missing returns the places at which the shelf has no good slot.
func (j *job) missing(ctx context.Context, sh *shelf.Shelf, places group.List) (missing group.List, _ error) {
	for _, place := range places {
		_, err := sh.Slot(place.Offset)
		if !errors.Is(err, slot.ErrAbsent) {
			err = sh.Check(place)
		}
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err == nil:
			j.bytes.Add(place.Entry.Layout().Span())
		case shelf.IsLoss(err):
			missing = append(missing, place)
		default:
			return nil, err
		}
	}
	return missing, nil
}

func (j *job) latest() *order {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.order
}

func (j *job) signedLabel() identity.Signed[group.Label] {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.label
}

func (j *job) noteSpoiled(offset int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.spoiled[offset] = true
}

// amend has the job go on under a new order, if it still can.
func (j *job) amend(o *order) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.order == nil || j.order.contents != o.contents {
		return false
	}
	j.order, j.label, j.attended = o, o.Label, time.Now()
	return true
}

// close ends amendments, unless there has been one since last. With nil it
// ends them regardless.
func (j *job) close(last *order) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if last != nil && j.order != last {
		return false
	}
	j.order = nil
	return true
}

// attend records that a keeper has asked after the job.
func (j *job) attend() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.attended = time.Now()
}

func (j *job) neglected(limit time.Duration) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return time.Since(j.attended) > limit
}

func (j *job) stop() {
	j.cancel()
	<-j.done
}

func (j *job) ended() bool {
	select {
	case <-j.done:
		return true
	default:
		return false
	}
}

func (j *job) progress() (wire.Progress, error) {
	p := wire.Progress{Bytes: j.bytes.Load()}
	if !j.ended() {
		// A large miscoded file can take longer than the keeper will wait.
		j.mu.Lock()
		defer j.mu.Unlock()
		p.Miscoded = slices.Sorted(maps.Keys(j.spoiled))
		return p, nil
	}
	p.Done, p.Holes, p.Miscoded = j.err == nil, j.gaps.Holes, j.gaps.Miscoded
	return p, j.err
}

// owed returns, roughly, the bytes of disk that the job has yet to fill.
func (j *job) owed() int64 {
	if j.ended() {
		return 0
	}
	return max(j.span-j.bytes.Load(), 0)
}

// traffic returns the bytes of shares that it takes to make so many of slots.
func (j *job) traffic(bytes int64) int64 { return bytes * int64(j.code.D) / int64(j.code.Symbols()) }
