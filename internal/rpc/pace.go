package rpc

import (
	"context"
	"io"
	"net"
)

// Class is the kind of traffic that a call is, for sharing out a host's link.
type Class uint8

// The classes, most urgent first.
const (
	Control Class = iota // heartbeats, proofs and orders
	Read
	Repair
	ExtraRepair // by a second host, beside the first
	Store
	Background // tags, and the reading that makes them
)

// Pacer shares out a link. Send is called before each piece of a call is sent,
// and Receive after each has arrived; they return when the link has room for
// it. A piece is at most [MaxPiece] bytes, counting its framing.
type Pacer interface {
	Send(ctx context.Context, class Class, n int) error
	Receive(ctx context.Context, class Class, n int) error
}

// Shaper is a [Pacer] that tells calls apart, and chooses how finely they are
// cut. A whole chunk would hold a slow link for half a second.
type Shaper interface {
	Pacer
	// Call returns the pacer for one call.
	Call() CallPacer
	// Admit returns when the link has room for a reply of some bytes, whose start will arrive before Receive can slow it.
	// The caller calls done, once, when no more of the reply will come.
	Admit(ctx context.Context, class Class, reply int64) (done func(), _ error)
	// Pieces returns the most bytes to send, and to receive, at once.
	Pieces(Class) (send, receive int)
}

// CallPacer is the [Pacer] of one call.
type CallPacer interface {
	Pacer
	// Over names the connection that the reply will come on.
	Over(net.Conn)
}

// MaxPiece is the most bytes that a [Pacer] is asked for at once.
const MaxPiece = chunkSize + chunkSize/framingShare + headCost

const (
	// headCost is roughly the bytes of an HTTP head in its TLS record and packet.
	headCost = 160
	// framingShare is the bytes of a body for each byte of TLS and HTTP framing
	// (22 in a record of 16 KiB, and 9 in a chunk), rounded to be on the safe side.
	framingShare = 512
)

type classKey struct{}

// WithClass makes the calls under ctx count as class here. The peer follows
// suit only for a [Read] that is lowered to [Repair], [ExtraRepair] or [Background].
func WithClass(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, classKey{}, class)
}

func classOf(ctx context.Context, usual Class) Class {
	if class, ok := ctx.Value(classKey{}).(Class); ok {
		return class
	}
	return usual
}

// AwaitRoom is [Shaper.Admit] for a download in the class of ctx.
func (c *Client) AwaitRoom(ctx context.Context, reply int64) (done func(), _ error) {
	if shaper, ok := c.pacer.(Shaper); ok {
		return shaper.Admit(ctx, classOf(ctx, Read), reply)
	}
	return func() {}, nil
}

// meter tells a pacer, if there is one, of the bytes of one call. The first
// piece each way also pays for the head.
type meter struct {
	pacer          Pacer
	shaper         Shaper // if the pacer came from one
	class          Class
	sent, received bool
}

func newMeter(pacer Pacer, class Class) meter {
	if shaper, ok := pacer.(Shaper); ok {
		return meter{pacer: shaper.Call(), shaper: shaper, class: class}
	}
	return meter{pacer: pacer, class: class}
}

func (m *meter) pieces() (send, receive int) {
	if m.shaper == nil {
		return chunkSize, chunkSize
	}
	send, receive = m.shaper.Pieces(m.class)
	return min(send, chunkSize), min(receive, chunkSize)
}

// mostRead returns how much to take from the kernel at once: a piece with its framing, or zero if the link is too fast for that to matter.
func (m *meter) mostRead() int64 {
	const framing = 32
	if _, piece := m.pieces(); piece < chunkSize/4 {
		return int64(piece + framing)
	}
	return 0
}

// write sends p a piece at a time. It tells w if more of p is to follow.
func (m *meter) write(ctx context.Context, p []byte, w func(piece []byte, more bool) error) error {
	for more := true; more; {
		size, _ := m.pieces()
		piece := p[:min(len(p), size)]
		p, more = p[len(piece):], len(p) > size
		if err := m.send(ctx, len(piece)); err != nil {
			return localError{err}
		}
		if err := w(piece, more); err != nil {
			return err
		}
	}
	return nil
}

// writeTo is write for a writer with no buffer.
func (m *meter) writeTo(ctx context.Context, w io.Writer, p []byte) error {
	return m.write(ctx, p, func(piece []byte, _ bool) error {
		_, err := w.Write(piece)
		return err
	})
}

// limit cuts p down to what may be received at once.
func (m *meter) limit(p []byte) []byte {
	_, size := m.pieces()
	return p[:min(len(p), size)]
}

func (m *meter) send(ctx context.Context, n int) error {
	if m.pacer == nil {
		return nil
	}
	return m.pacer.Send(ctx, m.class, cost(n, &m.sent))
}

func (m *meter) receive(ctx context.Context, n int) error {
	if m.pacer == nil || n == 0 {
		return nil
	}
	return m.pacer.Receive(ctx, m.class, cost(n, &m.received))
}

func cost(n int, headPaid *bool) int {
	n += n / framingShare
	if !*headPaid {
		n, *headPaid = n+headCost, true
	}
	return n
}
