// Package gateway lets plain HTTP clients store and fetch files. openapi.yaml
// is its contract.
//
// It sends only bytes that have been checked against the content ID. When a
// read fails midway it breaks the connection, so that the part cannot pass for
// the whole.
package gateway

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
)

//go:embed openapi.yaml
var openAPI []byte

// Swarm is what the gateway needs of a client. [Through] makes one.
type Swarm interface {
	Put(ctx context.Context, body io.Reader, acked *client.Copy, opts ...client.PutOption) (client.ContentID, int64, error)
	Find(ctx context.Context, cid client.ContentID) (File, error)
}

// File is a file that has been found, and whose size is proved.
type File interface {
	Size() int64
	CopyRange(ctx context.Context, w io.Writer, from, to int64) error
}

// Through returns the swarm that c is a client of.
func Through(c *client.Client) Swarm { return through{c} }

type through struct{ c *client.Client }

func (t through) Put(ctx context.Context, body io.Reader, acked *client.Copy, opts ...client.PutOption) (client.ContentID, int64, error) {
	opts = append(opts, client.WithCopy(acked))
	if u, ok := body.(*upload); ok {
		opts = append(opts, client.WithExpectedSize(u.size))
	}
	return t.c.PutStream(ctx, body, opts...)
}

func (t through) Find(ctx context.Context, cid client.ContentID) (File, error) {
	return t.c.Find(ctx, cid)
}

// The default bounds on transfers at once.
const (
	DefaultMaxUploads   = 64  // each spools up to 256 MiB to disk
	DefaultMaxDownloads = 128 // each holds up to 2 MiB of memory, unless it reads ahead
)

// MaxReadAhead is how many downloads of a gateway's client should read ahead at once.
const MaxReadAhead = 8

// Config says who may store, and how much goes on at once. With neither a token
// nor Open, the gateway only reads.
type Config struct {
	Token string // the bearer token for stores
	Open  bool   // anyone may store

	MaxUploads   int
	MaxDownloads int
	Queue        time.Duration // that a request waits for its turn before it is refused; default 5 s
	Idle         time.Duration // after which a transfer that does not move may be ended; default a minute
	Log          *slog.Logger

	// Names, if set, is the client through which /names/ is served.
	Names *client.Client

	// Count, if set, wraps the handlers of the routes "store", "fetch" and "name".
	Count func(route string, next http.Handler) http.Handler
}

// Memory returns the bytes, besides a cache's, that the transfers need, with some room for garbage. With the
// default cache and the program itself that stays under the 512 MiB that docs/guarantees.md allows.
func (c Config) Memory() int64 {
	more := max(c.MaxDownloads-DefaultMaxDownloads, 0) + max(c.MaxUploads-DefaultMaxUploads, 0)
	return 352<<20 + int64(more)*(2<<20)
}

// Gateway is an [http.Handler].
type Gateway struct {
	swarm     Swarm
	config    Config
	mux       *http.ServeMux
	names     http.Handler // nil if they are not served
	pinned    pinnedVersions
	uploads   turns
	downloads turns
}

// New returns a gateway to a swarm.
func New(swarm Swarm, config Config) *Gateway {
	config.Queue = cmp.Or(config.Queue, 5*time.Second)
	config.Idle = cmp.Or(config.Idle, time.Minute)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	g := &Gateway{
		swarm:     swarm,
		config:    config,
		mux:       http.NewServeMux(),
		uploads:   turns{taken: make(chan struct{}, cmp.Or(config.MaxUploads, DefaultMaxUploads)), sheds: true},
		downloads: turns{taken: make(chan struct{}, cmp.Or(config.MaxDownloads, DefaultMaxDownloads))},
	}
	g.mux.Handle("POST /files", g.counted("store", g.store))
	// This takes HEAD too, and any path under /ipfs/, since the router's 404 would say that a file was never stored.
	g.mux.Handle("GET /ipfs/{cid...}", g.counted("fetch", g.fetch))
	if config.Names != nil {
		g.names = g.counted("name", g.serveName)
		g.mux.Handle("GET "+namesPrefix, g.names) // for its answers to other methods
	}
	g.mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "ok\n")
	})
	g.mux.HandleFunc("GET /openapi.yaml", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = w.Write(openAPI)
	})
	return g
}

func (g *Gateway) counted(route string, handler http.HandlerFunc) http.Handler {
	if g.config.Count == nil {
		return handler
	}
	return g.config.Count(route, handler)
}

// Mount has pages answer for the root, and for everything under a prefix.
func (g *Gateway) Mount(prefix string, pages http.Handler) {
	g.mux.Handle("/{$}", pages)
	g.mux.Handle(prefix, pages)
}

func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if allowOtherOrigins(w, r) {
		return
	}
	// The router would tidy a path, and so send the caller to another key.
	if g.names != nil && strings.HasPrefix(r.URL.Path, namesPrefix) && (r.Method == http.MethodGet || r.Method == http.MethodHead) {
		g.names.ServeHTTP(w, r)
		return
	}
	g.mux.ServeHTTP(w, r)
}

// drainTime is how long requests may go on once the gateway is told to stop.
const drainTime = 3 * time.Second

// Serve answers on l until ctx ends.
func (g *Gateway) Serve(ctx context.Context, l net.Listener) error {
	server := &http.Server{
		Handler:           g,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       g.config.Idle, // for a body that only the server reads; an upload renews it
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(g.config.Log.Handler(), slog.LevelWarn),
	}
	limitConnections(ctx, server, cap(g.uploads.taken)+cap(g.downloads.taken)+spareConnections)
	served := make(chan error, 1)
	crowded := func() bool { return len(g.downloads.taken) == cap(g.downloads.taken) }
	go func() { served <- server.Serve(idleListener{l, g.config.Idle, crowded}) }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTime)
	defer cancel()
	if err := server.Shutdown(drain); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return server.Close()
}

// enter waits a while for one of a bounded number of turns. If it reports true,
// the caller must give the turn back; if not, the request has been answered.
func (g *Gateway) enter(w http.ResponseWriter, r *http.Request, turns *turns, code client.Code) bool {
	if turns.take(r.Context(), g.config.Queue) {
		return true
	}
	w.Header().Set("Retry-After", "1")
	refuse(w, http.StatusServiceUnavailable, code, "the gateway is at its limit of transfers; try again shortly")
	return false
}

// fail answers with the status that an error from the swarm stands for.
func (g *Gateway) fail(w http.ResponseWriter, r *http.Request, err error) {
	code, status := client.CodeOf(err), http.StatusInternalServerError
	switch {
	case errors.Is(err, client.ErrTooLarge):
		status = http.StatusRequestEntityTooLarge
	case code == client.Usage:
		status = http.StatusBadRequest
	case errors.Is(err, client.ErrExpired):
		status = http.StatusGone
	case code == client.NotFound:
		status = http.StatusNotFound
	case code == client.Denied:
		status = http.StatusForbidden
	case errors.Is(err, client.ErrCatalogLost): // Every 503 has the header, but only the return of hosts would change this answer.
		status = http.StatusServiceUnavailable
		w.Header().Set("Retry-After", "3600")
	case code == client.Unavailable, code == client.Busy:
		status = http.StatusServiceUnavailable
		seconds := math.Ceil(cmp.Or(client.RetryAfter(err), 5*time.Second).Seconds())
		w.Header().Set("Retry-After", strconv.Itoa(int(seconds)))
	case r.Context().Err() == nil:
		g.config.Log.Error("request failed", "method", r.Method, "path", r.URL.Path, "err", err)
	}
	refusal{Code: code, Error: err.Error(), Cause: api.PublicCause(err)}.send(w, status)
}

// refusal is the body of every answer that is an error.
type refusal struct {
	Code  client.Code `json:"code"`
	Error string      `json:"error"`
	Cause string      `json:"cause,omitempty"`
}

func (r refusal) send(w http.ResponseWriter, status int) {
	w.Header().Set("Cache-Control", "no-store") // A missing file may be stored a moment later.
	reply(w, status, r)
}

func refuse(w http.ResponseWriter, status int, code client.Code, message string) {
	refusal{Code: code, Error: message}.send(w, status)
}

func reply(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // If the caller has gone, there is nobody to tell.
}
