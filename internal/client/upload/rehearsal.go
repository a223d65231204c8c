package upload

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// rehearsal stands in for the keepers in a dry run. Its stores are encoded and charged, and nothing is offered or sent.
type rehearsal struct {
	mu      sync.Mutex
	usage   *api.OwnUsage // as the stores so far would leave it; nil until a keeper has told it
	charged map[slot.Entry]bool
}

type rehearsalKey struct{}

// Rehearse returns a context whose stores send nothing, and are denied where the quota or the allowance would deny them.
func Rehearse(ctx context.Context) context.Context {
	return context.WithValue(ctx, rehearsalKey{}, &rehearsal{charged: map[slot.Entry]bool{}})
}

// rehearse takes the place of a store's offers.
func (s *store) rehearse(ctx context.Context, r *rehearsal, e slot.Entry) error {
	usage, err := r.learnUsage(ctx, s.core)
	if err != nil {
		return err
	}
	account, used, limit := "quota", &usage.Bytes, usage.Quota
	if e.Term.IsTemporary() {
		account, used, limit = "the allowance for temporary files", &usage.Today, usage.Allowance
	} else if v := s.options.version; v != nil && v.Removes {
		account, used, limit = "quota, and what removals may take beyond it", &usage.Removals, api.RemovalQuota
	}
	if limit == 0 || s.isStored(ctx, e) {
		return ctx.Err()
	}
	cost, following := e.Cost(), s.options.Following()+s.options.Spare
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.charged[e] {
		return nil
	} else if max(following, 0) > limit-*used-cost {
		return rpc.Errorf(rpc.Denied, "over %s: %d of %d bytes would be used, and this store needs %d more; ask the network's admin for more", account, *used, limit, cost+following)
	}
	r.charged[e], *used = true, *used+cost
	return nil
}

func (r *rehearsal) learnUsage(ctx context.Context, c *core.Core) (*api.OwnUsage, error) {
	r.mu.Lock()
	usage := r.usage
	r.mu.Unlock()
	if usage != nil {
		return usage, nil
	}
	told, err := core.Ask(ctx, c, api.ShowUsage, rpc.None{})
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil && r.usage == nil {
		r.usage = &told
	}
	return r.usage, err
}

// isStored reports whether the swarm has a copy that a store could count on: with all of its slots, and a whole term left.
func (s *store) isStored(ctx context.Context, e slot.Entry) bool {
	for loc := range s.uploader.finder.LocationsOf(ctx, e.CID) {
		has, slots := loc.Place.Entry, map[int]bool{}
		for _, source := range loc.Sources {
			slots[source.Index] = true
		}
		isSame := has == e || has.Code != e.Code && has.Size == e.Size && has.Term == e.Term && s.mayTry(has.Code)
		if isSame && len(slots) == has.Code.N && (!e.Term.IsTemporary() || time.Since(loc.Group.Made()) <= group.OpenFor(e.Term)) {
			return true
		}
	}
	return false
}
