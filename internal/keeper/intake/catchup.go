package intake

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Before a store is proved, its keeper must have read etcd since the offer came: another keeper may just have revoked its key. That
// takes one or two round trips. For small new files the ticket goes out first, and the read runs beside the upload. Any other answer
// waits for the read, so none is stale. journal/fewer-round-trips.md has the measurements.

const (
	// maxEarlySpan bounds the slots that a ticket may have been given for in vain.
	maxEarlySpan = 512 << 10
	// No ticket goes ahead of its read while an earlier read has taken slowRead, as there may be no quorum.
	slowRead = 500 * time.Millisecond
)

// catchUp is one read of etcd.
type catchUp struct {
	began time.Time
	done  chan struct{}
	err   error
}

// catchUps remembers how the latest reads went. It is safe for concurrent use.
type catchUps struct {
	mu      sync.Mutex
	pending []*catchUp // the oldest first
	failed  bool
}

func (cs *catchUps) arePrompt() bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return !cs.failed && (len(cs.pending) == 0 || time.Since(cs.pending[0].began) < slowRead)
}

func (s *Service) beginCatchUp() *catchUp {
	cs, c := &s.catchUps, &catchUp{began: time.Now(), done: make(chan struct{})}
	cs.mu.Lock()
	cs.pending = append(cs.pending, c)
	cs.mu.Unlock()
	s.Tasks.Go(func(ctx context.Context) {
		defer close(c.done)
		c.err = s.Catalog.Sync(ctx)
		cs.mu.Lock()
		defer cs.mu.Unlock()
		cs.pending, cs.failed = slices.DeleteFunc(cs.pending, func(other *catchUp) bool { return other == c }), c.err != nil
	})
	return c
}

// awaitCatchUp returns nil once a read has ended, and an operator's key has not been revoked.
func (s *Service) awaitCatchUp(ctx context.Context, c *catchUp, from rpc.Caller) error {
	select {
	case <-c.done:
	case <-ctx.Done():
		return node.ErrNoQuorum
	}
	if c.err != nil {
		return node.ErrNoQuorum
	}
	return s.checkKey(from)
}

func (s *Service) checkKey(from rpc.Caller) error {
	if s.trust.SyncRevocations(); s.Self.Trust().Revoked(from.ID) {
		return errRevoked
	}
	return nil
}

// mayGoAhead reports whether an offer is a first try for small permanent files, which this keeper's mirror shows as new and well within their
// quota. The mirror has this keeper's own commits, so only the files' own keeper can tell that.
func (s *Service) mayGoAhead(v *view.View, from rpc.Caller, req api.OfferRequest) bool {
	span, used := int64(0), s.Catalog.Usage(from.ID)
	for _, entry := range req.Files {
		if span, used = span+entry.Layout().Span(), used+catalog.Cost(entry); len(s.Catalog.Find(entry.CID)) > 0 {
			return false
		}
	}
	quota := s.Catalog.QuotaOf(from.ID, from.Grant.Quota)
	return !req.Files[0].Term.IsTemporary() && req.SkipProof && !req.BatchFailed && len(req.Avoid) == 0 && span <= maxEarlySpan && (quota <= 0 || req.Following <= quota-quota/10-used) &&
		v.KeeperOfFile(req.Files[0].RoutingID()) == s.ID() && s.Catalog.WasCurrentWithin(s.Deadline.Prompt()) && s.catchUps.arePrompt()
}
