package bulk

import (
	"context"

	"github.com/ferrowood/holdfast/client"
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

// DryRun has a [Store] decide all that it would, by the same code, and stop short of each upload, version and deletion.
// [Store.Report] is then told only of failures. It reads no pipe, and does not ask whether the swarm or the quota has room.
type DryRun struct {
	Client *client.Client
	Tell   func(_ Action, path string, size int64) // is called once at a time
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

// search stands for the upload of a file, which would begin so.
func (s *Store) search(ctx context.Context, u upload) error {
	if ctx.Err() != nil || u.isStream() {
		return s.whyNotWalk(ctx)
	}
	f, err := s.open(u)
	if err != nil {
		return err
	}
	defer f.Close()
	search := s.DryRun.Client.NewSecretSearch(s.fileNameOf(u))
	if err = search.WriteFrom(f, u.size()); err == nil {
		err = search.End()
	}
	return client.Refusal(err)
}
