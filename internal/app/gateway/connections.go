package gateway

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
)

const (
	// spareConnections is how many a gateway takes beyond its transfers: those that wait for a turn, or rest between requests.
	// With 320, a flood's callers had to connect anew for each refusal, and readers waited behind them to be accepted.
	spareConnections = 832
	// neverResting is how many of those are kept from connections that rest.
	neverResting = spareConnections / 4
	// maxHeaderBytes allows for the longest key with every byte escaped. net/http adds 4 KiB, which is for the rest.
	maxHeaderBytes = 3 * client.MaxKey
	// maxHeaderLines bounds the memory of those bytes: cut into short fields, they would take 25 times their size.
	maxHeaderLines = 200
	// patience is how long a connection that is in no transfer may keep another waiting.
	patience = 2 * time.Second
)

// connections are those that a server has accepted.
type connections struct {
	open chan struct{} // a token for each

	mu    sync.Mutex
	spare map[net.Conn]time.Time // those that are in no transfer, and when each last got on
}

// limitConnections has a server accept no connection while it has the most that it may, until ctx ends.
// While one waits, one that has stalled outside a transfer makes way.
//
// Near the limit each reply says that its connection ends, so those that rest between requests leave room for new ones.
// A resting connection that the server closed instead might have a store on its way, which would get no answer.
func limitConnections(ctx context.Context, server *http.Server, most int) {
	c := &connections{open: make(chan struct{}, most), spare: map[net.Conn]time.Time{}}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if len(c.open) > most-neverResting {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, spareKey{}, func(spare bool) { c.setSpare(conn, spare) })
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if conn, ok := conn.(*idleConn); ok {
			conn.awaitHead(state != http.StateActive)
		}
		switch state {
		case http.StateNew: // The server accepts no other until this returns.
			c.admit(ctx)
		case http.StateClosed:
			select {
			case <-c.open:
			case <-ctx.Done():
			}
		}
		c.setSpare(conn, state != http.StateClosed)
	}
}

// admit waits until there is room for one more.
func (c *connections) admit(ctx context.Context) {
	select {
	case c.open <- struct{}{}:
		return
	default:
	}
	for {
		select {
		case c.open <- struct{}{}:
			return
		case <-ctx.Done():
			return
		case <-time.After(c.closeStalled()):
		}
	}
}

// closeStalled closes the spare connections that have had their time, and returns how long the next has left.
func (c *connections) closeStalled() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := patience
	for conn, since := range c.spare {
		if left := patience - time.Since(since); left > 0 {
			next = min(next, left)
		} else {
			conn.Close()
			delete(c.spare, conn)
		}
	}
	return next
}

func (c *connections) setSpare(conn net.Conn, spare bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if spare {
		c.spare[conn] = time.Now()
	} else {
		delete(c.spare, conn)
	}
}

type spareKey struct{}

// inTransfer keeps a request's connection from making way, until end is called. Its turn bounds it instead.
func inTransfer(r *http.Request) (end func()) {
	setSpare, limited := r.Context().Value(spareKey{}).(func(bool))
	if !limited {
		return func() {}
	}
	setSpare(false)
	return func() { setSpare(true) }
}
