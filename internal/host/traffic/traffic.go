// Package traffic counts what a node's connections take of its link, and works out what fits a monthly budget.
//
// It asks the kernel, which alone knows of acknowledgements and of packets that
// were sent again. The link's own allowance for those is right for pacing, where
// too much does no harm, but can be several times what was really sent.
package traffic

import (
	"net"
	"sync"
)

// count is bytes on an Ethernet.
type count struct{ up, down, unsent int64 }

func (c *count) add(other count) { c.up, c.down = c.up+other.up, c.down+other.down }

// Meter sums up connections, open and closed. The zero Meter is ready for use.
type Meter struct {
	mu     sync.Mutex
	open   map[*conn]struct{}
	closed count
}

// Totals returns the bytes so far, which are zero unless they are [Counted].
func (m *Meter) Totals() (up, down int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	sum := m.closed
	for c := range m.open {
		sum.add(kernelCount(c.TCPConn))
	}
	return sum.up, sum.down
}

// Watch returns a connection to use, and to close, in place of inner.
func (m *Meter) Watch(inner net.Conn) net.Conn {
	tcp, ok := inner.(*net.TCPConn)
	if !ok {
		return inner
	}
	c := &conn{tcp, m}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.open == nil {
		m.open = map[*conn]struct{}{}
	}
	m.open[c] = struct{}{}
	return c
}

// Listen returns a listener whose connections are watched.
func (m *Meter) Listen(inner net.Listener) net.Listener { return listener{inner, m} }

type listener struct {
	net.Listener
	meter *Meter
}

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return l.meter.Watch(c), err
}

type conn struct {
	*net.TCPConn
	meter *Meter
}

// Close takes a last reading, as the kernel's counts go with the socket.
func (c *conn) Close() error {
	m := c.meter
	m.mu.Lock()
	if _, open := m.open[c]; open {
		delete(m.open, c)
		last := kernelCount(c.TCPConn)
		last.up += last.unsent // as those go even after a close
		m.closed.add(last)
	}
	m.mu.Unlock()
	return c.TCPConn.Close()
}
