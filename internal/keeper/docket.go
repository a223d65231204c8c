package keeper

import (
	"context"
	"sync"
	"time"
)

// maxHearings bounds the challenges that a keeper has in hand. At the target it
// starts 625 a second, which this allows three seconds each; their answers come
// to 200 MiB.
const maxHearings = 2048

// docket lines up the challenges that are due, and starts no more than the
// keeper can see through. A host's timer starts only with its hearing, so the
// wait here counts against nobody. It is the keeper's own lag.
//
// The line is bounded by the challenges that may be open on each host.
type docket struct {
	mu       sync.Mutex
	room     int
	waiting  []summons
	backedUp time.Duration // when the line was last empty
	answered time.Duration // when the youngest hearing to get an answer began
}

// summons is a challenge that is due.
type summons struct {
	due  time.Duration
	hear func(context.Context, *hearing)
}

// hearing is a challenge's place among those in hand.
type hearing struct {
	began time.Duration
	leave func() // gives the place to the next in line; may be called again
}

// add reports whether s may start at once. If not, it waits for a place.
func (d *docket) add(now time.Duration, s summons) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.room > 0 {
		d.room--
		return true
	}
	if len(d.waiting) == 0 {
		d.backedUp = now
	}
	d.waiting = append(d.waiting, s)
	return false
}

// next passes on a place that has come free.
func (d *docket) next() (s summons, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.waiting) == 0 {
		d.room++
		return summons{}, false
	}
	s, d.waiting[0] = d.waiting[0], summons{}
	d.waiting = d.waiting[1:]
	return s, true
}

// lag returns how late the next challenge is. What it lost before the line
// formed, as when its host was silent, is not the keeper's doing.
func (d *docket) lag(now time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.waiting) == 0 {
		return 0
	}
	return now - max(d.waiting[0].due, d.backedUp)
}

func (d *docket) noteAnswer(h *hearing) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.answered = max(d.answered, h.began)
}

// overtaken reports whether a hearing that began well after h has had its
// answer. Then h is waiting for its host, and not for this keeper.
func (d *docket) overtaken(h *hearing, by time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.answered > h.began+by
}

func (k *Keeper) summon(s summons) {
	if k.docket.add(k.steady(), s) {
		k.callUp(s)
	}
}

func (k *Keeper) callUp(s summons) {
	k.chores.spawn(func(ctx context.Context) {
		h := &hearing{began: k.steady(), leave: sync.OnceFunc(func() {
			if next, ok := k.docket.next(); ok && ctx.Err() == nil {
				k.callUp(next)
			}
		})}
		defer h.leave()
		s.hear(ctx, h)
	})
}

// behind reports whether a lag eats into the deadline. The period, the grace
// and a move leave a little over twice this much of it.
func (k *Keeper) behind(lag time.Duration) bool { return lag > k.deadline.Move() }

// proofLag returns the lag of the slowest keeper. Every group has shelves with
// most keepers, so any one of them that is behind must hold up all stores.
func (k *Keeper) proofLag(v *view) time.Duration {
	lag := k.docket.lag(k.steady())
	for _, keeper := range v.others() {
		lag = max(lag, k.report.heardFrom(keeper.ID).ProofLag)
	}
	return lag
}
