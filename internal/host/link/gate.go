package link

import (
	"context"
	"sync/atomic"
	"time"
)

// Reading slowly holds a sender back only once its window is full, and the windows of one rebuild are half a second of a slow link. They
// would wait in the modem, with every reader's request behind them. So a host does not ask for more than its link can bring: a
// rebuild's requests go out one at a time, each once the replies under way have left room. See journal/asking-as-the-link-has-room.md.

const (
	// roomShare is the room that a request waits for, as a share of the time that its reply will take. So
	// for that share of the time, no repair is waiting for the link.
	roomShare = 0.1
	// A request shows its effect only once its helper has given it a turn. So the busier the link, the further apart
	// they go: on a full one, by busySpacing of the time that a reply takes.
	busySpacing = 0.8
	// fewReplies may be under way whatever the room, or quick helpers would leave the link idle between their replies.
	fewReplies = 9
	// gateMemory is short, or requests would come in waves.
	gateMemory = 500 * time.Millisecond
)

// gate lets the requests of one lane out, in order of arrival.
type gate struct {
	underWay atomic.Int64
	first    chan struct{} // holds an element while a request is at the head. That one owns the rest

	passedAt time.Time     // when the start of the last reply will have passed
	shownAt  time.Time     // when its effect on the link will have shown
	room     time.Duration // the lane's, when it was asked for
}

// admit returns when a lane has room for a reply, of which the sender can send some bytes before it is slowed.
func (d *direction) admit(ctx context.Context, l lane, bytes, unpaced float64) (done func(), _ error) {
	g := &d.gates[l]
	select {
	case g.first <- struct{}{}:
		defer func() { <-g.first }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	g.room = max(g.room, d.room(l)-d.takes(unpaced)) // Room cannot be saved up.
	for {
		wait := time.Until(g.passedAt)
		if g.underWay.Load() >= fewReplies {
			wait = min(max(wait, time.Until(g.shownAt), d.takes(roomShare*bytes)-(d.room(l)-g.room)), d.takes(unpaced))
		}
		if wait <= 0 {
			break
		}
		select {
		case <-time.After(max(wait, pieceTime)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	now, busy := time.Now(), d.busy(&d.justUsed)
	g.passedAt, g.shownAt, g.room = now.Add(d.takes(unpaced)), now.Add(d.takes(busySpacing*busy*busy*bytes)), d.room(l)
	g.underWay.Add(1)
	return func() { g.underWay.Add(-1) }, nil
}

// room returns for how long, ever, no piece of a lane has been waiting.
func (d *direction) room(l lane) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.countRoom(time.Now())
	return d.rooms[l]
}

// countRoom must be called before any queue changes. The caller holds d.mu.
func (d *direction) countRoom(now time.Time) {
	for l := range lanes {
		if !d.waiting(l) {
			d.rooms[l] += now.Sub(d.roomsAt)
		}
	}
	d.roomsAt = now
}
