package catalog

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
)

// These store the transitions of package belief. Each that takes a generation's number is an [ErrConflict] if another has begun since.

func (c *Catalog) circumstances() belief.Circumstances {
	return belief.Circumstances{Now: time.Now(), Deadline: c.opts.Deadline, Trust: c.opts.Trust, Tally: c.Tally}
}

// NewGeneration begins a generation, and a wait with it. If it is behind, it stays so until
// [Catalog.EndWait]. It is not needed after etcd has been founded anew: the first
// keeper to arrive there turns the generation by itself.
func (c *Catalog) NewGeneration(ctx context.Context, behind bool) error {
	return c.succeed(ctx, func(g belief.Generation) (belief.Generation, bool) {
		if behind {
			return g.FallBehind(c.circumstances(), belief.Memory{}), true
		}
		return g.Begin(c.circumstances()), true
	})
}

// CatchUp begins a generation that is behind, unless the present one accounts for a host's memory.
func (c *Catalog) CatchUp(ctx context.Context, m belief.Memory) error {
	return c.succeed(ctx, func(g belief.Generation) (belief.Generation, bool) {
		return g.FallBehind(c.circumstances(), m), !g.AccountsFor(m)
	})
}

// FollowSet replaces a generation that is [Catalog.Outdated].
func (c *Catalog) FollowSet(ctx context.Context) error {
	return c.succeed(ctx, func(g belief.Generation) (belief.Generation, bool) {
		return g.FollowSet(c.circumstances()), c.Outdated(g)
	})
}

// EndWait records that a generation waits for no more hosts, though some may be unheard.
func (c *Catalog) EndWait(ctx context.Context, number uint64, unheard ...group.Holder) error {
	return c.amend(ctx, number, func(g *belief.Generation) bool { return g.EndWait(unheard) })
}

// NoteShown records that some of a generation's forgotten hosts have shown their shelves.
func (c *Catalog) NoteShown(ctx context.Context, number uint64, hosts []identity.ID) error {
	return c.amend(ctx, number, func(g *belief.Generation) bool { return g.NoteShown(hosts) })
}

// Found founds the catalog, and gives the admin's word in the same write.
func (c *Catalog) Found(ctx context.Context, number uint64) error {
	return c.amend(ctx, number, func(g *belief.Generation) bool { g.Found(); return true })
}

// GiveWord records that the admin's word holds in a generation, which ends its wait.
func (c *Catalog) GiveWord(ctx context.Context, number uint64) error {
	return c.amend(ctx, number, (*belief.Generation).GiveWord)
}

// RecordLoss must succeed before whatever may make the catalog forget a file. Every name then needs a resume.
func (c *Catalog) RecordLoss(ctx context.Context, number uint64, loss belief.History) error {
	return c.amend(ctx, number, func(g *belief.Generation) bool { g.CountLoss(loss); return true })
}

// SetWitnesses replaces a generation's witnesses, unless they are no longer the old ones.
func (c *Catalog) SetWitnesses(ctx context.Context, number uint64, old, next group.Holders) error {
	return c.amend(ctx, number, func(g *belief.Generation) bool { return g.SetWitnesses(old, next, nil, time.Now()) })
}

// BeginReplacingWitnesses is [Catalog.SetWitnesses], but keeps the old ones as the former witnesses until that is called.
func (c *Catalog) BeginReplacingWitnesses(ctx context.Context, number uint64, old, next group.Holders) error {
	return c.amend(ctx, number, func(g *belief.Generation) bool { return g.SetWitnesses(old, next, old, time.Now()) })
}
