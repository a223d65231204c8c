package front

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"

	"github.com/ferrowood/holdfast/client"
)

// Terms has the term for which each bucket's new objects are stored. Those of any other bucket are stored for good.
// Nothing in a bucket or a request can give an object a term, so whoever steals a key cannot make history temporary.
type Terms map[string]client.Term

// Set adds a flag's BUCKET=TIME.
func (ts *Terms) Set(text string) error {
	bucket, time, ok := strings.Cut(text, "=")
	if !ok || bucket == "" || strings.ContainsAny(bucket, "/@~*, ") {
		return errors.New("want one bucket and a term, such as snapshots=7d")
	}
	term, err := client.ParseTerm(time)
	if err != nil {
		return err
	} else if earlier, given := (*ts)[bucket]; given && earlier != term {
		return fmt.Errorf("%s has been given %v already", bucket, earlier)
	} else if *ts == nil {
		*ts = Terms{}
	}
	(*ts)[bucket] = term
	return nil
}

func (ts *Terms) String() string { return fmt.Sprint(map[string]client.Term(*ts)) }

// tellEnd says when a temporary object ends, as Amazon does for one that a lifecycle rule will delete.
func tellEnd(request context.Context, content client.Content) {
	if term, ends := content.Term(); term.IsTemporary() {
		httpOf(request).Response.Header.Set("x-amz-expiration", fmt.Sprintf(`expiry-date="%s", rule-id="keep-%v"`, ends.Format(http.TimeFormat), term))
	}
}

// asShown returns an object as this front describes it. In a bucket with no term, a tool must not take a temporary object for
// its own file, stored for good: `rclone move` would delete the file and send nothing. So the object shows no MD5 there, as if
// it had come in parts, and none of the metadata by which tools know their own files.
func (f *front) asShown(bucket string, o client.Object) client.Object {
	if o.Content.IsTemporary() && !f.terms[bucket].IsTemporary() {
		o.Parts, o.Meta = max(o.Parts, 1), maps.Clone(o.Meta)
		delete(o.Meta, "mtime")
		delete(o.Meta, "md5chksum")
	}
	return o
}
