package catalog

import (
	"context"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/slot"
)

// Cost returns what a file counts against a quota: all that its n slots take on
// the hosts, divided by the code's redundancy of n/k. For a large file that is
// about its size. A small one counts with its padding, 32 KiB at least at 8 of 24.
func Cost(e slot.Entry) int64 { return e.Layout().Span() * int64(e.Code.K) }

// Usage returns all that an operator has been charged.
func (c *Catalog) Usage(operator identity.ID) int64 {
	return read(c, func(s *state) int64 { return s.used(operator) })
}

func (s *state) used(operator identity.ID) (sum int64) {
	for _, bytes := range s.usage[operator] {
		sum += bytes.value
	}
	return sum
}

// Revocations returns the lists of revoked keys.
func (c *Catalog) Revocations() identity.Revoked { return c.revocations().value }

func (c *Catalog) revocations() versioned[identity.Revoked] {
	return read(c, func(s *state) versioned[identity.Revoked] { return s.revocations })
}

// Revoke adds to the lists of revoked keys. The caller has checked the signatures.
func (c *Catalog) Revoke(ctx context.Context, lists ...identity.Signed[identity.Revocations]) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		old := c.revocations()
		merged, err := old.value.Merge(lists)
		if err == nil && !merged.Equal(old.value) {
			t.require(stillAt(kindRevocations, old.revision))
			t.do(put(kindRevocations, merged))
		}
		return err
	})
}
