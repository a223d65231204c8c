package host

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// unreachedSuccessors has each shelf whose successor did not answer the last call.
type unreachedSuccessors struct {
	mu sync.Mutex
	of map[group.ShelfID]unreached
}

type unreached struct {
	successor rpc.Peer
	since     time.Time
}

// outOfReachError is the failure of a call to a successor that has not answered for so long that another should be drawn.
type outOfReachError struct{ error }

// noteReach records whether a successor has answered a call, and returns the call's error. That becomes an
// [outOfReachError] after half a deadline: a reboot or a short outage is no reason to move a shelf again.
func (h *Host) noteReach(ctx context.Context, ho handover, err error) error {
	id, table := ho.Label.Shelf, &h.handovers.unreached
	if errors.Is(ctx.Err(), context.Canceled) { // by the keeper
		return err
	} else if rpc.CodeOf(err) != rpc.Failed {
		table.forget(id)
	} else if time.Since(table.add(id, *ho.Successor)) >= time.Duration(h.deadline())/2 {
		return outOfReachError{err}
	}
	return err
}

// add returns since when the successor has not answered.
func (u *unreachedSuccessors) add(id group.ShelfID, successor rpc.Peer) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.of == nil {
		u.of = map[group.ShelfID]unreached{}
	}
	if old, ok := u.of[id]; !ok || old.successor != successor {
		u.of[id] = unreached{successor, time.Now()}
	}
	return u.of[id].since
}

func (u *unreachedSuccessors) forget(id group.ShelfID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.of, id)
}

// names forgets the shelves that the host no longer has, and returns the successors of the others, each once.
func (u *unreachedSuccessors) names(has func(group.ShelfID) bool) (names []string) {
	u.mu.Lock()
	all := maps.Clone(u.of)
	u.mu.Unlock()
	for id, noted := range all {
		if has(id) {
			names = append(names, noted.successor.String())
		} else {
			u.forget(id)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
