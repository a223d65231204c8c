package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Cost is [slot.Entry.Cost].
func Cost(e slot.Entry) int64 { return e.Cost() }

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

// QuotaOf returns an operator's quota, given the one in its key. Zero is no limit.
func (c *Catalog) QuotaOf(operator identity.ID, granted int64) int64 {
	return read(c, func(s *state) int64 {
		if quota, set := s.quotas[operator]; set {
			return quota
		}
		return granted
	})
}

// SetQuota overrules the quota in an operator's key.
func (c *Catalog) SetQuota(ctx context.Context, quota api.Quota) error {
	if quota.Temporary {
		if err := c.BeginDay(ctx, quota.Operator); err != nil { // An account's ID does not tell whose it is.
			return err
		}
		quota.Operator = TermAccount(quota.Operator)
	}
	return c.transact(ctx, func(t *txn, _ uint64) error {
		c.mu.RLock()
		defer c.mu.RUnlock()
		c.state.putQuota(t, quota.Operator, quota.Bytes, max(time.Now().UnixMilli(), c.state.quotaDates[quota.Operator].value+1))
		return nil
	})
}

func (s *state) putQuota(t *txn, operator identity.ID, bytes, unixMS int64) {
	dateKey := kindQuotaDate + string(operator[:])
	t.require(stillAt(dateKey, s.quotaDates[operator].revision))
	t.do(put(dateKey, unixMS))
	t.do(put(kindQuota+string(operator[:]), bytes))
}

// charge adds to a keeper's count for an operator. With alone, it fails if any other keeper has charged that operator meanwhile.
func (s *state) charge(t *txn, operator, keeper identity.ID, bytes int64, alone bool) {
	key, used := usageKey(operator, keeper), s.usage[operator][keeper]
	if alone {
		t.require(clientv3.Compare(clientv3.ModRevision(usagePrefix(operator)), "<", s.revision+1).WithPrefix())
	} else {
		t.require(stillAt(key, used.revision))
	}
	t.do(put(key, used.value+bytes))
}

// Operators returns those that have been charged or given a quota, in no order.
func (c *Catalog) Operators() []api.OperatorUsage {
	return read(c, func(s *state) (all []api.OperatorUsage) {
		ids := slices.Concat(slices.Collect(s.operators), slices.Collect(maps.Keys(s.days)))
		slices.SortFunc(ids, func(a, b identity.ID) int { return slices.Compare(a[:], b[:]) })
		for _, id := range slices.Compact(ids) {
			if line := s.chargeOf(id); !isRemovalAccount(id) && !isTermAccount(id) {
				all = append(all, api.OperatorUsage{ID: id, Used: line.Used, Quota: line.Quota, Today: c.usedToday(id), Allowance: s.chargeOf(TermAccount(id)).Quota})
			}
		}
		return all
	})
}

// maxCharges is how many operators fit a transaction, at a condition and a write each.
const maxCharges = 100

// ChargeUncommitted charges operators, even beyond their quotas, for what a sealed
// group's shelves keep of their uncommitted stores, and records how many bytes of that
// no packing list will count. If there are too many, those that owe least go free.
func (c *Catalog) ChargeUncommitted(ctx context.Context, id group.ID, costs map[identity.ID]int64, unlisted int64) error {
	operators := slices.SortedFunc(maps.Keys(costs), func(a, b identity.ID) int { return cmp.Compare(costs[b], costs[a]) })
	_, err := c.rewrite(ctx, id, func(t *txn, _, rec *group.Record) error {
		if len(costs) == 0 {
			return errDone
		}
		rec.Uncommitted += unlisted
		c.mu.RLock()
		defer c.mu.RUnlock()
		for _, operator := range operators[:min(len(operators), maxCharges)] {
			c.state.charge(t, operator, c.opts.Self.ID, costs[operator], false)
		}
		return nil
	})
	return err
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
