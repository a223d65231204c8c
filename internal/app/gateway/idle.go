package gateway

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"
)

// idleTries is how many tries in a row, each a share of the idle time, must send nothing before a write fails.
const idleTries = 10

// spareTries takes its place while there are turns to spare: an hour by default. A proxy with a large buffer, or
// a player, stops reading for minutes at a time, and that keeps nobody waiting.
const spareTries = 60 * idleTries

// idleListener accepts connections whose writes fail once no byte has left for the idle time. One deadline
// for each write would end slow downloads too: the kernel wakes a writer only when megabytes have left.
type idleListener struct {
	net.Listener
	idle    time.Duration
	crowded func() bool // whether every turn to download is taken
}

func (l idleListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &idleConn{Conn: conn, idle: l.idle, crowded: l.crowded}, nil
}

type idleConn struct {
	net.Conn
	idle    time.Duration
	crowded func() bool

	inHead    atomic.Bool // the server is reading a request's headers
	headLines atomic.Int64
}

func (c *idleConn) awaitHead(inHead bool) {
	c.inHead.Store(inHead)
	c.headLines.Store(0)
}

// Read gives one endless line for the rest of a head that has passed [maxHeaderLines], so that the server refuses it as too large.
func (c *idleConn) Read(p []byte) (int, error) {
	if c.headLines.Load() > maxHeaderLines {
		return copy(p, bytes.Repeat([]byte("x"), len(p))), nil
	}
	n, err := c.Conn.Read(p)
	if c.inHead.Load() {
		c.headLines.Add(int64(bytes.Count(p[:n], []byte("\n"))))
	}
	return n, err
}

func (c *idleConn) Write(p []byte) (written int, err error) {
	for still := 0; still < idleTries || still < spareTries && !c.crowded(); {
		_ = c.SetWriteDeadline(time.Now().Add(c.idle / idleTries)) // If it is closed, the write says so.
		var n int
		n, err = c.Conn.Write(p[written:])
		if written += n; !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		} else if n > 0 {
			still = 0
		} else {
			still++
		}
	}
	return written, err
}

// CloseWrite lets the server send a refusal to a caller whose body it has not read.
func (c *idleConn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
