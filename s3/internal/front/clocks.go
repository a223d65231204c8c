package front

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
)

const (
	// maxClocks are remembered. Beyond that, a new one takes the place of any other.
	maxClocks = 4096
	// clockLife is how long a reading counts. A sync may list once, and then upload for hours.
	clockLife = 24 * time.Hour
)

// clocks knows how far each writer's clock is behind the front's. An old signature on an upload may mean a slow clock, or a
// proxy that held the upload back. On a request with no body, such as the listing that begins a sync, it cannot mean the second.
type clocks struct {
	mu       sync.Mutex
	bySender map[sender]clockReading
}

type clockReading struct {
	lag time.Duration
	at  time.Time
}

// sender stands for a program at an address, as far as a proxy lets that be seen.
type sender [sha256.Size]byte

func senderOf(r *fasthttp.RequestCtx) sender {
	program, _, _ := bytes.Cut(r.UserAgent(), []byte(" ")) // SDKs vary the rest by request.
	return sha256.Sum256(fmt.Appendf(nil, "%v %q %q %q", r.RemoteIP(), r.Request.Header.Peek("X-Forwarded-For"), r.Request.Header.Peek("X-Real-Ip"), program))
}

// ageOf returns how long before its arrival a request says that it was signed.
func ageOf(r *fasthttp.RequestCtx) (_ time.Duration, isSigned bool) {
	signed, err := time.Parse("20060102T150405Z", string(r.Request.Header.Peek("X-Amz-Date")))
	return r.Time().Sub(signed), err == nil && len(r.Request.Header.Peek("Authorization")) > 0
}

func hasBody(r *fasthttp.RequestCtx) bool {
	size := r.Request.Header.ContentLength()
	return size > 0 || size == -1 // -1 is a body in chunks.
}

// learn takes a reading from each request that has no body, and whose signature was accepted.
func (s *clocks) learn(c fiber.Ctx) error {
	r := c.RequestCtx()
	lag, isSigned := ageOf(r)
	if !isSigned || hasBody(r) {
		return c.Next()
	} else if err := c.Next(); err != nil || r.Response.StatusCode() >= http.StatusBadRequest && r.Response.StatusCode() != http.StatusNotFound {
		return err
	}
	if lag < time.Second { // A signature has whole seconds.
		lag = 0
	}
	s.note(senderOf(r), clockReading{lag, r.Time()})
	return nil
}

func (s *clocks) note(from sender, reading clockReading) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.bySender[from]; old.lag < reading.lag && reading.at.Sub(old.at) < clockLife {
		return // The request may have been delayed.
	}
	for other := range s.bySender {
		if len(s.bySender) < maxClocks {
			break
		}
		delete(s.bySender, other)
	}
	s.bySender[from] = reading
}

func (s *clocks) lagOf(r *fasthttp.RequestCtx) (_ time.Duration, isKnown bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reading := s.bySender[senderOf(r)]
	return reading.lag, time.Since(reading.at) < clockLife
}
