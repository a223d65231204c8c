package rpc

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// exchange is one call, as its server sees it. Reading it reads the request's body.
type exchange struct {
	ctx      context.Context
	server   *Server
	accepted *inbound
	request  *http.Request
	out      http.ResponseWriter

	caller  Caller
	route   route
	meter   meter
	unread  int64 // bytes of the request's body
	decoded bool  // its message has been read, so the rest is an upload
	held    []*largeHold
}

func newExchange(s *Server, w http.ResponseWriter, r *http.Request) *exchange {
	w.Header()["Date"], w.Header()["Content-Type"] = nil, nil // net/http would work them out
	w.Header()[headerProtocol] = thisProtocolHeader
	return &exchange{
		ctx: r.Context(), server: s, accepted: r.Context().Value(inboundKey{}).(*inbound), request: r, out: w,
		meter: newMeter(s.opts.Pacer, Control), unread: r.ContentLength,
	}
}

// finish bounds what net/http still does for the call after we return.
func (x *exchange) finish() {
	for _, h := range x.held {
		budget, _ := x.budget()
		budget.release(h)
	}
	x.accepted.SetWriteDeadline(time.Now().Add(stallTimeout))
}

func (x *exchange) Read(p []byte) (int, error) {
	if x.unread <= 0 {
		return 0, io.EOF
	}
	// At the body's end net/http lifts the deadline, to listen for a hang-up.
	x.accepted.SetDeadline(time.Now().Add(min(stallTimeout, x.server.opts.StallTimeout())))
	n, err := x.request.Body.Read(x.meter.limit(p))
	x.unread -= int64(n)
	if x.allow(0); x.decoded {
		x.accepted.setState(uploading)
	}
	if err != nil && x.unread > 0 {
		return n, notEOF(err)
	}
	return n, x.meter.receive(x.ctx, n)
}

// allow renews the connection's allowance of bytes, as what arrived so far has come out of TLS. See [maxUnread].
func (x *exchange) allow(more int64) {
	switch x.caller.Role {
	case identity.Keeper: // A relay reads from the connection by itself.
		x.accepted.unlimit()
	case identity.Anyone:
		x.accepted.allow(min(more, maxOpening))
	default:
		x.accepted.allow(min(more, maxSkipped))
	}
}

// maxSkipped is the most that net/http reads of a body that its handler has left.
const maxSkipped = 256 << 10

// decode reads the request's message.
func (x *exchange) decode(v any) error {
	size, err := strconv.ParseInt(x.request.Header.Get(headerMessage), 10, 64)
	if err != nil || size < 0 || size > x.unread {
		return Errorf(Usage, "request does not say how long it is")
	}
	if size > x.route.request {
		return Errorf(Usage, "a request of %d bytes is over the limit of %d", size, x.route.request)
	}
	if err := x.hold(size); err != nil {
		return err
	}
	if err := readMessage(x, size, v, func() {}); err != nil {
		if x.ctx.Err() != nil {
			return x.ctx.Err()
		}
		return Errorf(Usage, "%v", err)
	}
	x.decoded = true
	return nil
}

// hold counts a large message against the server's budget until the call ends.
func (x *exchange) hold(size int64) error {
	if size <= SmallMessage || x.caller.Role == identity.Keeper || x.caller.Role == identity.Admin {
		return nil
	}
	budget, name := x.budget()
	h := &largeHold{name: name, size: size, hangUp: func() { x.accepted.Conn.Close() }}
	if !budget.take(h) {
		return &Error{Code: Busy, Message: "too many large messages at once; try again", RetryAfter: time.Second}
	}
	x.held = append(x.held, h)
	return nil
}

// budget returns what the caller draws on, and in whose name. Other keys are free, so they go by their address.
func (x *exchange) budget() (_ *largeMessages, name string) {
	if x.caller.Role == identity.Operator {
		return &x.server.operators, string(x.caller.ID[:])
	}
	return &x.server.strangers, x.accepted.origin().String()
}

// reply sends a message. It fails only if nothing has been sent.
func (x *exchange) reply(v any) error {
	message, err := codec.Marshal(v)
	if err != nil {
		return err
	}
	if limit := max(x.route.limit, x.route.reply); int64(len(message)) > limit { // Calls that share a path may read more than its handler's does.
		return Errorf(Failed, "a reply of %d bytes is over the limit of %d", len(message), limit)
	}
	if err := x.hold(int64(len(message))); err != nil {
		return err
	}
	x.sendWhole(http.StatusOK, message)
	return nil
}

func (x *exchange) refuse(err error) {
	x.sendWhole(statusRefused, codec.MustMarshal(refusalOf(err)))
}

func (x *exchange) sendWhole(status int, body []byte) {
	x.out.Header()["Content-Length"] = []string{strconv.Itoa(len(body))}
	x.begin(status)
	for chunk := range slices.Chunk(body, chunkSize) {
		if x.send(chunk) != nil {
			x.abort()
		}
	}
}

// begin starts the reply. Of a request that is not all read, net/http first
// skips the rest so as to keep the connection. That is worth waiting for only
// if the request came in one piece.
func (x *exchange) begin(status int) {
	if x.unread != 0 {
		x.allow(x.unread)
		x.accepted.SetReadDeadline(time.Now().Add(headTimeout))
		if x.request.ContentLength > maxOpening {
			x.out.Header().Set("Connection", "close")
		}
	}
	x.out.WriteHeader(status)
}

func (x *exchange) send(chunk []byte) error {
	return x.meter.write(x.ctx, chunk, func(piece []byte, more bool) error {
		x.accepted.SetWriteDeadline(time.Now().Add(stallTimeout))
		err := x.accepted.writeAtOnce(func() error {
			if _, err := x.out.Write(piece); err != nil || !more {
				return err
			}
			return http.NewResponseController(x.out).Flush()
		})
		if err != nil {
			x.accepted.Close() // TLS believes that those bytes were sent.
		}
		return err
	})
}

// abort breaks the connection, so that the caller cannot mistake the part of
// a reply that it has for the whole.
func (x *exchange) abort() { panic(http.ErrAbortHandler) }
