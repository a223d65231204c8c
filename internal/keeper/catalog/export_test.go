package catalog

import "context"

// EraseHistory writes a generation as release 0f04413 does.
func (c *Catalog) EraseHistory(ctx context.Context, number uint64) error {
	return c.amend(ctx, number, func(g *Generation) bool {
		g.History = Unrecorded
		return true
	})
}
