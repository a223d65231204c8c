package bulk

import (
	"context"

	clientnames "github.com/ferrowood/holdfast/internal/client/names"
)

// Action is what a store would do with a path.
type Action string

// The actions. Only a name can show that a file is unchanged.
const (
	WouldStore  Action = "store"
	WouldKeep   Action = "keep"
	WouldRemove Action = "remove" // from the name
	WouldDelete Action = "delete" // from the disk
)

// DryRun has a [Store] decide all that it would, by the same code, and stop short of each offer and deletion: see [clientnames.Rehearse].
// [Store.Report] is then told only of failures. It reads no pipe, and does not ask whether the hosts have room.
type DryRun struct {
	Tell func(_ Action, path string, size int64) // is called once at a time
}

// tell stands for the report of a file that would not fail.
func (s *Store) tell(action Action, path string, size int64) {
	s.reporting.Lock()
	defer s.reporting.Unlock()
	s.DryRun.Tell(action, path, size)
}

func actionOn(r Result) Action {
	if r.Had {
		return WouldKeep
	}
	return WouldStore
}

// rehearsing returns the context of a run.
func (s *Store) rehearsing(ctx context.Context) context.Context {
	if s.DryRun == nil {
		return ctx
	}
	return clientnames.Rehearse(ctx)
}

// search stands for the upload of a pipe, which could not be read again.
func (s *Store) search(ctx context.Context, _ upload) error { return s.whyNotWalk(ctx) }
