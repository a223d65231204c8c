package catalog

import "github.com/ferrowood/holdfast/internal/format/group"

// WrittenClock is [Catalog.Clock] as it was last written. Keepers that have caught up agree on it, and no restart sets it back.
func (c *Catalog) WrittenClock() group.Instant {
	c.clock.mu.Lock()
	defer c.clock.mu.Unlock()
	return c.clock.count
}
