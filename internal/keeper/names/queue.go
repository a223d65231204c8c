package names

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// maxPlaces may be taken with one operator's key. Further writers wait outside the queue.
	maxPlaces = 256
	queuePoll = 20 * time.Millisecond
)

var errNotFirst = &rpc.Error{Code: rpc.Busy, Message: "it is another writer's turn at the name", RetryAfter: 5 * queuePoll}

// queues are kept by the caller's key, so nobody can hold up another operator's name. See [api.QueueForName].
type queues struct {
	mu         sync.Mutex
	byOperator map[identity.ID][]place // in the order of their turns
}

type place struct {
	api.QueueRequest
	renewed time.Time
}

func (s *Service) queueForName(ctx context.Context, from rpc.Caller, req api.QueueRequest) (isFirst bool, _ error) {
	if err := slot.CheckLabel(req.Name.Label); err != nil {
		return false, rpc.Errorf(rpc.Usage, "%v", err)
	}
	s.queues.update(from.ID, req)
	ctx, cancel := context.WithTimeout(ctx, api.PlaceLife/3)
	defer cancel()
	for !req.Leaves && !s.queues.mayWrite(from.ID, req.Name, req.Writer) {
		if !pause.For(ctx, queuePoll) {
			return false, nil
		}
	}
	return !req.Leaves, nil
}

func (q *queues) update(operator identity.ID, req api.QueueRequest) {
	q.mu.Lock()
	defer q.mu.Unlock()
	places := slices.DeleteFunc(q.byOperator[operator], func(p place) bool {
		return p.hasLapsed() || p.Name == req.Name && p.Writer == req.Writer && p.SinceMS <= req.SinceMS
	})
	if !req.Leaves {
		places = append(places, place{req, time.Now()})
		slices.SortFunc(places, func(a, b place) int {
			return cmp.Or(cmp.Compare(a.Seen, b.Seen), cmp.Compare(a.SinceMS, b.SinceMS), cmp.Compare(a.Writer, b.Writer))
		})
	}
	if q.byOperator == nil {
		q.byOperator = map[identity.ID][]place{}
	}
	if q.byOperator[operator] = places[:min(len(places), maxPlaces)]; len(places) == 0 {
		delete(q.byOperator, operator)
	}
}

func (p place) hasLapsed() bool { return time.Since(p.renewed) > api.PlaceLife }

// mayWrite reports whether a writer is the first of a name's queue, or there is none.
func (q *queues) mayWrite(operator identity.ID, name slot.Name, writer uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, p := range q.byOperator[operator] {
		if p.Name == name && !p.hasLapsed() {
			return p.Writer == writer
		}
	}
	return true
}
