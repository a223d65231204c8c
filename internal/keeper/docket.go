package keeper

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/strain"
)

// The bounds on the challenges that a keeper has in hand. At the target it starts
// 625 a second. The most allows those three seconds each, and their answers
// 400 MiB. The usual number takes a tenth of a second of a core to check. There is
// room for fewer only when even that has put the session at risk, and for the
// first few seconds, when each needs a handshake and nothing shows what it can bear.
const (
	minHearings   = 8
	firstHearings = 16
	usualHearings = 128
	maxHearings   = 2048
)

// docket lines up the challenges that are due, and starts no more than the
// keeper can see through. A host's timer starts only with its hearing, so the
// wait here counts against nobody. It is the keeper's own lag.
//
// The line is bounded by the challenges that may be open on each host.
type docket struct {
	mu           sync.Mutex
	room, inHand int
	waiting      []summons
	backedUp     time.Duration // when the line was last empty
	left         time.Duration // when a hearing last gave up its place
	answered     time.Duration // when the youngest hearing to get an answer began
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

func (d *docket) add(now time.Duration, s summons) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.waiting) == 0 {
		d.backedUp = now
	}
	d.waiting = append(d.waiting, s)
}

// next gives the first in line a place, if there is one.
func (d *docket) next() (s summons, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.waiting) == 0 || d.inHand >= d.room {
		return summons{}, false
	}
	s, d.waiting[0] = d.waiting[0], summons{}
	d.waiting, d.inHand = d.waiting[1:], d.inHand+1
	return s, true
}

func (d *docket) leave(now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.inHand, d.left = d.inHand-1, now
}

// stuck reports whether there has been a line for some time, and no place has
// come free. Then whatever strains the keeper, it is not these hearings: hosts
// are sitting on them, and must not keep all others from being heard.
func (d *docket) stuck(now, wait time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.waiting) > 0 && now-max(d.left, d.backedUp) > wait
}

// pressure is what the size of the docket goes by.
type pressure struct{ strained, starved, stuck bool }

// resize makes room while it is hosts that the keeper waits for, and takes it
// away when answers wait for the keeper. They would hold up its pings and its
// session, and it would take good hosts for silent. A starved keeper has no time
// to do so by steps. It stops, but for a few in each beat: its load may not be
// theirs, and must not keep every host from being heard.
func (d *docket) resize(p pressure) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case p.starved && !p.stuck:
		d.room = 0
	case p.starved || d.room < minHearings:
		d.room = minHearings
	case p.strained && !p.stuck:
		d.room = max(min(d.room, usualHearings), d.room*3/4)
	case len(d.waiting) > 0 || d.room < usualHearings:
		d.room = min(maxHearings, d.room+d.room/8)
	}
}

func (d *docket) size() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.room
}

// lag returns how late the next challenges are. What they lost before the line
// formed, as when a host was silent, is not the keeper's doing.
func (d *docket) lag(now time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	due := now
	for _, s := range d.waiting[:min(len(d.waiting), usualHearings)] {
		due = min(due, s.due)
	}
	return max(0, now-max(due, d.backedUp))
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
	k.docket.add(k.steady(), s)
	k.callUp()
}

func (k *Keeper) paceHearings() {
	now, strained := k.steady(), strain.High()
	starved := k.starved(strained)
	if starved {
		k.starvedAt.Store(int64(now))
	}
	k.docket.resize(pressure{strained: strained, starved: starved, stuck: k.docket.stuck(now, k.deadline.Beat())})
	k.callUp()
}

// callUp starts as many hearings as there is room for.
func (k *Keeper) callUp() {
	for k.chores.ctx.Err() == nil {
		s, ok := k.docket.next()
		if !ok {
			return
		}
		k.chores.spawn(func(ctx context.Context) {
			h := &hearing{began: k.steady(), leave: sync.OnceFunc(func() { k.docket.leave(k.steady()); k.callUp() })}
			defer h.leave()
			s.hear(ctx, h)
		})
	}
}

// behind reports whether a lag eats into the deadline. The period, the grace
// and a move leave a little over twice this much of it.
func (k *Keeper) behind(lag time.Duration) bool { return lag > k.deadline.Move() }

// proofLag returns the lag of the slowest keeper. Every group has shelves with
// most keepers, so any one of them that is behind must hold up all stores.
func (k *Keeper) proofLag(v *census.View) time.Duration {
	lag := k.docket.lag(k.steady())
	for _, keeper := range v.Others() {
		// One that is swamped may miss some calls. One that is out of our reach may have caught up.
		if g, _ := k.lastGossip(keeper.ID); k.steady()-g.heard < k.deadline.Grace() {
			lag = max(lag, g.ProofLag)
		}
	}
	return lag
}
