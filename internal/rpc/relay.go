package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// relayCall asks a keeper to connect to a node. After the reply, the connection carries that node's bytes.
// The caller shakes hands with the node itself, so a relay can delay a call, but can neither read nor forge one.
var relayCall = Call[identity.ID, None]{Path: "/v1/keepers/relay", From: identity.Keeper, Class: Control}

// trustCheckInterval is how long a relayed connection may outlast its caller's key.
const trustCheckInterval = time.Second

type relayKey struct{}

// WithRelay has the calls that are made in ctx go through via, or straight to their peers if it is zero,
// whatever the client's table says. It is for testing a path.
func WithRelay(ctx context.Context, via Peer) context.Context {
	return context.WithValue(ctx, relayKey{}, via)
}

// ErrRelayed marks the failure of a call that went through a relay, and for which the peer may so not be at fault.
var ErrRelayed = errors.New("through the keeper")

var errRerouted = errors.New("the peer is now called through a keeper")

// route delivers a request by the path that is set for its peer. If the peer gets a relay while
// the call waits for it in vain, the request is sent again, so that the broken link fails no call.
func (c *Client) route(ctx context.Context, req *request) (*response, error) {
	if via, chosen := ctx.Value(relayKey{}).(Peer); chosen || req.direct || c.relays == nil {
		return c.deliver(ctx, req, via)
	}
	attempt, cancel := context.WithCancelCause(ctx)
	via, done := c.relays.begin(req.to, func() { cancel(errRerouted) })
	res, err := c.deliver(attempt, req, via)
	done(err != nil && !errors.Is(ctx.Err(), context.Canceled))
	if context.Cause(attempt) == errRerouted && !req.spent {
		if err == nil {
			res.Close()
		}
		return c.deliver(ctx, req, c.relays.Of(req.to))
	} else if err != nil {
		cancel(nil)
		return nil, err
	}
	res.cancel = cancel
	return res, nil
}

// connectVia returns a connection that a relay has joined to a peer. Its errors wrap nothing,
// or a relay's refusal would be taken for the peer's.
func (c *Client) connectVia(ctx context.Context, via, to Peer) (_ net.Conn, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("not joined: %v", err)
		}
	}()
	req := &request{route: relayCall.route(), to: via, meter: newMeter(c.pacer, Control)}
	defer req.release()
	if err := req.prepare(to.ID, bytes.NewReader(nil), 0); err != nil {
		return nil, err
	}
	conn, err := c.dial(WithFamily(ctx, AnyFamily), via, Peer{}, Control)
	if err != nil {
		return nil, err
	}
	res, err := conn.roundTrip(ctx, req)
	if err != nil {
		return nil, err
	} else if res.status == statusRefused {
		defer res.Close()
		return nil, res.refusal()
	}
	res.unwatch() // If it is too late for that, the handshake fails.
	return relayed{conn.secure, conn}, nil
}

// relayed is a connection to a relay, as the transport of one to another peer.
type relayed struct {
	net.Conn
	outer *conn
}

func (r relayed) Read(p []byte) (int, error) { return r.outer.in.Read(p) }

func (r relayed) Close() error {
	r.outer.close()
	return nil
}

// Relay has s join keepers to the nodes that find knows of. Each such connection is made by client,
// and counts against its budget for that node.
func (s *Server) Relay(client *Client, find func(identity.ID) (Peer, bool)) {
	s.handle(relayCall.route(), func(x *exchange) error {
		var id identity.ID
		if err := x.decode(&id); err != nil {
			return err
		}
		to, ok := find(id)
		if !ok {
			return Errorf(NotFound, "no host or keeper has the key %s", id.Short())
		}
		ctx := x.ctx
		for range 2 { // A relay needs two descriptors, where a call needs one.
			within, reservation, err := client.payer(to).open(ctx)
			if err != nil {
				return err
			}
			defer reservation.close()
			ctx = within
		}
		far, err := client.connectFor(ctx, to)
		if err != nil { // The caller must not learn what else is at that address.
			return Errorf(Unavailable, "%v is out of reach", to)
		}
		defer far.Close()
		return x.join(ctx, far)
	})
}

// connectFor makes a connection for another's use, at an address where the peer has shown its key to this client.
// A peer's own address can name any service that this machine reaches, and the connection will carry any bytes.
func (c *Client) connectFor(ctx context.Context, to Peer) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	shown := c.idle.remoteAddr(to)
	if shown == nil {
		conn, err := c.dial(ctx, to, Peer{}, Control)
		if err != nil {
			return nil, err
		}
		shown = conn.socket.RemoteAddr()
		c.idle.put(conn, Spare)
	}
	return c.connect(ctx, "tcp", shown.String())
}

// join accepts the call, and copies between its caller and far until either hangs up, ctx ends or the caller's key is removed.
// It fails only if nothing has been sent.
func (x *exchange) join(ctx context.Context, far net.Conn) error {
	x.server.joined.Add(1)
	defer x.server.joined.Done()
	near, buffered, err := http.NewResponseController(x.out).Hijack()
	if err != nil {
		return err
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	var copying sync.WaitGroup
	defer copying.Wait()
	defer far.Close()
	defer x.accepted.Close()
	copying.Go(func() {
		defer hangUp()
		_, _ = io.Copy(far, buffered) // The caller sees any failure as a broken connection.
	})
	copying.Go(func() {
		defer hangUp()
		accepted := fmt.Sprintf("HTTP/1.1 200 OK\r\n%s: %d\r\nContent-Length: 0\r\n\r\n", headerProtocol, ThisProtocol)
		_, _ = io.Copy(near, io.MultiReader(strings.NewReader(accepted), far))
	})
	for pause.For(ctx, trustCheckInterval) {
		if _, err := x.accepted.identify(x.server.self.Trust(), x.request.TLS); err != nil {
			break
		}
	}
	return nil
}
