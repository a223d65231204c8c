package fitness

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

var helpTask = &task.Kind{Name: "helping the plain keepers", Limit: 1}

// lagHistory has steady times. Only Tick uses it.
type lagHistory struct {
	behind       bool
	since        time.Duration // when that last changed
	longBehindAt time.Duration // when it last had lasted a grace
}

// help has a member in reserve take a share of the work once the others have been behind on proofs for a grace. Stores are
// then held back anyway, and losses are found late. It tries the reserve again after a day without that.
func (s *Service) help(v *view.View) {
	at := slices.IndexFunc(v.Keepers, func(keeper catalog.Keeper) bool { return keeper.Peer.ID == v.Self })
	if v.Session == 0 || at < 0 {
		return
	}
	helping, now := v.Keepers[at].Helping, s.SteadyTime()
	if behind := s.load.Behind(v.ProofLag); behind != s.lag.behind {
		s.lag.behind, s.lag.since = behind, now
	}
	wanted := helping && now-s.lag.longBehindAt < s.Deadline.Day()
	if s.lag.behind && now-s.lag.since >= s.Deadline.Grace() && (helping || slices.Contains(v.Reserve, v.Self)) {
		s.lag.longBehindAt, wanted = now, true
	}
	if wanted == helping {
		return
	}
	s.Tasks.Start(helpTask, nil, func(ctx context.Context) error {
		if wanted {
			s.Log.Warn("the plain keepers are behind on proofs, so this member takes a share of their work; add plain keepers")
		}
		return s.Catalog.SetHelping(ctx, wanted)
	})
}
