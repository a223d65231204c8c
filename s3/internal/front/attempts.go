package front

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"regexp"
	"time"

	"github.com/gofiber/fiber/v3"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/valyala/fasthttp"
)

const (
	// maxSignatureAge is S3's limit.
	maxSignatureAge = 15 * time.Minute
	// unseenAttempts is how long the attempts that a front did not see are taken to have lasted. See journal/bugs/b3250.
	unseenAttempts = 15 * time.Minute
)

// Amazon's libraries give all attempts at a request one ID, and number them.
const invocationHeader, attemptHeader = "Amz-Sdk-Invocation-Id", "Amz-Sdk-Request"

var laterAttempt = regexp.MustCompile(`\battempt=([2-9]|[1-9][0-9])`)

// attempts remembers when writes were first tried. A retry is signed anew, but has the bytes that its sender read then.
type attempts struct {
	keys     Credentials
	first    *lru.Cache[[sha256.Size]byte, time.Time] // by their IDs
	unmarked unanswered                               // those with no ID, by their keys and bytes
}

func newAttempts(keys Credentials, unmarked unanswered) *attempts {
	first, _ := lru.New[[sha256.Size]byte, time.Time](1 << 16) // 12 MiB. It fails only for no room.
	return &attempts{keys, first, unmarked}
}

type firstAttemptKey struct{}

// note must see a request before anything can refuse it.
func (a *attempts) note(c fiber.Ctx) error {
	r := c.RequestCtx()
	if put, ok := unmarkedPut(r); ok && a.keys.haveSigned(c) { // Or a stranger could fill the table.
		return a.noteUnmarked(c, put)
	} else if r.IsPut() || r.IsPost() {
		r.SetUserValue(firstAttemptKey{}, a.startOf(r))
	}
	return c.Next()
}

// unmarkedPut returns a digest of the key and bytes of a PUT that has no ID, as aws-cli 2.9 gives none. A part has no date of its own.
func unmarkedPut(r *fasthttp.RequestCtx) (put [sha256.Size]byte, ok bool) {
	h := &r.Request.Header
	signed, md5 := h.Peek("X-Amz-Content-Sha256"), h.Peek("Content-MD5")
	if !r.IsPut() || len(h.Peek(invocationHeader)) > 0 || r.QueryArgs().Has("uploadId") || len(signed) != hex.EncodedLen(sha256.Size) && len(md5) == 0 {
		return put, false
	}
	return sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", h.Host(), h.RequestURI(), signed, md5)), true
}

// noteUnmarked takes a PUT for a retry if the same one has had no final answer.
func (a *attempts) noteUnmarked(c fiber.Ctx, put [sha256.Size]byte) error {
	r := c.RequestCtx()
	start := startOf(r)
	if first, ok := a.unmarked.since(put); ok {
		start = start.Add(-min(max(start.Sub(first), 0), unseenAttempts)) // Its sender may have given up long ago.
	}
	a.unmarked.add(put, start)
	r.SetUserValue(firstAttemptKey{}, start)
	err := c.Next()
	if err == nil && r.Response.StatusCode() < http.StatusInternalServerError && callerOf(r).checkWaiting() == nil {
		a.unmarked.remove(put)
	}
	return err
}

func (a *attempts) startOf(r *fasthttp.RequestCtx) time.Time {
	start, id := startOf(r), r.Request.Header.Peek(invocationHeader)
	key := sha256.Sum256(id)
	if laterAttempt.Match(r.Request.Header.Peek(attemptHeader)) {
		if first, seen := a.first.Get(key); seen {
			return first
		}
		start = start.Add(-unseenAttempts)
	}
	if len(id) > 0 && r.Time().Sub(startOf(r)) <= maxSignatureAge {
		a.first.Add(key, start)
	}
	return start
}

// firstAttemptOf returns a time no later than the one at which an upload's sender began to read what it sends.
func firstAttemptOf(request context.Context) time.Time {
	return httpOf(request).UserValue(firstAttemptKey{}).(time.Time)
}
