package catalog

import (
	"cmp"
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Shelves do not say who stored their files. So what operators have used is copied to the witnesses, and taken back after a loss.

func (s *state) noteCharge(operator identity.ID, revision int64) {
	at := &s.chargedAt[api.ChargePageOf(operator)]
	*at = max(*at, revision)
}

// ChargesChanged returns when each page of charges last changed. That is zero for an empty one.
func (c *Catalog) ChargesChanged() (marks [api.ChargePages]group.Mark) {
	generation := c.Mark().Generation
	for i, revision := range read(c, func(s *state) [api.ChargePages]int64 { return s.chargedAt }) {
		if revision > 0 {
			marks[i] = group.Mark{Generation: generation, Revision: revision}
		}
	}
	return marks
}

// Charges returns the lines of a page. If there are too many, those that have used least are left out.
func (c *Catalog) Charges(page uint8) (lines []api.Charge) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for id := range c.state.operators {
		if api.ChargePageOf(id) == page {
			lines = append(lines, c.state.chargeOf(id))
		}
	}
	slices.SortFunc(lines, func(a, b api.Charge) int {
		return cmp.Or(cmp.Compare(b.Used, a.Used), slices.Compare(a.Operator[:], b.Operator[:]))
	})
	return lines[:min(len(lines), api.MaxChargesPerPage)]
}

// operators yields those that have been charged or given a quota.
func (s *state) operators(yield func(identity.ID) bool) {
	for id := range s.usage {
		if !yield(id) {
			return
		}
	}
	for id := range s.quotas {
		if s.usage[id] == nil && !yield(id) {
			return
		}
	}
}

func (s *state) chargeOf(operator identity.ID) api.Charge {
	line := api.Charge{Operator: operator, Used: s.used(operator), QuotaMS: s.quotaDates[operator].value}
	if quota, set := s.quotas[operator]; set {
		line.Quota = &quota
	}
	return line
}

// RestoreCharges takes from some lines whatever is higher or later than the catalog has, so their order does not matter.
func (c *Catalog) RestoreCharges(ctx context.Context, all []api.Charge) error {
	for lines := range slices.Chunk(all, maxCharges/3) {
		err := c.transact(ctx, func(t *txn, _ uint64) error {
			c.mu.RLock()
			defer c.mu.RUnlock()
			for _, line := range lines {
				id, own := line.Operator, c.state.chargeOf(line.Operator)
				if line.Used > own.Used && !isTermAccount(id) { // Such an account's earlier days would all count as today.
					c.state.charge(t, id, c.opts.Self.ID, line.Used-own.Used, true)
				}
				if line.Quota != nil && (own.Quota == nil || line.QuotaMS > own.QuotaMS) {
					c.state.putQuota(t, id, *line.Quota, line.QuotaMS)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
