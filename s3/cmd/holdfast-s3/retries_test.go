package main

import (
	"net/http"
	"testing"
	"time"
)

// testDatesOfRetries rewrites a file between two attempts to upload it. A sync sends it again only if the object is dated before that.
func testDatesOfRetries(t *testing.T, a, b server) {
	dateOf := func(path string) time.Time {
		date, err := http.ParseTime(b.want(t, 200, "HEAD "+path, "").header.Get("Last-Modified"))
		check(t, err)
		return date
	}
	attempt := func(id, n string) []string {
		return []string{"Amz-Sdk-Invocation-Id: " + id, "Amz-Sdk-Request: ttl=20270110T013000Z; attempt=" + n + "; max=20"}
	}
	began := time.Now().Truncate(time.Second)
	a.want(t, 400, "PUT /retries/seen", "old", append(attempt("seen", "1"), "Content-MD5: AAAAAAAAAAAAAAAAAAAAAA==")...)
	time.Sleep(2 * time.Second)
	rewritten := time.Now().Truncate(time.Second)

	a.want(t, 200, "PUT /retries/seen", "old", attempt("seen", "2")...)
	if date := dateOf("/retries/seen"); date.Before(began) || !date.Before(rewritten) {
		t.Errorf("a retry is dated %v, want its first attempt's date, from %v and before %v", date, began, rewritten)
	}
	for _, n := range []string{"2", "10"} {
		b.want(t, 200, "PUT /retries/unseen", "old", attempt("unseen"+n, n)...)
		if date := dateOf("/retries/unseen"); !date.Before(rewritten) || date.Before(rewritten.Add(-15*time.Minute)) {
			t.Errorf("attempt %s, at a front that saw no other, is dated %v, want up to 15 minutes before %v", n, date, rewritten)
		}
	}
	a.want(t, 200, "PUT /retries/first", "new", attempt("first", "1")...)
	if date := dateOf("/retries/first"); date.Before(rewritten) {
		t.Errorf("a first attempt is dated %v, before it began at %v", date, rewritten)
	}
}
