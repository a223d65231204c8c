package front

import (
	"context"
	"crypto/sha256"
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
	first *lru.Cache[[sha256.Size]byte, time.Time]
}

func newAttempts() *attempts {
	first, _ := lru.New[[sha256.Size]byte, time.Time](1 << 16) // 12 MiB. It fails only for no room.
	return &attempts{first}
}

type firstAttemptKey struct{}

// note must see a request before anything can refuse it.
func (a *attempts) note(c fiber.Ctx) error {
	if r := c.RequestCtx(); c.Method() == http.MethodPut || c.Method() == http.MethodPost {
		r.SetUserValue(firstAttemptKey{}, a.startOf(r))
	}
	return c.Next()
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
