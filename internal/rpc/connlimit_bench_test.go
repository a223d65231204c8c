package rpc

import (
	"net"
	"testing"
)

// endlessCallers accepts connections at once, each from an address of its own.
type endlessCallers struct {
	net.Listener
	count int
}

func (l *endlessCallers) Accept() (net.Conn, error) {
	l.count++
	return muteCaller{from: &net.TCPAddr{IP: net.IPv4(10, byte(l.count>>16), byte(l.count>>8), byte(l.count)), Port: 1}}, nil
}

type muteCaller struct {
	net.Conn
	from net.Addr
}

func (c muteCaller) RemoteAddr() net.Addr { return c.from }
func (muteCaller) Close() error           { return nil }

// BenchmarkAcceptWhenFull is a keeper whose hosts outnumber its room for callers.
func BenchmarkAcceptWhenFull(b *testing.B) {
	const room = 6000
	limiter := newConnLimiter(&endlessCallers{}, room)
	accept := func() {
		c, err := limiter.Accept()
		if err != nil {
			b.Fatal(err)
		}
		c.(*inbound).setState(idle)
	}
	for range room {
		accept()
	}
	for b.Loop() {
		accept()
	}
}
