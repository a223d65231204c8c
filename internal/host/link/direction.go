package link

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// pacedShare is how much of the limit is paced to. The rest covers what is not
	// counted, such as retransmissions, and drains any queue that forms.
	pacedShare = 0.965
	// pieceTime is how long one piece holds the link, and so how long anything
	// waits for its turn. No piece is under two packets.
	pieceTime = 4 * time.Millisecond
	// slowLink is the rate below which a few packets are a queue that readers notice: 7 Mbit/s.
	slowLink = 875_000
	// burst is how much idle time may be made up for, to cover late timers.
	burst = 10 * time.Millisecond
	// maxOwed bounds what traffic that cannot wait may take from the future.
	maxOwed = time.Second
	// busyMemory is the time over which use is averaged.
	busyMemory = 2 * time.Second
	// crowdedTurns is the wait, in pieces, at which a store counts as squeezed.
	// That takes 64 stores on an idle link, and 7 on one that is repairing.
	crowdedTurns = 64
)

// direction paces one way of a link.
type direction struct {
	given     int64        // the owner's limit, which is never exceeded; zero for none
	limit     atomic.Int64 // paced under; zero for none
	capacity  atomic.Int64 // the limit, but for any passing cut or probe
	confirmed atomic.Bool  // as in [finder]
	moved     atomic.Int64 // bytes on the wire, ever
	gates     [lanes]gate

	mu        sync.Mutex
	free      time.Time // when all that has been let through will have passed
	queues    [lanes][]*waiter
	shares    shares
	timer     *time.Timer
	acks      time.Duration // owed to the other direction's traffic
	waits     int           // pieces that have had to queue, ever
	used      usage
	justUsed  usage // for the gates
	crowdedAt time.Time
	rooms     [lanes]time.Duration // see [direction.room]
	unread    time.Duration        // the link's time for the bytes in repairs' sockets
	prepaid   time.Duration        // booked for those, and for others that have been read since
	roomsAt   time.Time
}

type waiter struct {
	bytes  float64
	socket syscall.RawConn // that they came from, if that is known
	since  time.Time
	turn   chan struct{}
}

func newDirection(limit int64) *direction {
	d := &direction{given: limit, roomsAt: time.Now(), used: usage{memory: busyMemory}, justUsed: usage{memory: gateMemory}}
	for l := range d.gates {
		d.gates[l].first = make(chan struct{}, 1)
	}
	d.limit.Store(limit)
	d.capacity.Store(limit)
	return d
}

// takes returns how long some bytes hold the link.
func (d *direction) takes(bytes float64) time.Duration {
	limit := d.limit.Load()
	if limit == 0 {
		return 0
	}
	return time.Duration(bytes / (pacedShare * float64(limit)) * float64(time.Second))
}

func (d *direction) slow() bool {
	capacity := d.capacity.Load()
	return capacity > 0 && capacity < slowLink
}

// piece returns the bytes to move at once, such that they fill their packets.
func (d *direction) piece() int {
	capacity := d.capacity.Load()
	if capacity == 0 {
		return rpc.MaxPiece
	}
	packets := int(min(float64(capacity)*pieceTime.Seconds(), rpc.MaxPiece)) / payload
	whole := max(packets, 2) * payload
	return whole - framing(whole)
}

// wait returns when it is the turn of some bytes.
func (d *direction) wait(ctx context.Context, l lane, bytes float64) error {
	return d.waitOn(ctx, l, bytes, nil)
}

// waitOn is [direction.wait] for bytes that have been read from a socket, which may be nil.
func (d *direction) waitOn(ctx context.Context, l lane, bytes float64, socket syscall.RawConn) error {
	if d.limit.Load() == 0 {
		d.moved.Add(int64(bytes))
		return nil
	}
	w := &waiter{bytes: bytes, socket: socket, since: time.Now(), turn: make(chan struct{})}
	d.mu.Lock()
	d.countRoom(time.Now())
	d.queues[l] = append(d.queues[l], w)
	if d.dispatch(); d.waiting(l) {
		d.waits++
	}
	d.mu.Unlock()

	select {
	case <-w.turn:
		return nil
	case <-ctx.Done():
		d.mu.Lock()
		defer d.mu.Unlock()
		d.countRoom(time.Now())
		d.queues[l] = slices.DeleteFunc(d.queues[l], func(o *waiter) bool { return o == w })
		return ctx.Err()
	}
}

func (d *direction) waiting(l lane) bool { return len(d.queues[l]) > 0 }

// dispatch lets pieces through while the link is free, and sets the timer for
// the rest. The caller holds d.mu.
func (d *direction) dispatch() {
	for now := time.Now(); ; {
		l, ok := d.shares.next(d.waiting)
		if !ok {
			return
		} else if l.isRepair() && !d.free.After(now) {
			d.payForArrivals(now)
		}
		if d.free.After(now) {
			d.wakeIn(d.free.Sub(now))
			return
		}
		d.countRoom(now)
		w := d.queues[l][0]
		d.queues[l] = d.queues[l][1:]
		takes := d.takes(w.bytes)
		if l == store && now.Sub(w.since) > crowdedTurns*d.takes(float64(d.piece())) {
			d.crowdedAt = now
		}
		// Acknowledgements get half at most, or on a lopsided link they could take all.
		acks := min(d.acks, takes)
		d.acks -= acks
		d.shares.serve(now, l, takes, d.waiting)
		if l.isRepair() {
			takes -= d.discount(takes)
		}
		d.occupy(now, takes+acks)
		d.moved.Add(int64(w.bytes))
		close(w.turn)
	}
}

func (d *direction) wakeIn(wait time.Duration) {
	if d.timer != nil {
		d.timer.Reset(wait)
		return
	}
	d.timer = time.AfterFunc(wait, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.dispatch()
	})
}

// occupy books the link for some time.
func (d *direction) occupy(now time.Time, takes time.Duration) {
	d.free = now.Add(max(d.free.Sub(now), -burst) + takes)
	d.used.add(now, takes)
	d.justUsed.add(now, takes)
}

// usage is the part of the link that has lately been used.
type usage struct {
	memory time.Duration
	part   float64
	at     time.Time
}

func (u *usage) add(now time.Time, takes time.Duration) {
	u.part, u.at = u.by(now)+takes.Seconds()/u.memory.Seconds(), now
}

func (u *usage) by(now time.Time) float64 {
	return u.part * math.Exp(-now.Sub(u.at).Seconds()/u.memory.Seconds())
}

// charge pays for bytes that do not wait.
func (d *direction) charge(l lane, bytes float64) {
	d.moved.Add(int64(bytes))
	if takes := d.takes(bytes); takes > 0 {
		d.mu.Lock()
		defer d.mu.Unlock()
		if now := time.Now(); d.free.Sub(now) < maxOwed {
			d.shares.charge(now, l, takes, d.waiting)
			d.occupy(now, takes)
		}
	}
}

// acknowledge pays for the other direction's acknowledgements: at once if the
// link is free, and otherwise along with the next pieces.
func (d *direction) acknowledge(bytes float64) {
	d.moved.Add(int64(bytes))
	if takes := d.takes(bytes); takes > 0 {
		d.mu.Lock()
		defer d.mu.Unlock()
		if now := time.Now(); d.free.Before(now) && !d.anyWaiting() {
			d.occupy(now, takes)
		} else {
			d.acks = min(d.acks+takes, max(takes, 5*burst))
		}
	}
}

func (d *direction) anyWaiting() bool {
	_, ok := d.shares.next(d.waiting)
	return ok
}

func (d *direction) busy(u *usage) float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return min(1, u.by(time.Now()))
}

func (d *direction) crowded() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.crowdedAt) < busyMemory
}
