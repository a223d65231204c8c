package gateway

import (
	"context"
	"net"
	"net/http"
)

const (
	// spareConnections is how many a gateway takes beyond its transfers: those that wait for a turn, or rest between requests.
	spareConnections = 320
	// maxHeaderBytes allows a request 8 KiB of headers, as net/http adds as much again. Cut into short fields, they take 25 times that in memory.
	maxHeaderBytes = 4 << 10
)

// limitConnections has a server accept no connection while it has the most that it may, until ctx ends.
// While one waits, none is kept open between requests.
func limitConnections(ctx context.Context, server *http.Server, most int) {
	open := make(chan struct{}, most)
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew: // The server accepts no other until this returns.
			select {
			case open <- struct{}{}:
				return
			default:
			}
			server.SetKeepAlivesEnabled(false)
			defer server.SetKeepAlivesEnabled(true)
			select {
			case open <- struct{}{}:
			case <-ctx.Done():
			}
		case http.StateClosed:
			select {
			case <-open:
			case <-ctx.Done():
			}
		}
	}
}
