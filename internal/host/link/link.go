// Package link shares a host's link among the classes of its traffic.
//
// The kernel and the modem know only one queue, in which a proof waits behind
// all the repair traffic before it. So the host stays a little under its limit,
// which keeps that queue empty, and does the queueing here, where it can choose
// who goes next. journal/sharing-a-link.md has the measurements.
package link

import (
	"context"
	"net"
	"syscall"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// maxUnqueued is how many bytes a call may move between two turns in the queue: a
// request, a heartbeat or the length before a block. They are still paid for.
const maxUnqueued = 600

// Link is a [rpc.Shaper]. It is safe for concurrent use.
type Link struct {
	up, down *direction
	sockets  sockets
}

// New returns a link with limits in bytes a second. A direction whose limit is
// zero has none until [Link.FindLimits] finds one. That may also lower a limit that was given.
func New(up, down int64) *Link {
	return &Link{up: newDirection(up), down: newDirection(down)}
}

// Rates returns the limits, in bytes a second, or zero where none is known.
func (l *Link) Rates() (up, down int64) { return l.up.capacity.Load(), l.down.capacity.Load() }

// Busy returns the part of each direction that was used in the last seconds,
// from 0 to 1. A direction with no limit is never busy.
func (l *Link) Busy() (up, down float64) { return l.up.busy(&l.up.used), l.down.busy(&l.down.used) }

// Moved returns the bytes so far, with what cost.go allows for the wire.
func (l *Link) Moved() (up, down int64) { return l.up.moved.Load(), l.down.moved.Load() }

// Crowded reports whether stores already get too little of the link for the
// host to want more of them.
func (l *Link) Crowded() bool { return l.down.crowded() }

// Pieces implements [rpc.Shaper]. On a slow link a repair sends one packet at a time. With two in flight, Linux
// sends the last again as soon as a round trip takes twice its usual time. With one, it waits 200 ms longer.
func (l *Link) Pieces(class rpc.Class) (send, receive int) {
	if laneOf(class, 0, 0).isRepair() && l.up.slow() {
		return payload - framing(payload), l.down.piece()
	}
	return l.up.piece(), l.down.piece()
}

// Call implements [rpc.Shaper].
func (l *Link) Call() rpc.CallPacer {
	c := &call{up: flow{way: l.up}, down: flow{way: l.down}}
	if l.window(dialWindow) == minWindow {
		c.down.waste, c.down.repairWaste = tightWaste, tightWaste
	}
	if l.up.slow() {
		c.up.repairWaste = lonePacketWaste
	}
	return c
}

// Admit implements [rpc.Shaper]. Only repairs wait, and only on a link so slow that its windows are narrowed.
func (l *Link) Admit(ctx context.Context, class rpc.Class, reply int64) (done func(), _ error) {
	lane, window := laneOf(class, 0, 0), l.window(dialWindow)
	if !lane.isRepair() || window == systemWindow {
		return func() {}, nil
	}
	return l.down.admit(ctx, lane, float64(reply), float64(min(reply, int64(window+readAhead))))
}

// Send implements [rpc.Pacer], for a call of one piece.
func (l *Link) Send(ctx context.Context, class rpc.Class, n int) error {
	return l.Call().Send(ctx, class, n)
}

// Receive implements [rpc.Pacer], for a call of one piece.
func (l *Link) Receive(ctx context.Context, class rpc.Class, n int) error {
	return l.Call().Receive(ctx, class, n)
}

type call struct{ up, down flow }

func (c *call) Over(conn net.Conn) { c.down.socket, _ = rawOf(conn) }

func (c *call) Send(ctx context.Context, class rpc.Class, n int) error {
	err := c.up.pass(ctx, class, n)
	if err == nil {
		c.down.way.acknowledge(acks(n, c.up.way.piece()))
	}
	return err
}

// Receive holds back the next read. That fills the socket's buffer and closes
// its window, which is the only way to slow a sender.
func (c *call) Receive(ctx context.Context, class rpc.Class, n int) error {
	c.up.way.acknowledge(acks(n, c.down.way.piece()))
	return c.down.pass(ctx, class, n)
}

// flow is one direction of one call.
type flow struct {
	way         *direction
	socket      syscall.RawConn // that it reads a reply from, or nil
	waste       float64         // for each byte
	repairWaste float64         // in its place, for each byte of a repair
	moved       int
	unqueued    int // since its last turn
}

func (f *flow) pass(ctx context.Context, class rpc.Class, n int) error {
	lane, waste := laneOf(class, f.moved, n), f.waste
	if lane.isRepair() {
		waste = f.repairWaste
	}
	bytes := onWire(n, f.way.piece()) + waste*float64(n)
	f.moved += n
	if f.unqueued += n; f.unqueued <= maxUnqueued {
		f.way.charge(lane, bytes)
		return nil
	}
	f.unqueued = 0
	return f.way.waitOn(ctx, lane, bytes, f.socket)
}
