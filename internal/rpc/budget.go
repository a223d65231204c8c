package rpc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Budget bounds the calls that clients have open, and the bytes of the large
// replies that they are reading, however the peers behave.
//
// A call that finds no room waits, and ends the oldest call of the payer whose
// calls have been open longest in all. So peers that stall calls only evict
// one another's, and peers that answer promptly lose none. An eighth of the calls may
// stay open for longer, or a burst that outnumbered the stalled ones would end those of slow peers too.
type Budget struct{ calls, bytes quota }

// NewBudget returns a budget that ends no call that is younger than minAge. There
// must be room for the bytes of the largest reply that a call allows.
func NewBudget(calls int, bytes int64, minAge time.Duration) *Budget {
	b := new(Budget)
	b.calls.init(int64(calls), minAge)
	b.bytes.init(bytes, minAge)
	b.calls.spared = calls / 8
	return b
}

// Unused returns for how many more calls there is room.
func (b *Budget) Unused() int { return int(b.calls.size - b.calls.taken.Load()) }

// HalfFull reports whether half of the room for calls is taken, in the budget that a call to a peer would draw on.
func (c *Client) HalfFull(ctx context.Context, to Peer) bool {
	b := c.payerIn(ctx, to).Budget
	return b != nil && 2*b.calls.taken.Load() >= b.calls.size
}

// Payer says which budget a call draws on, and in whose name. The zero Payer has no limit.
type Payer struct {
	Budget *Budget
	Name   string
	Claim  Claim
}

type budgetKey struct{}

// WithBudget has the calls that are made in ctx draw on b in place of their payer's budget, and gives their peers at least some claim.
func WithBudget(ctx context.Context, b *Budget, claim Claim) context.Context {
	return context.WithValue(ctx, budgetKey{}, Payer{Budget: b, Claim: claim})
}

func (c *Client) payerIn(ctx context.Context, to Peer) Payer {
	payer := c.payer(to)
	if other, ok := ctx.Value(budgetKey{}).(Payer); ok && payer.Budget != nil {
		payer.Budget, payer.Claim = other.Budget, max(payer.Claim, other.Claim)
	}
	return payer
}

var errEvicted = errors.New("the call was ended to make room for others")

// reservation is what one call has taken from a budget.
type reservation struct {
	Payer
	end      context.CancelCauseFunc
	releases []func()
}

// open waits for room for a call, and returns the context in which to make it.
func (a Payer) open(ctx context.Context) (context.Context, *reservation, error) {
	if a.Budget == nil {
		return ctx, nil, nil
	}
	calling, end := context.WithCancelCause(ctx)
	c := &reservation{Payer: a, end: end}
	if err := c.take(ctx, &a.Budget.calls, 1); err != nil {
		c.close()
		return ctx, nil, err
	}
	return calling, c, nil
}

// expect waits for room for a reply. Small ones are bounded by the number of calls.
func (c *reservation) expect(ctx context.Context, size int64) error {
	if c == nil || size <= SmallMessage {
		return nil
	}
	return c.take(ctx, &c.Budget.bytes, size)
}

func (c *reservation) take(ctx context.Context, from *quota, amount int64) error {
	release, err := from.take(ctx, &usage{payer: c.Name, amount: amount, end: c.end})
	if err == nil {
		c.releases = append(c.releases, release)
	}
	return err
}

// close gives back all that the call took. It may be called again.
func (c *reservation) close() {
	if c == nil {
		return
	}
	c.end(nil)
	for _, release := range c.releases {
		release()
	}
}

// quota is one of a budget's two limits.
type quota struct {
	room   *semaphore.Weighted
	size   int64
	taken  atomic.Int64
	minAge time.Duration
	spared int // so many uses may be older than that, and not be ended

	mu            sync.Mutex
	uses          usages
	tooYoungUntil time.Time // until when too few uses are old enough for one to be ended
}

type usage struct {
	payer  string
	amount int64
	since  time.Time
	end    context.CancelCauseFunc
}

func (a *quota) init(size int64, minAge time.Duration) {
	a.room, a.size, a.minAge, a.uses = semaphore.NewWeighted(size), size, minAge, usages{}
}

func (a *quota) take(ctx context.Context, u *usage) (release func(), _ error) {
	for taken := a.room.TryAcquire(u.amount); !taken; {
		a.evict(u.amount)
		waiting, cancel := context.WithTimeout(ctx, a.minAge/4)
		taken = a.room.Acquire(waiting, u.amount) == nil
		if cancel(); !taken && ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.uses.add(u)
	a.taken.Add(u.amount)
	return sync.OnceFunc(func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.uses.forget(u)
		a.taken.Add(-u.amount)
		a.room.Release(u.amount)
	}), nil
}

// evict ends calls until they hold amount in all. Their room comes free as they return.
func (a *quota) evict(amount int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for now := time.Now(); amount > 0 && !now.Before(a.tooYoungUntil); {
		if old, next := a.uses.begunBy(now.Add(-a.minAge), now); old <= a.spared {
			a.tooYoungUntil = next.Add(a.minAge)
			return
		}
		victim, _ := a.uses.heaviest(now, a.minAge)
		a.uses.evict(victim)
		amount -= victim.amount
	}
}

// usages holds the calls that share a limit: by payer, oldest first.
type usages map[string][]*usage

func (all usages) add(u *usage) { u.since, all[u.payer] = time.Now(), append(all[u.payer], u) }

// begunBy counts the calls that had begun by some time, and returns when the next began, or else now.
func (all usages) begunBy(then, now time.Time) (count int, next time.Time) {
	next = now
	for _, uses := range all {
		for _, u := range uses {
			if !u.since.After(then) {
				count++
			} else if u.since.Before(next) {
				next = u.since
			}
		}
	}
	return count, next
}

// heaviest returns the oldest call of the payer that has held most for longest, and that payer's sum of amounts
// times seconds. It passes over payers with no call as old as minAge.
func (all usages) heaviest(now time.Time, minAge time.Duration) (victim *usage, most float64) {
	for _, uses := range all {
		if now.Sub(uses[0].since) < minAge {
			continue
		}
		held := 0.0
		for _, u := range uses {
			held += float64(u.amount) * now.Sub(u.since).Seconds()
		}
		if held > most {
			victim, most = uses[0], held
		}
	}
	return victim, most
}

func (all usages) evict(u *usage) {
	u.end(errEvicted)
	all.forget(u)
}

func (all usages) forget(u *usage) {
	if all[u.payer] = slices.DeleteFunc(all[u.payer], func(other *usage) bool { return other == u }); len(all[u.payer]) == 0 {
		delete(all, u.payer)
	}
}
