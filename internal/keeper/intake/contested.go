package intake

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Once a sender's turn is over, another may send the same file: see [senders]. If a silent host held both up, they
// finish together. Slots that nobody has proved can still be freed, so only one of them should go on to the proofs.

var errStoredMeanwhile = rpc.Errorf(rpc.Conflict, "another client has just stored this file; offer it again")

// beginCommit gives a sender that is already having the file proved a moment to finish.
func (s *Service) beginCommit(ctx context.Context, from rpc.Caller, id api.TicketID) (rpc.None, error) {
	t, err := s.table.renew(from.ID, id, s.Deadline.CommitLease())
	if err == nil {
		err = s.admitSent(ctx, t)
	}
	if err != nil || !t.yields || t.advance.swap != nil {
		return rpc.None{}, err
	}
	entry := t.places[0].Entry
	select {
	case <-s.table.queueForProofs(t):
	case <-time.After(s.Deadline.QuickCallTimeout()):
	case <-ctx.Done():
	}
	if len(s.CopiesOf(entry, from.ID)) > 0 {
		return rpc.None{}, errStoredMeanwhile
	}
	return rpc.None{}, nil
}

// contested reports whether a ticket's one file has another sender.
func (tt *ticketTable) contested(t *ticket) bool {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	return t.yields && len(tt.senders.tickets[senderKey(t.places[0].Entry)]) > 1
}

// queueForProofs notes that a ticket's file has been sent. Its channel closes when the sender that got that far first has ended.
func (tt *ticketTable) queueForProofs(t *ticket) <-chan struct{} {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	tt.beginCommitLocked(t)
	first := t
	for _, other := range tt.senders.tickets[senderKey(t.places[0].Entry)] {
		if other.sentAs != 0 && other.sentAs < first.sentAs {
			first = other
		}
	}
	if first == t {
		return finished
	}
	return first.done
}
