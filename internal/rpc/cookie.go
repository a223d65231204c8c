package rpc

import (
	"context"
	"encoding/base64"
	"net/http"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/format/codec"
)

// headerCookie has an encoded message that goes with a call of any kind, or with its reply. A peer may ignore it.
const headerCookie = "Holdfast-Cookie"

// A Jar keeps what servers give a client to show with its later calls.
type Jar interface {
	// Cookie returns the message to send with a call to a peer. If it is nil, none is taken from the reply either.
	Cookie(to Peer) any
	// Receive is given the means to decode the message that came with a reply.
	Receive(from Peer, decode func(into any) error)
}

// SetJar must come before any call.
func (c *Client) SetJar(jar Jar) { c.jar = jar }

func encodeCookie(message any) string {
	return base64.RawStdEncoding.EncodeToString(codec.MustMarshal(message))
}

func decodeCookie(text string, into any) error {
	raw, err := base64.RawStdEncoding.DecodeString(text)
	if err != nil {
		return err
	}
	return codec.Unmarshal(raw, into)
}

func (c *Client) cookieFor(to Peer) string {
	if c.jar != nil {
		if message := c.jar.Cookie(to); message != nil {
			return encodeCookie(message)
		}
	}
	return ""
}

func (c *Client) takeCookie(res *response) {
	if res.req.cookie != "" && res.cookie != "" {
		c.jar.Receive(res.req.to, func(into any) error { return decodeCookie(res.cookie, into) })
	}
}

// cookies are those of one call at its server. The reply's is atomic, since work that a handler has begun may outlast it.
type cookies struct {
	request string
	reply   atomic.Pointer[string]
}

type cookiesKey struct{}

// withCookies returns the context for a handler, and the function to call once that has returned.
func withCookies(ctx context.Context, request, reply http.Header) (_ context.Context, finish func()) {
	text := request.Get(headerCookie)
	if text == "" {
		return ctx, func() {}
	}
	c := &cookies{request: text}
	return context.WithValue(ctx, cookiesKey{}, c), func() {
		if text := c.reply.Load(); text != nil {
			reply.Set(headerCookie, *text)
		}
	}
}

// ReadCookie decodes the cookie of the call that ctx belongs to. It reports whether there is a sound one.
func ReadCookie(ctx context.Context, into any) bool {
	c, ok := ctx.Value(cookiesKey{}).(*cookies)
	return ok && decodeCookie(c.request, into) == nil
}

// SetCookie has a message go with the reply to the call that ctx belongs to, if that came with a cookie.
func SetCookie(ctx context.Context, message any) {
	if c, ok := ctx.Value(cookiesKey{}).(*cookies); ok {
		c.reply.Store(new(encodeCookie(message)))
	}
}
