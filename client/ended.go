package client

import (
	"context"
	"iter"
	"strings"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A temporary object keeps its row when it ends, as versions never change. Tools delete their own copy of whatever they find
// listed, so a caller that serves such tools must treat the row as absent. Only the keepers can say when: this machine's clock has no part in it.

var errTermUnknown = rpc.Errorf(Unavailable, "it was stored for a term, and the keepers cannot tell yet whether that has ended; try again later, or see `holdfast status`")

// CheckRunning returns [ErrExpired] once the keepers say that the term of any part of a content is past, and an [Unavailable] error while
// they cannot tell. That is after the end that [Content.Term] gives, and before the bytes are dropped. It makes no call for permanent content.
func (c *Client) CheckRunning(ctx context.Context, content Content) error {
	states, err := c.termsOf(ctx, []Object{{Content: content}})
	if err != nil {
		return err
	}
	return content.failure(states[0])
}

// failure returns nil if the content's term is running.
func (c Content) failure(state api.TermState) error {
	if term, _ := c.Term(); state.IsPast() {
		return api.Expired(term)
	} else if !state.IsRunning() {
		return errTermUnknown
	}
	return nil
}

func (c *Client) termsOf(ctx context.Context, objects []Object) ([]api.TermState, error) {
	contents := make([]names.Pieces, len(objects))
	for i, o := range objects {
		contents[i] = o.Content.pieces
	}
	states, err := c.parts().Names.Terms(ctx, contents)
	if err != nil {
		return nil, errs.Interrupted(ctx, err)
	}
	return states, nil
}

// ListRunning is [Snapshot.List] without the objects that [Client.CheckRunning] finds ended, and the prefixes that have no others. Any error ends it.
// Among many such objects it yields one now and then that has only its Key and HasEnded, so that the caller can stop, and go on later [ListOptions.From] there.
func (s *Snapshot) ListRunning(ctx context.Context, o ListOptions) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		w := runningWalk{Snapshot: s, ListOptions: o, nodes: s.client.parts().Names.Nodes(ctx), yield: yield, batchSize: firstBatch}
		if w.next = max(o.Prefix, o.From, o.After+"\x00"); strings.HasPrefix(o.After, o.Prefix) {
			if folder, ok := o.folderOf(o.After); ok {
				if beyond := keyBeyond(folder); beyond == "" || beyond > w.next {
					w.next = beyond
				}
			}
		}
		for w.next != "" {
			w.readOn(ctx)
		}
	}
}

// The keepers are asked about so many pieces at once. The batches double, so that a short page costs little, and a long run of ended rows few round trips.
const (
	firstBatch   = 64
	largestBatch = 4 * api.MaxTerms
	pieceWeight  = 512 // bytes of a row that count as a piece, so that a batch takes about a megabyte at most
)

// runningWalk is the state of one [Snapshot.ListRunning].
type runningWalk struct {
	*Snapshot
	ListOptions
	nodes listing.Source
	yield func(Object, error) bool

	next      string   // the first key that has not been read; empty once the walk is over
	shown     string   // the last prefix that was yielded
	batch     []Object // read, and waiting for the keepers' word on some of them
	batched   int      // its pieces, with a long row counted as several
	batchSize int
}

// readOn goes through the rows from w.next, until it can leap over a folder.
func (w *runningWalk) readOn(ctx context.Context) {
	rows := w.version.Record.Rows(w.nodes, listing.Range{First: listing.Key(w.next), End: listing.Key(keyBeyond(w.Prefix))})
	w.next = ""
	for row, err := range rows {
		if err != nil {
			if w.flush(ctx) {
				w.yield(Object{}, w.readFailure(ctx, err))
			}
			return
		}
		object := objectOf(&w.version.Name, row)
		w.batch, w.batched = append(w.batch, object), w.batched+max(len(row.Extents), row.Weight()/pieceWeight, 1)
		permanent := !object.Content.IsTemporary()
		if (w.batched >= w.batchSize || permanent && len(w.batch) == 1) && !w.flush(ctx) {
			return
		} else if folder, gathered := w.folderOf(object.Key); gathered && (permanent || folder == w.shown) {
			if w.next = keyBeyond(folder); w.next != "" {
				return
			}
			break
		}
	}
	w.flush(ctx)
}

// flush yields what the batch has that is running, and reports whether to go on.
func (w *runningWalk) flush(ctx context.Context) bool {
	batch, isFull := w.batch, w.batched >= w.batchSize
	if isFull {
		w.batchSize = min(2*w.batchSize, largestBatch)
	}
	w.batch, w.batched = w.batch[:0], 0
	states, err := w.client.termsOf(ctx, batch)
	if err != nil {
		w.yield(Object{}, err)
		return false
	}
	for i, object := range batch {
		folder, gathered := w.folderOf(object.Key)
		if gathered && folder == w.shown || states[i].IsPast() && (i < len(batch)-1 || !isFull) {
			continue
		} else if states[i].IsPast() {
			object = Object{Key: object.Key, HasEnded: true}
		} else if !states[i].IsRunning() {
			w.yield(Object{}, errs.Because(errTermUnknown, Unavailable, "%.200q", object.Key))
			return false
		} else if gathered {
			object, w.shown = Object{Key: folder, IsPrefix: true}, folder
		}
		if !w.yield(object, nil) {
			return false
		}
	}
	return true
}
