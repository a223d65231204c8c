package catalog

import "context"

// UntrashOrder returns the number of the admin's last order to bring back the
// trash, or zero if there has been none.
func (c *Catalog) UntrashOrder() uint64 {
	return read(c, func(s *state) uint64 { return s.untrash.value })
}

// OrderUntrash records such an order.
func (c *Catalog) OrderUntrash(ctx context.Context, number uint64) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		t.do(put(kindUntrash, number))
		return nil
	})
}
