package gateway

import (
	"fmt"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener whose connections have no buffers.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }
func (p pipes) Close() error   { close(p); return nil }

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// servePipes runs a gateway on fake time, which must not stop before the gateway has.
func servePipes(t *testing.T, g *Gateway) pipes {
	listener := make(pipes, 10_000)
	t.Cleanup(func() { time.Sleep(2 * drainTime) })
	go g.Serve(t.Context(), listener)
	return listener
}

func (p pipes) dial(t *testing.T) net.Conn {
	conn, served := net.Pipe()
	t.Cleanup(func() { conn.Close() })
	p <- served
	return conn
}

func TestOnlyADownloadThatStandsStillIsBrokenOff(t *testing.T) {
	const size, step = 100_000, 10_000
	for pause, whole := range map[time.Duration]bool{50 * time.Second: true, 80 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			s := &shelf{}
			conn := servePipes(t, New(s, Config{MaxDownloads: 1})).dial(t)
			fmt.Fprintf(conn, "GET /ipfs/%v HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n", s.add(make([]byte, size)))
			var got int64
			for n := int64(step); n == step; got += n {
				time.Sleep(pause)
				n, _ = io.CopyN(io.Discard, conn, step)
			}
			if got > size != whole {
				t.Errorf("with pauses of %v, %d bytes came", pause, got)
			}
		})
	}
}
