package rpc

import (
	"context"
	"net"
)

// PathTo returns a way for a client with another key to connect to a peer through this client's relay for it.
// It reports false if this client calls the peer directly.
func (c *Client) PathTo(to Peer) (_ Dial, relayed bool) {
	if c.relays == nil {
		return nil, false
	}
	via := c.relays.Of(to)
	return func(ctx context.Context, _, _ string) (net.Conn, error) { return c.connectVia(ctx, via, to) }, via != Peer{}
}
