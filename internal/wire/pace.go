package wire

import "context"

// Class is the kind of traffic that a call is, for sharing out a host's link.
type Class uint8

// The classes, most urgent first.
const (
	Control Class = iota // heartbeats, proofs and orders
	Read
	Repair
	Store
)

// Pacer shares out a link. Send is called before each piece of a call is sent,
// and Receive after each has arrived; they return when the link has room for
// it. A piece is at most [MaxPiece] bytes, counting its framing.
type Pacer interface {
	Send(ctx context.Context, class Class, n int) error
	Receive(ctx context.Context, class Class, n int) error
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
// suit only for a [Read] that is lowered to [Repair].
func WithClass(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, classKey{}, class)
}

func classOf(ctx context.Context, usual Class) Class {
	if class, ok := ctx.Value(classKey{}).(Class); ok {
		return class
	}
	return usual
}

// meter tells a pacer, if there is one, of the bytes of one call. The first
// piece each way also pays for the head.
type meter struct {
	pacer          Pacer
	class          Class
	sent, received bool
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
