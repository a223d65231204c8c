package wire

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// Budget bounds the calls that clients have open, and the bytes of the large
// replies that they are reading, however the peers behave.
//
// A call that finds no room waits, and ends the oldest call of the payer whose
// calls have been open longest in all. So peers that sit on calls lose them to
// one another, and those that answer promptly lose none.
type Budget struct{ calls, bytes allowance }

// NewBudget returns a budget that ends no call before it is patience old. There
// must be room for the bytes of the largest reply that a call allows.
func NewBudget(calls int, bytes int64, patience time.Duration) *Budget {
	b := new(Budget)
	b.calls.init(int64(calls), patience)
	b.bytes.init(bytes, patience)
	return b
}

// Payer says which budget a call is charged to, and in whose name. The zero Payer has no limit.
type Payer struct {
	Budget *Budget
	Name   string
}

var errDisplaced = errors.New("the call was ended to make room for others")

// charge is what one call has taken from a budget.
type charge struct {
	Payer
	end      context.CancelCauseFunc
	releases []func()
}

// open waits for room for a call, and returns the context in which to make it.
func (a Payer) open(ctx context.Context) (context.Context, *charge, error) {
	if a.Budget == nil {
		return ctx, nil, nil
	}
	calling, end := context.WithCancelCause(ctx)
	c := &charge{Payer: a, end: end}
	if err := c.take(ctx, &a.Budget.calls, 1); err != nil {
		c.close()
		return ctx, nil, err
	}
	return calling, c, nil
}

// expect waits for room for a reply. Small ones are bounded by the number of calls.
func (c *charge) expect(ctx context.Context, size int64) error {
	if c == nil || size <= smallMessage {
		return nil
	}
	return c.take(ctx, &c.Budget.bytes, size)
}

func (c *charge) take(ctx context.Context, from *allowance, amount int64) error {
	release, err := from.take(ctx, &use{payer: c.Name, amount: amount, end: c.end})
	if err == nil {
		c.releases = append(c.releases, release)
	}
	return err
}

// close gives back all that the call took. It may be called again.
func (c *charge) close() {
	if c == nil {
		return
	}
	c.end(nil)
	for _, release := range c.releases {
		release()
	}
}

// allowance is one of a budget's two limits.
type allowance struct {
	room     *semaphore.Weighted
	patience time.Duration

	mu      sync.Mutex
	uses    map[string][]*use // by payer, oldest first
	nothing time.Time         // until when no use is old enough to be ended
}

type use struct {
	payer  string
	amount int64
	since  time.Time
	end    context.CancelCauseFunc
}

func (a *allowance) init(size int64, patience time.Duration) {
	a.room, a.patience, a.uses = semaphore.NewWeighted(size), patience, map[string][]*use{}
}

func (a *allowance) take(ctx context.Context, u *use) (release func(), _ error) {
	for taken := a.room.TryAcquire(u.amount); !taken; {
		a.displace(u.amount)
		waiting, cancel := context.WithTimeout(ctx, a.patience/4)
		taken = a.room.Acquire(waiting, u.amount) == nil
		if cancel(); !taken && ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	u.since, a.uses[u.payer] = time.Now(), append(a.uses[u.payer], u)
	return sync.OnceFunc(func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.forget(u)
		a.room.Release(u.amount)
	}), nil
}

// displace ends calls that hold so much. Their room comes free as they return.
func (a *allowance) displace(amount int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for now := time.Now(); amount > 0 && !now.Before(a.nothing); {
		var victim *use
		oldest, most := now, 0.0
		for _, uses := range a.uses {
			if uses[0].since.Before(oldest) {
				oldest = uses[0].since
			}
			if now.Sub(uses[0].since) < a.patience {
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
		if victim == nil {
			a.nothing = oldest.Add(a.patience)
			return
		}
		victim.end(errDisplaced)
		a.forget(victim)
		amount -= victim.amount
	}
}

func (a *allowance) forget(u *use) {
	if a.uses[u.payer] = slices.DeleteFunc(a.uses[u.payer], func(other *use) bool { return other == u }); len(a.uses[u.payer]) == 0 {
		delete(a.uses, u.payer)
	}
}
