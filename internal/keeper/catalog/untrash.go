package catalog

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Untrash is the admin's last order to bring back the trash.
type Untrash struct {
	Number uint64                            `cbor:"1,keyasint"` // as signed; zero if there has been no order
	Signed identity.Signed[api.UntrashOrder] `cbor:"2,keyasint"`
}

// Untrash returns the last order.
func (c *Catalog) Untrash() Untrash {
	return read(c, func(s *state) Untrash { return s.untrash.value })
}

// SetUntrash records an order. The caller has checked its signature.
func (c *Catalog) SetUntrash(ctx context.Context, order Untrash) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		t.do(put(kindUntrash, order))
		return nil
	})
}
