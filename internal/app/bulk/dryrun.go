package bulk

import (
	"context"
	"os"
	"sync"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/rpc"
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
// [Store.Report] is then told only of failures. It reads no pipe, and does not ask whether the hosts have room.
type DryRun struct {
	Client *client.Client
	Tell   func(_ Action, path string, size int64) // is called once at a time

	mu      sync.Mutex
	usage   func() usageAnswer // asks the keepers, once
	spent   client.QuotaUsage  // by the files so far
	charged map[client.ContentID]bool
}

type usageAnswer struct {
	client.QuotaUsage
	err error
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

// rehearse stands for the upload of a file, which must leave some quota spare.
func (s *Store) rehearse(ctx context.Context, u upload, term client.Term, spare int64) error {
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
	if err != nil {
		return client.Refusal(err)
	}
	return s.DryRun.charge(ctx, f, u.size(), term.IsTemporary(), spare)
}

// charge adds a file to what the run would spend, or refuses it as the keepers would. With no f, size is itself the cost.
func (d *DryRun) charge(ctx context.Context, f *os.File, size int64, isTemporary bool, spare int64) error {
	d.mu.Lock()
	if d.usage == nil {
		d.charged, d.usage = map[client.ContentID]bool{}, once(func() (a usageAnswer) {
			a.QuotaUsage, a.err = d.Client.Usage(ctx)
			return a
		})
	}
	d.mu.Unlock()
	usage := d.usage()
	what, limit, used, spent := "quota", usage.Quota, usage.Bytes, &d.spent.Bytes
	if isTemporary {
		what, limit, used, spent = "the allowance for temporary files", usage.Allowance, usage.Today, &d.spent.Today
	}
	if usage.err != nil || limit == 0 || size == 0 {
		return usage.err
	}
	var parts map[client.ContentID]int64
	cost := size
	if f != nil {
		var err error
		if parts, err = wiring.Of(d.Client).Uploader.Costs(ctx, f, size, isTemporary); err != nil {
			return err
		}
		cost = 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, partCost := range parts {
		if !d.charged[id] {
			cost += partCost
		}
	}
	if cost > 0 && cost+spare > limit-used-*spent {
		return rpc.Errorf(rpc.Denied, "over %s: %d of %d bytes would be used, and this file needs %d more; ask the network's admin for more", what, used+*spent, limit, cost+spare)
	}
	for id := range parts {
		d.charged[id] = true
	}
	*spent += cost
	return nil
}

// chargeRow stands for a file's share of a version: its row, and its bytes if they are to be packed. A pack's padding is about a twelfth of that.
func (d *DryRun) chargeRow(ctx context.Context, f *uploaded) error {
	const leastVersion = 25 << 10
	cost := f.rowQuota() / 2 // What is kept free is twice what a row takes.
	if pieces := f.object.Content.Pieces(); !f.result.Had && len(pieces) == 1 && pieces[0].In == (client.Stored{}) {
		cost += f.size() + f.size()/12
	}
	return d.charge(ctx, nil, cost, false, leastVersion)
}
