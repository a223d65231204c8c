package locate

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// maxBatches is how many look-ups may be on the wire. Questions that arrive
// meanwhile share the next one, so batching never delays a lone reader.
const maxBatches = 4

// Answer is what one keeper said of one file.
type Answer struct {
	api.Whereabouts
	err error
}

// isFinalMiss reports whether a keeper knows of no such file, and says that asking again will not change that.
func isFinalMiss(w api.Whereabouts) bool { return len(w.Locations) == 0 && (w.Never || w.Loss != "") }

// unconfirmed returns the answer without its claims that a miss is final, and that there is no more to know.
func (a Answer) unconfirmed() Answer {
	a.Never, a.Loss, a.KnowsAll = false, "", false
	return a
}

type question struct {
	cid   slot.ContentID
	reply chan Answer
	asker context.Context
}

// lookups is the queue of questions. It is as long as the callers are many.
type lookups struct {
	mu      sync.Mutex
	queue   []question
	batches int

	heard        bool      // a keeper has answered a batch
	waitingSince time.Time // the first question since one last did; zero if there has been none
}

// noteAnswer records that a keeper has answered a batch.
func (l *lookups) noteAnswer() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heard, l.waitingSince = true, time.Time{}
}

// overdue reports whether the keepers owe an answer, and have given none yet or none within patience.
func (l *lookups) overdue(patience time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.waitingSince.IsZero() && (!l.heard || time.Since(l.waitingSince) >= patience)
}

// lookUp asks any keeper where a file is.
func (k *keeperLocator) lookUp(ctx context.Context, cid slot.ContentID) Answer {
	if ctx.Err() != nil {
		return Answer{err: ctx.Err()}
	}
	q := question{cid, make(chan Answer, 1), ctx}
	if k.add(q) {
		go k.sendBatches()
	}
	select {
	case a := <-q.reply:
		return a
	case <-ctx.Done():
		return Answer{err: ctx.Err()}
	}
}

// add queues q, and reports whether the caller must start a sender.
func (l *lookups) add(q question) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, q)
	if l.waitingSince.IsZero() {
		l.waitingSince = time.Now()
	}
	if l.batches == maxBatches {
		return false
	}
	l.batches++
	return true
}

// next takes a batch. If there is none, the sender must end.
func (l *lookups) next() []question {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = slices.DeleteFunc(l.queue, func(q question) bool { return q.asker.Err() != nil }) // or they would pile up in an outage
	n := min(len(l.queue), api.MaxLookup)
	if n == 0 {
		l.batches--
	}
	batch := l.queue[:n:n]
	l.queue = l.queue[n:]
	return batch
}

func (k *keeperLocator) sendBatches() {
	c := k.core
	for batch := k.next(); len(batch) > 0; batch = k.next() {
		req := api.LookupRequest{CIDs: make([]slot.ContentID, len(batch))}
		for i, q := range batch {
			req.CIDs[i] = q.cid
		}
		ctx, cancel := context.WithTimeout(c.Life, c.LookupTime())
		end := k.outage.watch(c)
		found, err := api.Ask(ctx, c.Keepers, api.Lookup, req)
		cancel()
		end(err == nil)
		if err == nil {
			k.noteAnswer()
			c.WelcomeInBackground()
		}
		for i, q := range batch {
			q.reply <- answerAt(found, i, err)
		}
	}
}

func answerAt(found []api.Whereabouts, i int, err error) Answer {
	if err != nil {
		return Answer{err: err}
	}
	if i >= len(found) {
		return Answer{err: rpc.Errorf(rpc.Unavailable, "a keeper left the file out of its answer")}
	}
	return Answer{Whereabouts: found[i]}
}

// lookUpCurrent takes the word of keepers that cannot catch up only if no other answers, and keeps half of its time for them.
func (k *keeperLocator) lookUpCurrent(ctx context.Context, req api.LookupRequest) ([]api.Whereabouts, error) {
	c := k.core
	current, limit := req, c.LookupTime()
	current.Current = true
	if end, ok := ctx.Deadline(); ok {
		limit = min(limit, time.Until(end)/2)
	}
	asking, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if found, err := api.Ask(asking, c.Keepers, api.Lookup, current); err == nil {
		return found, nil
	}
	found, err := core.Ask(ctx, c, api.Lookup, req)
	if err == nil {
		k.addOtherKeepersLocations(ctx, req, found, min(limit/4, c.Timing().Brief))
	}
	return found, err
}

// addOtherKeepersLocations adds to one keeper's answer the locations that others give within a limit. Any of them may be behind.
func (k *keeperLocator) addOtherKeepersLocations(ctx context.Context, req api.LookupRequest, found []api.Whereabouts, limit time.Duration) {
	c := k.core
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	keepers := firstKeepers(c.Keepers.Ranked(nil))
	answers := make([][]api.Whereabouts, len(keepers))
	var asking sync.WaitGroup
	for i, keeper := range keepers {
		asking.Go(func() { answers[i], _ = api.Lookup.Do(ctx, c.RPC, keeper, req) })
	}
	asking.Wait()
	for _, other := range answers {
		for i := range min(len(other), len(found)) {
			for _, loc := range other[i].Locations {
				if !slices.ContainsFunc(found[i].Locations, func(known api.Location) bool { return Covers(known, loc) }) {
					found[i].Locations, found[i].Never = append(found[i].Locations, loc), false
				}
			}
		}
	}
}

// nextPage asks for more of a file's locations.
func (k *keeperLocator) nextPage(ctx context.Context, cid slot.ContentID, from *group.Spot) Answer {
	found, err := k.lookUpCurrent(ctx, api.LookupRequest{CIDs: []slot.ContentID{cid}, Fresh: true, From: from})
	return answerAt(found, 0, err)
}

// underRoot asks for the first of a file's locations that have a given root.
func (k *keeperLocator) underRoot(ctx context.Context, cid slot.ContentID, root slot.Hash) Answer {
	found, err := k.lookUpCurrent(ctx, api.LookupRequest{CIDs: []slot.ContentID{cid}, Root: &root})
	a := answerAt(found, 0, err).unconfirmed()
	a.Next = nil
	return a
}

// maxGenuine is how many of a keeper's genuine roots are tried. A file has one for each code that it was stored under.
const maxGenuine = 4

func (a Answer) genuine() []slot.Hash { return a.Genuine[:min(len(a.Genuine), maxGenuine)] }

// genuineFirst puts the copies under a page's genuine roots ahead of its own.
func (k *keeperLocator) genuineFirst(ctx context.Context, cid slot.ContentID, page Answer) Answer {
	for _, root := range page.genuine() {
		page.Locations = append(k.underRoot(ctx, cid, root).Locations, page.Locations...)
	}
	return page
}

// firstKeepers returns the first few keepers of a ranking, counted by key, or one with many addresses could
// crowd the others out. Of each it keeps the first address, which is some keeper's word, and the last, which may be the config's.
func firstKeepers(ranked []rpc.Peer) (keepers []rpc.Peer) {
	last := map[identity.ID]rpc.Peer{}
	for _, keeper := range ranked {
		last[keeper.ID] = keeper
	}
	taken := map[identity.ID]bool{}
	for _, keeper := range ranked {
		if taken[keeper.ID] || len(taken) == core.MaxKeepersAsked {
			continue
		}
		taken[keeper.ID], keepers = true, append(keepers, keeper)
		if last[keeper.ID] != keeper {
			keepers = append(keepers, last[keeper.ID])
		}
	}
	return keepers
}

// askSeveral has several keepers catch up and say where a file is, and
// yields their answers as they come. A miss is final only once enough keepers have said so,
// and is Never only if none of them has lost its catalog.
func (k *keeperLocator) askSeveral(ctx context.Context, cid slot.ContentID) iter.Seq[Answer] {
	c := k.core
	return func(yield func(Answer) bool) {
		ctx, cancel := context.WithTimeout(ctx, c.LookupTime())
		defer cancel()
		// The config may name only some keepers. If none tells of more, those will do.
		_, _ = c.Welcome(ctx)
		keepers := firstKeepers(c.Keepers.Ranked(cid[:]))

		type reply struct {
			Answer
			from identity.ID
		}
		replies := make(chan reply, len(keepers))
		req := api.LookupRequest{CIDs: []slot.ContentID{cid}, Fresh: true}
		for _, keeper := range keepers {
			go func() {
				found, err := api.Lookup.Do(ctx, c.RPC, keeper, req)
				replies <- reply{answerAt(found, 0, errs.FromKeeper(keeper, err)), keeper.ID}
			}()
		}
		needed, denied, knowing := c.Keepers.DenialsNeeded(), map[identity.ID]bool{}, map[identity.ID]bool{}
		loss := ""
		for range keepers {
			r := <-replies
			a := r.unconfirmed()
			if isFinalMiss(r.Whereabouts) {
				if denied[r.from], loss = true, cmp.Or(loss, r.Loss); len(denied) >= needed {
					a.Never, a.Loss = loss == "", loss
				}
			}
			if r.KnowsAll {
				knowing[r.from] = true
			}
			if a.KnowsAll = len(knowing) >= needed; !yield(a) {
				return
			}
		}
	}
}

// confirmMiss returns the first answer of several keepers that settles whether there is such a file.
func (k *keeperLocator) confirmMiss(ctx context.Context, cid slot.ContentID) Answer {
	for a := range k.askSeveral(ctx, cid) {
		if isFinalMiss(a.Whereabouts) || len(a.Locations) > 0 {
			return a
		}
	}
	return Answer{err: api.ErrOneDenial}
}
