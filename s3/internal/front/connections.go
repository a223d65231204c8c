package front

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxConnections are open at once. Any more wait to be accepted.
	maxConnections = 1024
	// patience is how long a connection that is in no request may keep another waiting.
	patience = 2 * time.Second
	// idleTimeout ends a connection whose peer neither sends nor takes bytes. versitygw has no timeout.
	idleTimeout = 5 * time.Minute
	// crowdedTimeout takes its place while the connection has a turn, and no other is free.
	crowdedTimeout = time.Minute
)

// listener bounds the connections. One that is in no request makes way for a new one.
type listener struct {
	net.Listener

	mu   sync.Mutex
	open map[*connection]time.Time // since when each has been in no request; zero if it is in one
}

func newListener(l net.Listener) net.Listener {
	return &listener{Listener: l, open: map[*connection]time.Time{}}
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: conn, listener: l}
	for !l.admit(c) {
		time.Sleep(10 * time.Millisecond)
	}
	return c, nil
}

// admit adds a connection, if there is room or another has had its time.
func (l *listener) admit(c *connection) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for other, since := range l.open {
		if len(l.open) < maxConnections {
			break
		} else if !since.IsZero() && time.Since(since) >= patience {
			other.Conn.Close()
			delete(l.open, other)
		}
	}
	if len(l.open) >= maxConnections {
		return false
	}
	l.open[c] = time.Now()
	return true
}

func (l *listener) isFull() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.open) >= maxConnections
}

func (l *listener) setSpare(c *connection, since time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, isOpen := l.open[c]; isOpen {
		l.open[c] = since
	}
}

// connection uses timers, which leave the server free to set deadlines.
type connection struct {
	net.Conn
	listener *listener
	turn     atomic.Pointer[turns] // of which its request has one, if any
}

func (c *connection) Close() error {
	c.listener.mu.Lock()
	delete(c.listener.open, c)
	c.listener.mu.Unlock()
	return c.Conn.Close()
}

func (c *connection) Read(p []byte) (int, error)  { return c.unlessIdle(c.Conn.Read, p) }
func (c *connection) Write(p []byte) (int, error) { return c.unlessIdle(c.Conn.Write, p) }

func (c *connection) unlessIdle(move func([]byte) (int, error), p []byte) (int, error) {
	defer time.AfterFunc(idleTimeout, func() { c.Close() }).Stop()
	if held := c.turn.Load(); held != nil {
		defer time.AfterFunc(crowdedTimeout, func() {
			if held.areTaken() {
				c.Close()
			}
		}).Stop()
	}
	return move(p)
}
