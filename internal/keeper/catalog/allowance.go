package catalog

import (
	"bytes"
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Temporary files are charged to another account of their operator, and nothing is ever refunded: shelves name no operator.
// The quota of that account is the operator's allowance, and counts from what the account had used when its day began.

// termPrefix is too long for anyone to find a key whose ID begins so.
const termPrefix = "snapshots of"

// TermAccount returns the ID under which an operator's temporary files are charged.
func TermAccount(operator identity.ID) identity.ID {
	copy(operator[:], termPrefix)
	return operator
}

func isTermAccount(id identity.ID) bool { return bytes.HasPrefix(id[:], []byte(termPrefix)) }

// allowanceDay is when an operator's day began, and what its [TermAccount] had used then.
type allowanceDay struct {
	Began group.Instant `cbor:"1,keyasint"`
	Used  int64         `cbor:"2,keyasint"`
}

// Allowance is how much an operator may store with a term, in the bytes of [Cost].
type Allowance struct {
	PerDay int64 // zero for no limit
	Today  int64 // what it has used of that
	Before int64 // what its account was charged on earlier days
}

// AllowanceOf returns an operator's allowance, given the quota in its key.
func (c *Catalog) AllowanceOf(operator identity.ID, granted int64) Allowance {
	account, quota := TermAccount(operator), c.QuotaOf(operator, granted)
	a := Allowance{PerDay: c.QuotaOf(account, api.UsualAllowance(quota))}
	c.mu.RLock()
	defer c.mu.RUnlock()
	a.Today = c.usedToday(operator)
	a.Before = c.state.used(account) - a.Today
	return a
}

// usedToday needs c.mu held.
func (c *Catalog) usedToday(operator identity.ID) int64 {
	if day := c.state.days[operator].value; c.isToday(day) {
		return c.state.used(TermAccount(operator)) - day.Used
	}
	return 0
}

func (c *Catalog) isToday(day allowanceDay) bool {
	return c.Clock().Sub(day.Began).Abs() < c.opts.Deadline.Day()
}

// BeginDay must succeed before an operator is given a ticket for temporary files. It writes once in a day.
func (c *Catalog) BeginDay(ctx context.Context, operator identity.ID) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		c.mu.RLock()
		defer c.mu.RUnlock()
		if key, day := kindDay+string(operator[:]), c.state.days[operator]; !c.isToday(day.value) {
			t.require(stillAt(key, max(day.revision, c.state.damaged[key])))
			t.do(put(key, allowanceDay{Began: c.Clock(), Used: c.state.used(TermAccount(operator))}))
		}
		return nil
	})
}
