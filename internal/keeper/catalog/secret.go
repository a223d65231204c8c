package catalog

import (
	"context"
	"crypto/rand"
)

// Secret returns random bytes that all keepers share and nobody else knows. The
// first keeper to ask makes them, and they last as long as the catalog.
func (c *Catalog) Secret(ctx context.Context) (secret [32]byte, _ error) {
	err := c.transact(ctx, func(t *txn, _ uint64) error {
		old := read(c, func(s *state) versioned[[32]byte] { return s.secret })
		if secret = old.value; old.revision == 0 {
			rand.Read(secret[:])
			t.require(stillAt(kindSecret, 0))
			t.do(put(kindSecret, secret))
		}
		return nil
	})
	return secret, err
}
