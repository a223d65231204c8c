package catalog

import (
	"context"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
)

// past is how far this keeper's mirror had come each time that etcd started from disks. Those may have been old,
// and if the witnesses' were too, nobody else can show it.
type past struct {
	mu       sync.Mutex
	memories []belief.Memory
}

// markToKeep returns how far the mirror has come, which may be the one from this keeper's disk. It is zero for an earlier release's,
// and for a catalog that the hosts had not confirmed: a former member's old folder may have run alone, and what it wrote is no loss.
func (c *Catalog) markToKeep() group.Mark {
	if read(c, (*state).needsMigration) || !c.Generation().WaitOver() {
		return group.Mark{}
	}
	return c.Mark()
}

func (p *past) add(mark group.Mark) {
	if mark.Generation != 0 {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.memories = append(p.memories, belief.Memory{Mark: mark})
	}
}

// forgotten returns a memory that the catalog does not account for, if there is one.
func (c *Catalog) forgotten() (_ belief.Memory, ok bool) {
	c.past.mu.Lock()
	defer c.past.mu.Unlock()
	if len(c.past.memories) > 0 {
		c.past.memories = slices.DeleteFunc(c.past.memories, c.Generation().AccountsFor)
	}
	if len(c.past.memories) == 0 {
		return belief.Memory{}, false
	}
	return c.past.memories[0], true
}

// WentBack reports whether this keeper has seen writes that the catalog now lacks. The caller must have a session.
func (c *Catalog) WentBack() bool {
	_, ok := c.forgotten()
	return ok
}

// CatchUpWithPast is [Catalog.CatchUp] for what this keeper has seen itself.
func (c *Catalog) CatchUpWithPast(ctx context.Context) error {
	if err := c.Sync(ctx); err != nil {
		return err
	}
	m, ok := c.forgotten()
	if !ok {
		return nil
	}
	c.log.Warn("the catalog lacks writes that this keeper has seen; catching up from the shelves", "generation", m.Mark.Generation, "revision", m.Mark.Revision)
	return c.CatchUp(ctx, m)
}
