package link

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// sampleTimeout allows for two lost packets, as a full queue drops them.
	sampleTimeout = 5 * time.Second
	// baseLife is how long a shortest round trip is remembered, since routes change.
	baseLife = 10 * time.Minute
	// A peer that answers slowly though the link has no queue is overloaded. It is skipped for skipTimes its
	// delay. Otherwise the busier a keeper was, the more its hosts would call it.
	skipTimes = 20
	maxSkip   = 10 * time.Second
)

// DelayMeter measures the queue delay in each direction of a link, by asking a peer the time. What a round
// trip takes beyond the shortest seen was spent in queues, and the peer's clock says how much of that was
// on the way out. The clocks need not agree, only run at about the same rate.
type DelayMeter struct {
	client *rpc.Client
	dial   rpc.Dial
	target func() (rpc.Peer, bool)

	peer      rpc.Peer
	trip      windowedMin
	handshake windowedMin
	skipUntil time.Time // the peer is not called before this
	// When the link last had no queue: what we sent, and when it arrived.
	calmSent    time.Time
	calmArrived int64
}

// NewDelayMeter returns a meter that calls from source, if that is valid, to the
// node that target names. That node should have an idle link of its own. If dial is
// not nil, it stands in for TCP.
func NewDelayMeter(client *rpc.Client, source netip.Addr, dial rpc.Dial, target func() (rpc.Peer, bool)) *DelayMeter {
	if dial == nil {
		var dialer net.Dialer
		if source.IsValid() {
			dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
		}
		dial = dialer.DialContext
	}
	return &DelayMeter{client: client, dial: dial, target: target}
}

// Queues returns the queue delay in each direction. It is not safe for concurrent use.
func (s *DelayMeter) Queues(ctx context.Context) (up, down time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	if err := s.connectTarget(ctx); err != nil {
		return 0, 0, err
	}
	sent := time.Now()
	if sent.Before(s.skipUntil) {
		return 0, 0, errSkipped
	}
	arrived, err := api.Clock.Do(ctx, s.client, s.peer, rpc.None{})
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

	// A wait for a CPU at either end must not pass for a full link, so check with a TCP handshake.
	queued, err := s.connect(ctx)
	if err == nil && queued < jitter/4 {
		s.skipUntil = time.Now().Add(min(skipTimes*both, maxSkip))
	}
	scale := min(1, queued.Seconds()/both.Seconds())
	return time.Duration(scale * float64(up)), time.Duration(scale * float64(both-up)), err
}

var errSkipped = errors.New("the peer is busy")

// connectTarget connects to the target, and forgets the shortest times, if the target has changed.
func (s *DelayMeter) connectTarget(ctx context.Context) error {
	far, ok := s.target()
	if !ok {
		return errors.New("no peer to measure the delay to")
	} else if far == s.peer {
		return nil
	}
	s.peer, s.trip, s.handshake, s.skipUntil = far, windowedMin{}, windowedMin{}, time.Time{}
	_, err := s.connect(ctx)
	if err == nil {
		_, err = api.Clock.Do(ctx, s.client, far, rpc.None{}) // The first call includes a TLS handshake.
	}
	if err != nil {
		s.peer = rpc.Peer{}
	}
	return err
}

// connect returns the queueing in a TCP handshake, which kernels do by themselves.
func (s *DelayMeter) connect(ctx context.Context) (time.Duration, error) {
	began := time.Now()
	conn, err := s.dial(ctx, "tcp", s.peer.Addr)
	if err != nil {
		return 0, err
	}
	trip := time.Since(began)
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return s.handshake.excess(trip), conn.Close()
	}
	if raw, ok := rawOf(tcp); ok {
		_ = raw.Control(func(fd uintptr) { trip = rpc.KernelRoundTrip(fd, trip) })
	}
	// A reset leaves no state at either end.
	return s.handshake.excess(trip), errors.Join(tcp.SetLinger(0), tcp.Close())
}

// windowedMin is the shortest of some times, over the last one or two baseLives.
type windowedMin struct {
	now, before time.Duration
	since       time.Time
}

// excess notes a time, and returns by how much it is over the least.
func (l *windowedMin) excess(d time.Duration) time.Duration {
	if l.since.IsZero() {
		*l = windowedMin{d, d, time.Now()}
	} else if time.Since(l.since) > baseLife {
		*l = windowedMin{d, l.now, time.Now()}
	}
	l.now = min(l.now, d)
	return d - min(l.now, l.before)
}
