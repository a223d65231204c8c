package front

import (
	"maps"
	"net/http"
	"time"

	"github.com/ferrowood/holdfast/client"
)

// An object is dated from the start of its upload, as Amazon's are, so that a tool that syncs sends a file
// that was rewritten meanwhile. That date alone cannot say whether the key has changed since some
// other, so an object's metadata has these keys where it needs them.
const (
	// writtenKey has the time at which the key got the object, if that was in a later second.
	writtenKey = "http:written"
	// sharedDateKey is present if an earlier object of the key may have had the same Last-Modified.
	sharedDateKey = "http:shared-date"
)

// modified is in whole seconds, as the dates that it is compared with are.
func modified(a client.Attributes) *time.Time { return new(a.Modified.UTC().Truncate(time.Second)) }

// dateOf tells one write of a key from another, as it has nanoseconds. It is zero for no object.
func dateOf(o *client.Object) time.Time {
	if o == nil {
		return time.Time{}
	}
	return o.Modified
}

func httpDate(t time.Time) string { return t.UTC().Format(http.TimeFormat) }

// replacing returns the attributes for an object that now takes the place of current, which may be nil.
func replacing(current *client.Object, a client.Attributes) client.Attributes {
	meta := map[string]string{}
	maps.Copy(meta, a.Meta)
	delete(meta, writtenKey)
	delete(meta, sharedDateKey)
	if now := time.Now(); now.Unix() > a.Modified.Unix() {
		meta[writtenKey] = httpDate(now)
	}
	if dateOf(current).Unix() >= a.Modified.Unix() {
		meta[sharedDateKey] = "true"
	}
	a.Meta = meta
	return a
}

// changedAt returns the time to compare with the date in a condition.
func changedAt(o *client.Object, date string) time.Time {
	if written, err := http.ParseTime(o.Meta[writtenKey]); err == nil && date != httpDate(o.Modified) {
		return written
	}
	return o.Modified
}
