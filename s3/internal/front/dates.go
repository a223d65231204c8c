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

// slowestSender, in bytes a second, bounds how far back a write is dated. Its sender may only have a slow clock.
const slowestSender = 64 << 10

// startOf returns when a request's sender began it. A proxy may have held it back until its last byte.
func startOf(request context.Context) time.Time {
	arrived := httpOf(request).Time()
	signed, err := time.Parse("20060102T150405Z", string(httpOf(request).Request.Header.Peek("X-Amz-Date")))
	if err != nil || signed.After(arrived) {
		return arrived
	}
	longest := time.Duration(max(httpOf(request).Request.Header.ContentLength(), 0)/slowestSender) * time.Second
	return arrived.Add(-min(arrived.Sub(signed).Truncate(time.Second), longest))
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
