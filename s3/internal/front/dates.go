package front

import (
	"context"
	"net/http"
	"time"

	"github.com/ferrowood/holdfast/client"
)

// An object is dated from the start of its upload, as Amazon's are, so that a tool that syncs sends a file
// that was rewritten meanwhile. That date alone cannot say whether the key has changed since some
// other, so conditions also go by [client.Object.Written] and [client.Object.SharesDate].

// slowestSender, in bytes a second, bounds how far back a write is dated while its sender may only have a slow clock.
const slowestSender = 64 << 10

// startOf returns when a request's sender began it. A proxy may have held it back until its last byte.
func (f *front) startOf(request context.Context) time.Time {
	r := httpOf(request)
	age, isSigned := ageOf(r)
	if !isSigned || age < 0 || !hasBody(r) {
		return r.Time()
	}
	longest := time.Duration(r.Request.Header.ContentLength()/slowestSender) * time.Second
	if lag, isKnown := f.clocks.lagOf(r); isKnown {
		longest = max(longest, age-lag)
	}
	return r.Time().Add(-min(age, longest).Truncate(time.Second))
}

// modified is in whole seconds, as the dates that it is compared with are.
func modified(a client.Attributes) *time.Time { return new(a.Modified.UTC().Truncate(time.Second)) }

func httpDate(t time.Time) string { return t.UTC().Format(http.TimeFormat) }

// changedAt returns the time to compare with the date in a condition.
func changedAt(o *client.Object, date string) time.Time {
	if date != httpDate(o.Modified) {
		return o.Written()
	}
	return o.Modified
}
