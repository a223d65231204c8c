package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

const (
	// headTimeout is how long a caller has for a handshake or an HTTP head.
	headTimeout = 30 * time.Second
	// stallTimeout is how long a caller may move no bytes, in a call or
	// between two, before the server hangs up.
	stallTimeout = 2 * time.Minute
	// defaultMaxConns bounds what strangers can make a server hold at about
	// 4096 × (a TLS connection, a message and a chunk: 170 KiB) = 680 MiB.
	defaultMaxConns = 4096
	// defaultLargeBudget is in bytes.
	defaultLargeBudget = 256 << 20
	// maxHeaders is several times what a call has. A thousand would fit a head, and take 100 KiB while the call lasts.
	maxHeaders = 32
)

// ServerOptions are all optional.
type ServerOptions struct {
	Pacer Pacer
	Log   *slog.Logger
	// MaxConns bounds the connections from all but keepers, apart from those of downloads
	// that have a turn. One more closes an idle connection, or one of the address that has the most.
	MaxConns int
	// MoreConns is asked at each new connection how many to allow beyond MaxConns.
	MoreConns func() int
	// Turns bounds the downloads that are served at once, for each queue that it names. More wait.
	Turns map[Queue]int
	// LargeBudget is the bytes of large messages, in and out, that the server holds at once
	// for strangers, and as much again for operators. No one of them may have over half.
	LargeBudget int64
	// StallTimeout says how long a request's body may stall, if that is to be less
	// than the usual two minutes.
	StallTimeout func() time.Duration
	// OnTooOld is told of each call that is refused because its caller's program is too old.
	OnTooOld func(path string, from Caller, theirs Protocol)
}

// Caller is who made a call.
type Caller struct {
	ID    identity.ID
	Role  identity.Role
	Grant identity.Grant
	IP    netip.Addr // as observed
	Class Class      // that the call is paced as
}

// Server answers the calls that are given to it with their Handle methods.
type Server struct {
	self     *identity.Self
	opts     ServerOptions
	handlers sync.Map       // path to handler
	joined   sync.WaitGroup // connections that are being relayed, which net/http no longer follows

	strangers, operators largeMessages
	turns                map[Queue]*turns
}

type handler struct {
	route
	serve func(*exchange) error
}

// NewServer returns a server that answers as self.
func NewServer(self *identity.Self, opts ServerOptions) *Server {
	if opts.Log == nil {
		opts.Log = slog.New(slog.DiscardHandler)
	}
	if opts.MaxConns == 0 {
		opts.MaxConns = defaultMaxConns
	}
	if opts.StallTimeout == nil {
		opts.StallTimeout = func() time.Duration { return stallTimeout }
	}
	large := cmp.Or(opts.LargeBudget, defaultLargeBudget)
	return &Server{self: self, opts: opts, turns: newTurns(opts.Turns), strangers: largeMessages{budget: large}, operators: largeMessages{budget: large}}
}

// handle replaces any earlier handler of the same path.
func (s *Server) handle(rt route, serve func(*exchange) error) {
	s.handlers.Store(rt.path, &handler{rt, serve})
}

// Serve answers calls until ctx ends, which is no error. It returns once the
// listener and all connections are closed and every handler has returned.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer s.joined.Wait()
	var conns sync.WaitGroup
	defer conns.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	limiter := newConnLimiter(listener, s.opts.MaxConns)
	limiter.more = s.opts.MoreConns
	context.AfterFunc(serving, func() { limiter.Close() })

	server := &http.Server{
		Handler:           http.HandlerFunc(s.serveHTTP),
		ReadHeaderTimeout: headTimeout,
		IdleTimeout:       stallTimeout,
		MaxHeaderBytes:    1, // net/http adds 4 KiB, which is maxHead
		ErrorLog:          log.New(httpLog{s.opts.Log}, "", 0),
		BaseContext:       func(net.Listener) context.Context { return serving },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			conns.Add(1)
			return context.WithValue(ctx, inboundKey{}, c.(*tls.Conn).NetConn())
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			switch state {
			case http.StateIdle:
				c.(*tls.Conn).NetConn().(*inbound).setState(idle)
			case http.StateClosed, http.StateHijacked:
				conns.Done()
			}
		},
		DisableGeneralOptionsHandler: true,
	}
	limiter.closeIdle = func() {
		server.SetKeepAlivesEnabled(false) // net/http has no other way to ask for it
		server.SetKeepAlivesEnabled(true)
	}
	err := server.Serve(tls.NewListener(limiter, tlsConfig(s.self, nil)))
	if ctx.Err() != nil {
		return nil
	}
	return err
}

type inboundKey struct{}

func (s *Server) serveHTTP(w http.ResponseWriter, r *http.Request) {
	x := newExchange(s, w, r)
	defer x.finish()
	defer func() {
		if value := recover(); value != nil {
			if value != http.ErrAbortHandler {
				_ = guard.Caught(value) // Part of a reply may have been sent, so the caller is only hung up on.
			}
			x.abort()
		}
	}()
	if err := s.dispatch(x); err != nil {
		x.refuse(err)
	}
}

func (s *Server) dispatch(x *exchange) error {
	x.accepted.setState(calling)
	if len(x.request.Header) > maxHeaders {
		x.abort()
	}
	if theirs := protocolOf(x.request.Header); theirs.Check() != nil {
		if s.opts.OnTooOld != nil {
			if caller, err := x.accepted.identify(s.self.Trust(), x.request.TLS); err == nil {
				s.opts.OnTooOld(x.request.URL.Path, caller, theirs)
			}
		}
		return refuseAsTooOld(theirs)
	}
	found, _ := s.handlers.Load(x.request.URL.Path)
	h, known := found.(*handler)
	caller, err := x.accepted.identify(s.self.Trust(), x.request.TLS)
	x.caller.Role = caller.Role
	x.allow(0)
	x.accepted.readsAhead.Store(caller.Role != identity.Anyone)
	leftToHandler := known && h.fromRevoked && caller.Role == identity.Anyone && errors.Is(err, identity.ErrRevoked)
	if err != nil && !leftToHandler {
		return Errorf(Denied, "%v", err)
	} else if !known {
		return Errorf(Failed, "this node does not answer %.80q", x.request.URL.Path)
	}
	if !caller.Role.Includes(h.from) {
		return Errorf(Denied, "%s takes the key of a certified %v", h.path, h.from)
	}
	caller.Class = h.class
	if repair := x.request.Header.Get(headerRepair); h.class == Read && repair == extraRepair {
		caller.Class = ExtraRepair
	} else if h.class == Read && repair == background {
		caller.Class = Background
	} else if h.class == Read && repair != "" {
		caller.Class = Repair
	}
	x.caller, x.route, x.meter.class = caller, h.route, caller.Class
	return h.serve(x)
}

// refusalOf is what a caller is told of a handler's error.
func refusalOf(err error) *Error {
	refusal := Error{Code: Failed}
	if e, ok := errors.AsType[*Error](err); ok {
		refusal = *e
	} else if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		refusal.Code = Unavailable
	}
	refusal.Message = printable(err.Error())
	return &refusal
}

// httpLog takes net/http's complaints. All but panics are about what some
// stranger sent, and strangers must not be able to fill the log.
type httpLog struct{ log *slog.Logger }

func (h httpLog) Write(p []byte) (int, error) {
	level := slog.LevelDebug
	if strings.HasPrefix(string(p), "http: panic") {
		level = slog.LevelError
	} else if strings.HasPrefix(string(p), "http: Accept error") { // this node's own fault, where the rest are callers'
		level = slog.LevelWarn
	}
	h.log.Log(context.Background(), level, strings.TrimSpace(string(p)))
	return len(p), nil
}
