package gather

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// run is one fetch or one rebuild.
type run struct {
	*Gatherer
	group          group.ID
	code           erasure.Code
	coder          erasure.Coder
	sources        func() []api.Source
	permit         func() *api.SignedPermit // which may be nil
	silenceTimeout time.Duration
	progress       func(bytes int) // nil, or as in Job
	watchdog       *watchdog
	reader         bool // it is a fetch
	awaitsRoom     bool // its requests are held until our link has room: it is a rebuild, or has an [Options.Rate]
	narrow         bool // it reads a stripe at a time; see [Options.MaxReadAhead]
	// sourceOrder is a long fetch's own random order of all n indexes. Readers who come at once then share all
	// n links, before any host has reported a queue. It is ignored on a very fast link, where decoding parity
	// would cost more than it saves.
	sourceOrder []int

	mu       sync.Mutex
	liars    map[identity.ID]bool // may serve only what can be checked
	timedOut map[identity.ID]bool // not asked again in this run

	strict bool // see [api.ReadRequest.Strict]
}

func (g *Gatherer) newRun(id group.ID, code erasure.Code, sources func() []api.Source) (*run, error) {
	coder, err := erasure.For(code)
	if err != nil {
		return nil, err
	}
	return &run{
		Gatherer: g, group: id, code: code, coder: coder, sources: sources, silenceTimeout: silenceTimeout,
		liars: map[identity.ID]bool{}, timedOut: map[identity.ID]bool{}, permit: func() *api.SignedPermit { return nil },
	}, nil
}

// limitWaits makes the run give up on silent sources well within a grace, if that is not zero.
func (r *run) limitWaits(grace time.Duration) {
	r.silenceTimeout, r.watchdog = min(cmp.Or(grace/3, silenceTimeout), silenceTimeout), newWatchdog(grace)
}

// usable returns the sources that may be asked for q.
func (r *run) usable(q query) []api.Source {
	sources := slices.Clone(r.sources())
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(sources, func(s api.Source) bool {
		return s.Index < 0 || s.Index >= r.code.N || q.admits != nil && !q.admits(s) ||
			r.timedOut[s.Peer.ID] || r.liars[s.Peer.ID] && !q.checked()
	})
}

// giveUpOn keeps one silent host from costing a long wait in every batch.
func (r *run) giveUpOn(host identity.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.timedOut[host] = true
}

func (r *run) gaveUp() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.timedOut) > 0
}

// restore returns any block of a stripe, given a row that has it or k others.
func (r *run) restore(w *row, index int) ([]byte, error) {
	if w.has.has(index) {
		return w.pieces[index], nil
	} else if w.has.count() < r.code.K {
		return nil, ErrTooFew
	}
	blocks := slices.Clone(w.pieces)
	err := r.coder.Restore(blocks, index)
	return blocks[index], err
}

func (r *run) complain(host identity.ID, at stripe, finding api.Finding, evidence *api.Evidence) {
	if r.options.Complain != nil && r.scores.mayComplain(host, finding, time.Now()) {
		r.options.Complain(api.Complaint{
			Host: host, Group: r.group, Offset: at.file.Offset, Stripe: at.number, Finding: finding, Evidence: evidence,
		})
	}
}

// lookahead is how many batches are under way at once. The second keeps the
// link full while the first waits for its last source.
const lookahead = 2

// On a link faster than fastRate bytes a second, one long fetch at a time reads further ahead. It must
// check and decode on several cores to keep up.
const fastLookahead, fastRate = 4, 50e6

// MaxMemory is about the most that the batches of one fetch take:
// those under way, and the one being written out.
const MaxMemory = (lookahead + 1) * batchBytes

// upTo admits as many batches at once as width has ever returned.
func upTo[B any](width func() int) func(B, int) bool {
	most := 0
	return func(_ B, underWay int) bool {
		most = max(most, width())
		return underWay < most
	}
}

// readAhead yields read's result for each batch, in order, while it reads the next few. A batch starts once admit, which
// is told how many are under way, says yes. It must when all earlier ones have been yielded. readAhead returns only once
// no call of read is left.
func readAhead[B, T any](ctx context.Context, batches iter.Seq[B], admit func(next B, underWay int) bool, read func(context.Context, B) T) iter.Seq[T] {
	return func(yield func(T) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var reading guard.Group
		defer reading.Wait()
		defer cancel()

		var queue []chan T
		await := func(result chan T) T {
			value, ok := <-result
			if !ok {
				cancel()
				reading.Wait() // The read has panicked, so this does.
			}
			return value
		}
		for batch := range batches {
			var ready []T
			for !admit(batch, len(queue)) {
				if ready == nil {
					ready, queue = []T{await(queue[0])}, queue[1:]
				} else if yield(ready[0]) {
					ready = nil
				} else {
					return
				}
			}
			result := make(chan T, 1)
			reading.Go(func() {
				defer close(result)
				result <- read(ctx, batch)
			})
			queue = append(queue, result)
			if ready != nil && !yield(ready[0]) {
				return
			}
		}
		for _, result := range queue {
			if !yield(await(result)) {
				return
			}
		}
	}
}
