package conditional

import (
	"maps"
	"net/http"
	"time"

	"github.com/ferrowood/holdfast/client"
)

// WrittenKey, in an object's metadata, has the time at which its key got it, if that was in a later second than its own date.
const WrittenKey = "http:written"

// SharedDateKey is there if an earlier object of the key may have had the same date, to the second.
const SharedDateKey = "http:shared-date"

// Replacing returns the attributes for an object that now takes the place of current, which may be nil.
func Replacing(current *client.Object, a client.Attributes) client.Attributes {
	meta := map[string]string{}
	maps.Copy(meta, a.Meta)
	delete(meta, WrittenKey)
	delete(meta, SharedDateKey)
	if now := time.Now(); now.Unix() > a.Modified.Unix() {
		meta[WrittenKey] = now.UTC().Format(http.TimeFormat)
	}
	if current != nil && current.Modified.Unix() >= a.Modified.Unix() {
		meta[SharedDateKey] = "true"
	}
	a.Meta = meta
	return a
}

// Written returns when an object's key last changed. Unlike the object's own date, that does not go back.
func Written(o client.Attributes) time.Time {
	if written, err := http.ParseTime(o.Meta[WrittenKey]); err == nil && written.After(o.Modified) {
		return written
	}
	return o.Modified
}
