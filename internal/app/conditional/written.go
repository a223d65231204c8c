package conditional

import (
	"net/http"
	"time"

	"github.com/ferrowood/holdfast/client"
)

// WrittenKey, in an object's metadata, has the time at which its key got it, if that was in a later second than its own date.
const WrittenKey = "http:written"

// Written returns when an object's key last changed. Unlike the object's own date, that does not go back.
func Written(o client.Attributes) time.Time {
	if written, err := http.ParseTime(o.Meta[WrittenKey]); err == nil && written.After(o.Modified) {
		return written
	}
	return o.Modified
}
