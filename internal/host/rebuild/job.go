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

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// job is the rebuild of one shelf.
type job struct {
	shelf  group.ShelfID
	code   erasure.Code
	span   int64 // bytes of all its slots
	memory int64 // the most that its batches take
	extra  bool  // as in api.RebuildOrder
	cancel context.CancelFunc
	bytes  atomic.Int64 // as in api.Progress
	onDisk atomic.Int64 // nanoseconds, as in Timing
	made   *blockSums

	permit atomic.Pointer[api.SignedPermit] // of the latest order. A request may want it after the job has ended

	done chan struct{} // closed once the rest of these are set
	gaps gather.Gaps
	err  error

	mu       sync.Mutex
	order    *order                       // the latest; nil once it is too late to amend
	label    identity.Signed[group.Label] // of the latest order
	polledAt time.Time
	timing   Timing
	spoiled  map[int64]bool // slots that have failed their roots so far
}

func startJob(cfg Config, o *order) *job {
	ctx, cancel := context.WithCancel(context.Background())
	j := &job{
		shelf: o.shelf, code: o.code, span: spanOf(o.places), extra: o.Extra, cancel: cancel, done: make(chan struct{}),
		order: o, label: o.Label, polledAt: time.Now(), spoiled: map[int64]bool{}, made: newBlockSums(o.places),
	}
	j.timing = Timing{Group: j.shelf.Group, Index: j.shelf.Index, Bytes: j.span, Extra: j.extra, Ordered: time.Now()}
	j.permit.Store(o.Permit)
	j.memory = min(j.traffic(j.span), gather.RebuildMemory)
	go func() {
		defer close(j.done)
		defer cancel()
		started := time.Now()
		j.err = guard.Do(func() (err error) {
			j.gaps, err = j.run(ctx, cfg)
			return err
		})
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

// run makes the missing slots, and then seals the shelf. An order that arrives meanwhile may have better
// sources and a later seal, so any holes are tried again under it. So are those of an extra rebuild, which
// may have given up on helpers that were serving others.
func (j *job) run(ctx context.Context, cfg Config) (gather.Gaps, error) {
	began := time.Now()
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
	j.noteOnDisk(began)
	timed := &timedShelf{Shelf: sh, job: j, fetched: time.Now()}
	for yield := j.extra; ; o, yield = j.latest(), false {
		gaps, err := cfg.Gatherer.Rebuild(ctx, gather.Job{
			ID: j.shelf, Shelf: timed, Places: missing, WriteOffs: o.WriteOffs,
			Sources:  func() []api.Source { return j.latest().Sources },
			Permit:   j.permit.Load,
			Progress: func(bytes int) { j.bytes.Add(int64(bytes)) },
			Made:     j.made.add,
			Spoiled:  j.noteSpoiled,
			Grace:    cfg.Deadline().Grace(),
			Extra:    yield,
		})
		if err != nil {
			return gather.Gaps{}, err
		}
		if starved := yield && len(gaps.Holes) > len(gaps.Miscoded); !starved && j.close(o) {
			sealing := time.Now()
			err := sh.Seal(o.Seal, o.List)
			if j.noteOnDisk(sealing); err == nil {
				j.noteWritten(timed.fetched)
			}
			if err == nil && cfg.Sealed != nil {
				cfg.Sealed(j.shelf, o.places, o.Sources)
			}
			if err != nil || taken == 0 {
				return gaps, err
			}
			// This host can never fill those places, so fail, and let the shelf go to another host.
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
	j.order, j.label, j.polledAt = o, o.Label, time.Now()
	j.permit.Store(o.Permit)
	return true
}

// close stops the job from taking new orders, and reports true, unless an order has come since last. With
// nil it always does.
func (j *job) close(last *order) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if last != nil && j.order != last {
		return false
	}
	j.order = nil
	return true
}

// notePoll records that a keeper has asked for the job's progress.
func (j *job) notePoll() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.polledAt = time.Now()
}

func (j *job) unpolledFor(limit time.Duration) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return time.Since(j.polledAt) > limit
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

func (j *job) progress() (api.Progress, error) {
	p := api.Progress{Bytes: j.bytes.Load()}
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

// bytesLeft returns, roughly, the bytes of disk that the job has yet to fill.
func (j *job) bytesLeft() int64 {
	if j.ended() {
		return 0
	}
	return max(j.span-j.bytes.Load(), 0)
}

// traffic returns the bytes of shares that it takes to make so many of slots.
func (j *job) traffic(bytes int64) int64 { return int64(float64(bytes) * j.code.RepairCost()) }
