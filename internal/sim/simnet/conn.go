package simnet

import (
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// window is how many bytes may be sent and not yet read. A writer waits beyond it.
	window = 256 << 10
	// maxPacket is large, since each costs a timer.
	maxPacket = 64 << 10
	maxJitter = time.Millisecond
)

// packet is some bytes on their way or, with none, the end of the stream.
type packet struct {
	at   time.Time // when it arrives; zero while a cut drops it
	data []byte
}

// conn is one end of a stream. The network's lock guards it.
type conn struct {
	sockets *Sockets
	addr    netip.AddrPort
	peer    *conn

	in      []packet // read in order, whenever each arrives
	unread  int
	closed  bool
	reading waiter
	writing waiter
}

// waiter blocks the reads, or the writes, of a conn.
type waiter struct {
	sync.Cond
	deadline time.Time
	timer    *time.Timer
}

func (s *Sockets) newConn(addr netip.AddrPort) *conn {
	c := &conn{sockets: s, addr: addr}
	c.reading.L, c.writing.L = &s.network.mu, &s.network.mu
	if len(s.conns) == cap(s.conns) {
		s.conns = slices.DeleteFunc(s.conns, func(c *conn) bool { return c.closed })
	}
	s.conns = append(s.conns, c)
	return c
}

func (w *waiter) expired() bool { return !w.deadline.IsZero() && !time.Now().Before(w.deadline) }

// wait returns when it is woken, at the deadline, or at until if that is not zero.
func (w *waiter) wait(until time.Time) {
	if until.IsZero() || !w.deadline.IsZero() && w.deadline.Before(until) {
		until = w.deadline
	}
	if !until.IsZero() {
		if w.timer == nil {
			w.timer = time.AfterFunc(time.Until(until), w.wake)
		} else {
			w.timer.Reset(time.Until(until))
		}
		defer w.timer.Stop()
	}
	w.Wait()
}

func (w *waiter) wake() {
	w.L.Lock()
	defer w.L.Unlock()
	w.Broadcast()
}

func (w *waiter) setDeadline(t time.Time) error {
	w.L.Lock()
	defer w.L.Unlock()
	w.deadline = t
	w.Broadcast()
	return nil
}

func (c *conn) Read(b []byte) (int, error) {
	c.reading.L.Lock()
	defer c.reading.L.Unlock()
	for {
		var next time.Time
		if len(c.in) > 0 {
			next = c.in[0].at
		}
		switch {
		case c.closed:
			return 0, net.ErrClosed
		case c.reading.expired():
			return 0, os.ErrDeadlineExceeded
		case next.IsZero() || time.Now().Before(next):
			c.reading.wait(next)
		case len(c.in[0].data) == 0:
			return 0, io.EOF
		default:
			n := copy(b, c.in[0].data)
			if c.in[0].data = c.in[0].data[n:]; len(c.in[0].data) == 0 {
				c.in = slices.Delete(c.in, 0, 1)
			}
			c.unread -= n
			c.peer.writing.Broadcast()
			return n, nil
		}
	}
}

func (c *conn) Write(b []byte) (n int, err error) {
	c.writing.L.Lock()
	defer c.writing.L.Unlock()
	for n < len(b) {
		// The peer's own last packet tells of its closing.
		var reset time.Time
		if c.peer.closed && !c.closed {
			reset = c.in[len(c.in)-1].at
		}
		switch {
		case c.closed:
			return n, net.ErrClosed
		case c.writing.expired():
			return n, os.ErrDeadlineExceeded
		case !reset.IsZero() && !time.Now().Before(reset):
			return n, syscall.ECONNRESET
		case c.peer.unread >= window:
			c.writing.wait(reset)
		default:
			part := b[n:min(n+maxPacket, len(b))]
			c.send(slices.Clone(part))
			n += len(part)
		}
	}
	return n, nil
}

func (c *conn) send(data []byte) {
	n, from, to := c.sockets.network, c.sockets.machine, c.peer.sockets.machine
	p := packet{data: data}
	if n.connected(from.ip, to.ip) {
		left := time.Now()
		if from != to {
			from.busy = carry(from.busy, len(data), from.rate)
			left = from.busy.Add(time.Duration(n.rng.Int64N(int64(maxJitter))))
			if to.downRate > 0 {
				if to.downBusy = carry(to.downBusy, len(data), to.downRate); to.downBusy.After(left) {
					left = to.downBusy
				}
			}
			if from.counted && to.counted {
				n.counted += int64(len(data))
			}
		}
		p.at = left.Add(from.delayTo(to))
	} else if !slices.ContainsFunc(c.peer.in, packet.dropped) {
		n.stalled = append(n.stalled, c.peer)
	}
	n.trace(p)
	if c.peer.unread += len(data); !c.peer.closed {
		c.peer.in = append(c.peer.in, p)
		c.peer.reading.Broadcast()
	}
}

// carry returns when a link that is busy until some time has carried more bytes.
func carry(busy time.Time, bytes int, rate int64) time.Time {
	if now := time.Now(); busy.Before(now) {
		busy = now
	}
	return busy.Add(time.Duration(int64(bytes) * int64(time.Second) / rate))
}

func (p packet) dropped() bool { return p.at.IsZero() }

// resend has the packets that a cut kept from c arrive within some time. It
// reports false if the way is still cut.
func (c *conn) resend(within time.Duration) bool {
	n, from, to := c.sockets.network, c.peer.sockets.machine, c.sockets.machine
	if !c.closed && !n.connected(from.ip, to.ip) {
		return false
	}
	at := time.Now().Add(from.delayTo(to) + time.Duration(n.rng.Int64N(int64(within)+1)))
	for i := range c.in {
		if c.in[i].dropped() {
			c.in[i].at = at
		}
	}
	c.reading.Broadcast()
	c.writing.Broadcast()
	return true
}

func (c *conn) Close() error {
	c.sockets.network.mu.Lock()
	defer c.sockets.network.mu.Unlock()
	c.close()
	return nil
}

func (c *conn) close() {
	if c.closed {
		return
	}
	c.closed = true
	c.send(nil)
	c.reading.Broadcast()
	c.writing.Broadcast()
	c.peer.writing.Broadcast()
}

func (c *conn) LocalAddr() net.Addr                { return net.TCPAddrFromAddrPort(c.addr) }
func (c *conn) RemoteAddr() net.Addr               { return c.peer.LocalAddr() }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.reading.setDeadline(t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.writing.setDeadline(t) }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // It cannot fail.
	return c.SetWriteDeadline(t)
}
