package link

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	// soundTimeout allows for two lost packets, as a full queue drops them.
	soundTimeout = 5 * time.Second
	// baseLife is how long a shortest round trip is believed. Routes change.
	baseLife = 10 * time.Minute
	// A far node that is slow, on a link with no queue, is spared for so many
	// times its delay. Or the busier a keeper was, the more its hosts would call.
	spareTimes = 20
	mostSpared = 10 * time.Second
)

// Sounder measures the queues on a link by asking a far node the time. What a
// round trip takes over the least that it has taken is spent in queues, and the
// far clock says how much of that was on the way there. The clocks need not
// agree, only run at about the same rate.
type Sounder struct {
	client *wire.Client
	dial   wire.Dial
	target func() (wire.Peer, bool)

	far       wire.Peer
	trip      least
	handshake least
	spared    time.Time // until when far is left alone
	// When the link last had no queue: what we sent, and when it arrived.
	calmSent    time.Time
	calmArrived int64
}

// NewSounder returns a sounder that calls from source, if that is valid, to the
// node that target names. That node should have an idle link of its own. If dial is
// not nil, it stands in for TCP.
func NewSounder(client *wire.Client, source netip.Addr, dial wire.Dial, target func() (wire.Peer, bool)) *Sounder {
	if dial == nil {
		var dialer net.Dialer
		if source.IsValid() {
			dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
		}
		dial = dialer.DialContext
	}
	return &Sounder{client: client, dial: dial, target: target}
}

// Queues takes one sounding. It is not safe for concurrent use.
func (s *Sounder) Queues(ctx context.Context) (up, down time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, soundTimeout)
	defer cancel()
	if err := s.aim(ctx); err != nil {
		return 0, 0, err
	}
	sent := time.Now()
	if sent.Before(s.spared) {
		return 0, 0, errSpared
	}
	arrived, err := wire.Clock.Do(ctx, s.client, s.far, wire.None{})
	if err != nil {
		return 0, 0, err
	}
	both := s.trip.excess(time.Since(sent))
	if both < jitter/4 {
		s.calmSent, s.calmArrived = sent, arrived
	}
	if both < jitter {
		return 0, 0, nil
	}
	up = min(max(time.Duration(arrived-s.calmArrived)-sent.Sub(s.calmSent), 0), both)

	// A wait for a CPU, here or there, must not pass for a full link.
	queued, err := s.connect(ctx)
	if err == nil && queued < jitter/4 {
		s.spared = time.Now().Add(min(spareTimes*both, mostSpared))
	}
	scale := min(1, queued.Seconds()/both.Seconds())
	return time.Duration(scale * float64(up)), time.Duration(scale * float64(both-up)), err
}

var errSpared = errors.New("the far node is busy")

// aim starts afresh if the target has changed.
func (s *Sounder) aim(ctx context.Context) error {
	far, ok := s.target()
	if !ok {
		return errors.New("there is nobody to sound")
	} else if far == s.far {
		return nil
	}
	s.far, s.trip, s.handshake, s.spared = far, least{}, least{}, time.Time{}
	_, err := s.connect(ctx)
	if err == nil {
		_, err = wire.Clock.Do(ctx, s.client, far, wire.None{}) // The first call includes a TLS handshake.
	}
	if err != nil {
		s.far = wire.Peer{}
	}
	return err
}

// connect returns the queueing in a TCP handshake, which kernels do by themselves.
func (s *Sounder) connect(ctx context.Context) (time.Duration, error) {
	began := time.Now()
	conn, err := s.dial(ctx, "tcp", s.far.Addr)
	if err != nil {
		return 0, err
	}
	trip := time.Since(began)
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return s.handshake.excess(trip), conn.Close()
	}
	if raw, ok := rawOf(tcp); ok {
		_ = raw.Control(func(fd uintptr) { trip = kernelRoundTrip(fd, trip) })
	}
	// A reset leaves no state at either end.
	return s.handshake.excess(trip), errors.Join(tcp.SetLinger(0), tcp.Close())
}

// least is the shortest of some times, over the last one or two baseLives.
type least struct {
	now, before time.Duration
	since       time.Time
}

// excess notes a time, and returns by how much it is over the least.
func (l *least) excess(d time.Duration) time.Duration {
	if l.since.IsZero() {
		*l = least{d, d, time.Now()}
	} else if time.Since(l.since) > baseLife {
		*l = least{d, l.now, time.Now()}
	}
	l.now = min(l.now, d)
	return d - min(l.now, l.before)
}
