package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/identity"
)

// Usage returns the bytes that an operator has had committed, before redundancy.
func (c *Catalog) Usage(operator identity.ID) int64 {
	return read(c, func(s *state) int64 { return s.used(operator) })
}

func (s *state) used(operator identity.ID) (sum int64) {
	for _, bytes := range s.usage[operator] {
		sum += bytes.value
	}
	return sum
}

// Revocations returns the longest list of revoked keys so far, or nil.
func (c *Catalog) Revocations() *identity.Signed[identity.Revocations] { return c.revocations().value }

func (c *Catalog) revocations() versioned[*identity.Signed[identity.Revocations]] {
	return read(c, func(s *state) versioned[*identity.Signed[identity.Revocations]] { return s.revocations })
}

// Revoke records a list of revocations, whose signature the caller has checked.
// A list that adds nothing is ignored. One that leaves out a key is an
// [ErrConflict]: it was made from an old copy.
func (c *Catalog) Revoke(ctx context.Context, signed identity.Signed[identity.Revocations]) error {
	offered, err := signed.Peek()
	if err != nil {
		return err
	}
	return c.transact(ctx, func(t *txn, _ uint64) (err error) {
		var held identity.Revocations
		old := c.revocations()
		if old.value != nil {
			if held, err = old.value.Peek(); err != nil {
				return err
			}
		}
		switch {
		case covers(held, offered):
			return nil
		case !covers(offered, held):
			return fmt.Errorf("other keys have been revoked meanwhile, so revoke again: %w", ErrConflict)
		}
		t.require(stillAt(kindRevocations, old.revision))
		t.do(put(kindRevocations, signed))
		return nil
	})
}

// covers reports whether a has every key of b.
func covers(a, b identity.Revocations) bool {
	has := make(map[identity.ID]bool, len(a.Keys))
	for _, key := range a.Keys {
		has[key] = true
	}
	return !slices.ContainsFunc(b.Keys, func(key identity.ID) bool { return !has[key] })
}
