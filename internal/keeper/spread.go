package keeper

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/repair"
)

var spreadChore = &chore{"look for misplaced shelves", 1}

// maxSpreading is how many groups a keeper spreads out at a time.
const maxSpreading = 64

// spreader has groups that were placed under looser limits than today's placed again.
type spreader struct {
	next   time.Duration // for keepTime alone
	groups atomic.Pointer[[]group.ID]
}

// keepSpreading looks over all groups from time to time. It waits for the swarm's
// shape to hold for a quarter of a day, as machines that have only just come may
// soon go again.
func (k *Keeper) keepSpreading(v *census.View) {
	now := k.steady()
	if now < k.spreader.next {
		return
	}
	k.spreader.next = now + k.deadline.Move()
	if !v.Surveyed || k.storming() || now-v.Shaped < k.deadline.Day()/4 {
		k.spreader.groups.Store(nil)
		return
	}
	k.do(spreadChore, nil, func(context.Context) error {
		var found []group.ID
		for rec := range k.catalog.Groups() {
			if !v.Ours(rec.ID) {
				continue
			} else if _, misplaced := v.Swarm.Misplaced(rec); misplaced {
				found = append(found, rec.ID)
			}
		}
		// At random, so that those with nowhere to go hold up no others.
		secret.Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
		found = slices.Clone(found[:min(len(found), maxSpreading)])
		k.spreader.groups.Store(&found)
		return nil
	})
}

// misplaced returns the next move for each of the groups that are being spread out.
func (k *Keeper) misplaced(v *census.View) (needs []repair.Need) {
	ids := k.spreader.groups.Load()
	if ids == nil {
		return nil
	}
	for _, id := range *ids {
		if rec, ok := k.catalog.Group(id); ok {
			if need, ok := v.Swarm.Misplaced(rec); ok {
				needs = append(needs, need)
			}
		}
	}
	return needs
}
