package front

import (
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gofiber/fiber/v3"

	"github.com/ferrowood/holdfast/client"
)

// The most requests of each kind that are served at once. They add up to the bound on memory in docs/s3.md.
const (
	maxDownloads = 128 // each holds up to 2 MiB, unless it reads ahead
	maxListings  = 16  // each holds a few times [maxPageBytes]
	maxBodies    = 64  // each spools up to 256 MiB to disk
	maxHeads     = 128
	maxWrites    = 256 // of any other kind, which hold a small body each

	// maxWait for a turn is followed by SlowDown.
	maxWait = 5 * time.Second
	// maxWriters may be served or waiting. Any more get SlowDown at once, so readers always find a connection.
	maxWriters = maxConnections / 2
)

// turns has a token for each request of one kind that is being served.
type turns chan struct{}

func (t turns) areTaken() bool { return len(t) == cap(t) }

// gate keeps the kinds apart, so that readers, who are anonymous, cannot hold up writers.
type gate struct {
	downloads, listings, uploads, heads, writes turns

	// A write to a bucket with a term may wait long for room. So it first takes one of fewer turns, and permanent ones always find some.
	terms     Terms
	temporary map[*turns]turns

	writers atomic.Int64
}

func newGate(terms Terms) *gate {
	g := &gate{
		downloads: make(turns, maxDownloads), listings: make(turns, maxListings), heads: make(turns, maxHeads),
		uploads: make(turns, maxBodies), writes: make(turns, maxWrites), terms: terms,
	}
	g.temporary = map[*turns]turns{&g.uploads: make(turns, maxBodies*3/4), &g.writes: make(turns, maxWrites*3/4)}
	return g
}

// hasTerm reports whether a request is for a bucket that has a term.
func (g *gate) hasTerm(c fiber.Ctx) bool {
	path, _ := url.PathUnescape(string(c.Request().URI().PathOriginal()))
	bucket, _, _ := strings.Cut(strings.TrimLeft(path, "/"), "/")
	return g.terms[bucket].IsTemporary()
}

func (g *gate) turnsFor(c fiber.Ctx) *turns {
	size := c.Request().Header.ContentLength()
	switch route := routeOf(c); {
	case isRead(c) && c.Method() != http.MethodGet:
		return &g.heads
	case route == "read bucket":
		return &g.listings
	case isRead(c):
		return &g.downloads
	case size > client.MaxPacked || size == -1 || route == "PUT copy" && c.Request().URI().QueryArgs().Has("uploadId"): // -1 is a body in chunks.
		return &g.uploads
	case route == "PUT copy" && g.hasTerm(c) && c.Get("X-Amz-Metadata-Directive") == "REPLACE": // It may store the bytes again.
		return &g.uploads
	}
	return &g.writes
}

// serve gives a request a turn until its answer has been sent.
func (g *gate) serve(c fiber.Ctx) error {
	conn, wanted := c.RequestCtx().Conn().(*connection), g.turnsFor(c)
	conn.listener.setSpare(conn, time.Time{})
	c.RequestCtx().SetUserValue(served{}, served{conn})
	if conn.listener.isFull() {
		defer c.Response().SetConnectionClose()
	}
	wait := maxWait
	if !isRead(c) {
		defer g.writers.Add(-1)
		if g.writers.Add(1) > maxWriters {
			wait = 0
		}
	}
	late := time.After(wait)
	tooMany := func() error {
		conn.listener.setSpare(conn, time.Now())
		return refuse(c, slowDown("too many requests of this kind are under way"))
	}
	if fewer := g.temporary[wanted]; fewer != nil && g.hasTerm(c) {
		select {
		case fewer <- struct{}{}:
			defer func() { <-fewer }()
		case <-late:
			return tooMany()
		}
	}
	select {
	case *wanted <- struct{}{}:
		if conn.turn.Store(wanted); !isRead(c) {
			defer served{conn}.Close() // Its answer is small, and anyone can be slow to send the rest of a body that is refused.
		}
		return c.Next()
	case <-late:
		return tooMany()
	}
}

// served is closed by the server, which does that to a request's values once it has sent the answer.
type served struct{ conn *connection }

func (s served) Close() error {
	if held := s.conn.turn.Swap(nil); held != nil {
		<-*held
	}
	s.conn.listener.setSpare(s.conn, time.Now())
	return nil
}
