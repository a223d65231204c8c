package clienttest

import (
	"io"
	"net"
	"time"

	"golang.org/x/time/rate"
)

// SlowWriter passes on 16 KiB a second.
type SlowWriter struct{ io.Writer }

func (w SlowWriter) Write(p []byte) (n int, err error) {
	for more := 0; n < len(p) && err == nil; n += more {
		time.Sleep(time.Second)
		more, err = w.Writer.Write(p[n:min(n+16<<10, len(p))])
	}
	return n, err
}

// SlowLink is a link on which all connections take turns to receive.
type SlowLink struct {
	net.Conn
	Limit *rate.Limiter
}

func (l SlowLink) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p[:min(len(p), l.Limit.Burst())])
	time.Sleep(l.Limit.ReserveN(time.Now(), n).Delay())
	return n, err
}

// Droppable is a connection whose bytes go nowhere once its router has forgotten it.
type Droppable struct {
	net.Conn
	Dropped func() bool
}

func (c Droppable) Write(p []byte) (int, error) {
	if c.Dropped() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

type WriterFunc func([]byte) (int, error)

func (f WriterFunc) Write(p []byte) (int, error) { return f(p) }
