// Package witness lets a keeper know that its catalog is the network's, and is not old. It cannot tell that from its
// own disk, which may have been put back, nor from its quorum, which may have been cut off and replaced.
//
// The witnesses are a few hosts that the catalog lists. The rule is:
//
//   - a write is acknowledged only once half of them have saved a mark that covers it;
//   - the catalog is believed only while over half have answered lately, and shown no mark that it does not know;
//   - the list changes only while the catalog is believed, or on the admin's word.
//
// So a catalog that lacks an acknowledged write meets a witness that says so. Package view has the sizes of the
// quorums, and [node.Node.IsBelieved] says which answers depend on them.
package witness

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/recovery/generation"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// Service is safe for concurrent use.
type Service struct {
	*node.Node
	generation *generation.Service

	mu       sync.Mutex
	contacts map[identity.ID]*contact
	answered chan struct{} // closed, and replaced, when any call ends

	pages  chargePages
	signer markSigner

	chosen, chargesDue time.Duration // steady times; only the tick uses them
}

// New returns the service. It starts nothing.
func New(n *node.Node, generation *generation.Service) *Service {
	return &Service{Node: n, generation: generation, contacts: map[identity.ID]*contact{}, answered: make(chan struct{})}
}

// Record returns nil once enough witnesses have saved a mark of all that this keeper's catalog had at the call.
// Nothing may be acknowledged before. Calls that overlap share their pings. The client whose call ctx belongs to is given the mark too.
func (s *Service) Record(ctx context.Context) error {
	if v := s.View(); len(s.Catalog.Generation().Witnesses()) == 0 && s.replace(ctx, v.Generation, s.choose(v)) != nil {
		return s.Unavailable()
	}
	mark := s.Catalog.Mark() // no later than the witnesses', so that a catalog which satisfies them satisfies the client
	if g := s.Catalog.Generation(); !s.isSavedBy(ctx, g.Witnesses(), g.FormerWitnesses()) {
		return node.ErrNoWitnesses
	}
	s.GiveMark(ctx, mark)
	return nil
}

func (s *Service) isSavedBy(ctx context.Context, list, former group.Holders) bool {
	return len(list) > 0 && s.saveMark(ctx, list, true) && s.tellFormer(ctx, former)
}

// saveMark has a quorum save the catalog's mark. For few, see [poll].
func (s *Service) saveMark(ctx context.Context, list group.Holders, few bool) bool {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.ShortCallTimeout())
	defer cancel()
	mark := s.Catalog.Mark()
	return s.poll(ctx, poll{list: list, quorum: s.quorumOf(list).Write, save: true, few: few,
		counts: func(_ *view.Host, c *contact) bool { return c.saved.Compare(mark) >= 0 }})
}

func (s *Service) quorumOf(list group.Holders) view.Quorum {
	return view.QuorumOf(list, s.CodeForNewFiles())
}

// Confirm asks the witnesses itself, briefly, if too few of their answers have come by way of their own keepers. One of those may be down.
func (s *Service) Confirm(ctx context.Context) {
	v := s.View()
	if s.IsWitnessed(v) || v.Phase != view.Complete {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	if since := time.Now().Add(-s.Deadline.HeardLately() / 2); s.haveAnswered(ctx, v.Generation, v.Generation.Witnesses(), since) {
		s.NoteWitnessed(v.Generation.Number, since)
	}
}

// haveAnswered reports whether enough of a list of witnesses have answered any keeper since a time. It calls those that have not.
func (s *Service) haveAnswered(ctx context.Context, g belief.Generation, list group.Holders, since time.Time) bool {
	v := s.View()
	asks := func(h *view.Host) bool { // No keeper follows a revoked host, so none knows what it has shown.
		return v.CanTestify(h) || s.Self.Trust().Revoked(h.Record.Peer.ID) && g.WaitOver()
	}
	return s.poll(ctx, poll{list: list, quorum: s.quorumOf(list).Read, asks: asks,
		counts: func(h *view.Host, c *contact) bool { return isSince(h.StatusAt, since) || isSince(c.answeredAt, since) }})
}

// confirmWait is short, since status waits for it. Calls that take longer go on, and count for the next caller.
const confirmWait = 500 * time.Millisecond

// isSince goes by the wall clock too, as the other stands still while a machine is suspended.
func isSince(t, since time.Time) bool { return !t.Before(since) && !t.Round(0).Before(since) }
