package front

import (
	"net"
	"time"
)

// idleTimeout ends a connection whose peer neither sends nor takes bytes. versitygw
// has no timeout, so such peers would in time hold all of maxConnections.
const idleTimeout = 5 * time.Minute

type idleListener struct{ net.Listener }

func (l idleListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return idleConn{conn}, nil
}

// idleConn uses timers, which leave the server free to set deadlines.
type idleConn struct{ net.Conn }

func (c idleConn) Read(p []byte) (int, error) {
	defer c.closeLater().Stop()
	return c.Conn.Read(p)
}

func (c idleConn) Write(p []byte) (int, error) {
	defer c.closeLater().Stop()
	return c.Conn.Write(p)
}

func (c idleConn) closeLater() *time.Timer { return time.AfterFunc(idleTimeout, func() { c.Close() }) }
