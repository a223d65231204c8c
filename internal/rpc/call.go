package rpc

import (
	"bytes"
	"cmp"
	"context"
	"io"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Call is a request with a reply.
type Call[Req, Reply any] struct {
	Path  string
	From  identity.Role // a caller's role must include it
	Class Class
	Limit int64 // bytes in either message; 64 KiB if zero
	// ReplyLimit, if set, is all that a caller reads of a reply.
	ReplyLimit int64
	// RequestLimit, if set, is all that a server reads of a request.
	RequestLimit int64
	// ToRevoked lets the call go to a peer whose key is revoked. It is for reads whose every byte the caller checks.
	ToRevoked bool
	// FromRevoked lets the handler see the call of a revoked key with no role. The handler must refuse it.
	FromRevoked bool
	// Direct keeps the call from going through a relay. It is for calls that test the caller's own link.
	Direct bool
	// Prompt means that a peer begins its reply at once, so that the wait for it counts as a round trip.
	Prompt bool
}

// Upload is a call whose request is followed by a stream of bytes.
type Upload[Req, Reply any] Call[Req, Reply]

// Download is a call whose reply is a stream of bytes.
type Download[Req any] Call[Req, None]

// route is what the transport needs to know of a call, whatever its types.
type route struct {
	path    string
	from    identity.Role
	class   Class
	limit   int64
	reply   int64 // the caller's limit
	request int64 // the server's

	toRevoked, fromRevoked, direct, prompt bool
}

func (c Call[Req, Reply]) route() route {
	limit := cmp.Or(c.Limit, SmallMessage)
	return route{path: c.Path, from: c.From, class: c.Class, limit: limit, reply: cmp.Or(c.ReplyLimit, limit), request: cmp.Or(c.RequestLimit, limit), toRevoked: c.ToRevoked, fromRevoked: c.FromRevoked, direct: c.Direct, prompt: c.Prompt}
}

// Do makes the call, and waits for as long as ctx allows. A refusal comes back
// as an [*Error]; any other error means that the peer may or may not have
// acted. The peer may see the request twice.
func (c Call[Req, Reply]) Do(ctx context.Context, client *Client, to Peer, req Req) (Reply, error) {
	return Upload[Req, Reply](c).Do(ctx, client, to, req, bytes.NewReader(nil), 0)
}

// Borrow is [Call.Do] for a reply that has [codec.Borrowed] bytes. They are good
// only during use, which is called unless there is an error.
func (c Call[Req, Reply]) Borrow(ctx context.Context, client *Client, to Peer, req Req, use func(Reply)) error {
	res, err := client.call(ctx, c.route(), to, req, bytes.NewReader(nil), 0)
	if err != nil {
		return err
	}
	defer res.Close()
	var reply Reply
	return res.lend(&reply, func() { use(reply) })
}

// Do is [Call.Do], with size bytes of body sent after the request. It has
// stopped reading body when it returns, so it waits for a Read that blocks.
func (u Upload[Req, Reply]) Do(ctx context.Context, client *Client, to Peer, req Req, body io.Reader, size int64) (Reply, error) {
	var reply, none Reply
	res, err := client.call(ctx, Call[Req, Reply](u).route(), to, req, body, size)
	if err != nil {
		return none, err
	}
	defer res.Close()
	if err := res.decode(&reply); err != nil {
		return none, err
	}
	return reply, nil
}

// Do is [Call.Do], with a reply that lasts as long as ctx and must be closed.
// Only a whole reply ends in [io.EOF]. Its length is the peer's choice: read no
// more than you expect. At a crowded peer it first waits for its turn; see [WhenQueued].
func (d Download[Req]) Do(ctx context.Context, client *Client, to Peer, req Req) (io.ReadCloser, error) {
	res, err := client.download(ctx, Call[Req, None](d).route(), to, req)
	if err != nil {
		return nil, err
	}
	return res, nil
}

// Handle has s answer the call with handle, whose context ends when the caller
// hangs up. An error without a [Code] reaches the caller as [Failed].
func (c Call[Req, Reply]) Handle(s *Server, handle func(context.Context, Caller, Req) (Reply, error)) {
	Upload[Req, Reply](c).Handle(s, func(ctx context.Context, from Caller, req Req, _ io.Reader) (Reply, error) {
		return handle(ctx, from, req)
	})
}

// Handle is [Call.Handle]. Only a whole body ends in [io.EOF]. Its length is
// the caller's choice: read no more than you expect.
func (u Upload[Req, Reply]) Handle(s *Server, handle func(context.Context, Caller, Req, io.Reader) (Reply, error)) {
	s.handle(Call[Req, Reply](u).route(), func(x *exchange) error {
		var req Req
		if err := x.decode(&req); err != nil {
			return err
		}
		ctx, sendCookie := withCookies(x.ctx, x.request.Header, x.out.Header())
		reply, err := handle(ctx, x.caller, req, x)
		if err != nil {
			return err
		}
		sendCookie()
		return x.reply(reply)
	})
}

// Handle is [Call.Handle]. An error after the first byte breaks the stream.
// The writer is buffered; a handler that means to pause can have what it wrote
// sent through the writer's method Flush() error.
func (d Download[Req]) Handle(s *Server, handle func(context.Context, Caller, Req, io.Writer) error) {
	s.handle(Call[Req, None](d).route(), func(x *exchange) error {
		var req Req
		if err := x.decode(&req); err != nil {
			return err
		}
		end, err := x.awaitTurn(req)
		if err != nil {
			return err
		}
		defer end()
		return x.stream(func(w io.Writer) error { return handle(x.ctx, x.caller, req, w) })
	})
}

// None is an empty message.
type None struct{}
