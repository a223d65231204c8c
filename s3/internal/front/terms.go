package front

import (
	"context"
	"errors"
	"fmt"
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
