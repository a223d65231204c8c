package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

const longAgo, farAhead = "Mon, 01 Jan 2001 00:00:00 GMT", "Fri, 01 Jan 2100 00:00:00 GMT"

// testUnderstood sends each kind of write with each header and parameter that it must not pass over.
func testUnderstood(t *testing.T, a, b server) {
	a.want(t, 200, "PUT /whole/a", "kept")
	a.want(t, 200, "PUT /whole/source", "other")
	u := a.begin(t, "/whole/a")
	a.want(t, 200, "PUT "+u+"&partNumber=1", "one")
	const source, deletion = "X-Amz-Copy-Source: whole/source", "<Delete><Object><Key>a</Key></Object></Delete>"
	writes := []struct{ request, body, header string }{
		{"PUT /whole/a?x-id=PutObject", "other", "Accept: */*"},
		{"PUT /whole/a?x-id=CopyObject", "", source},
		{"DELETE /whole/a?x-id=DeleteObject", "", "Accept: */*"},
		{"POST /whole?delete", deletion, "Content-MD5: " + sum("MD5", deletion)},
		{"POST /whole/a?uploads", "", "Accept: */*"},
		{"PUT " + u + "&partNumber=2", "two", "Accept: */*"},
		{"PUT " + u + "&partNumber=3", "", source},
		{"POST " + u, completion(partXML(1, "one")), "Accept: */*"},
		{"DELETE " + a.begin(t, "/whole/a"), "", "Accept: */*"},
	}
	for _, w := range writes {
		wantRefusal := func(query string, headers ...string) {
			if got := a.do(w.request+query, w.body, append([]string{w.header}, headers...)...); got.status != 400 && got.status != 412 && got.status != 501 {
				t.Errorf("%s%s %q: got %d: %s", w.request, query, headers, got.status, got.body)
			}
		}
		for _, header := range []string{
			"Content-Range: bytes 4-8/9", "Range: bytes=4-", "If-Range: " + longAgo, "If-Unmodified-Since: " + longAgo, "If-Unmodified-Since: yesterday",
			"If-Unmodified-Since: Mon, 1 Jan 2001 00:00:00 +0000", `If-Match: ""`, "If-Match: ", "If-None-Match: *", "X-Amz-Copy-Source: ",
			"X-Amz-Copy-Source-Range: bytes=0-99", `X-Amz-Copy-Source-If-Match: "other"`, "X-Amz-If-Match-Size: 1", "X-Amz-Rename-Source: whole/source",
			"X-Amz-If-Match-Initiated-Time: " + longAgo, "X-Amz-Grant-Read: id=someone", "X-HTTP-Method-Override: GET",
		} {
			wantRefusal("", header)
		}
		for _, param := range []string{"uploads", "delete", "partNumber=1", "uploadId=", "append"} {
			wantRefusal("&" + param)
		}
	}
	b.wantObject(t, "/whole/a", "kept")
	for _, w := range writes {
		got := a.do(w.request, w.body, w.header, "X-Forwarded-For: 192.0.2.1", "Via: 1.1 proxy", "X-Amzn-Trace-Id: Root=1", "X-Amz-Cf-Id: 1",
			"Amz-Sdk-Request: attempt=2", "X-Amz-User-Agent: sdk", "X-Amz-Request-Payer: requester", "X-Amz-Storage-Class: STANDARD")
		if got.status/100 != 2 {
			t.Errorf("%s with harmless headers: got %d: %s", w.request, got.status, got.body)
		}
	}
}

func testPrivateACLs(t *testing.T, a, b server) {
	a.want(t, 200, "PUT /acl/public", "text", "X-Amz-Acl: public-read")
	for _, acl := range []string{"private", "authenticated-read", "bucket-owner-full-control"} {
		header := "X-Amz-Acl: " + acl
		if got := a.want(t, 501, "PUT /acl/a", "secret", header); !strings.Contains(got.body, "--s3-acl public-read") {
			t.Errorf("the refusal does not say what to send: %s", got.body)
		}
		a.want(t, 501, "PUT /acl/a?x-amz-acl="+acl, "secret")
		a.want(t, 501, "PUT /acl/a", "", header, "X-Amz-Copy-Source: acl/public")
		a.want(t, 501, "POST /acl/a?uploads", "", header)
		a.want(t, 501, "PUT /secrets", "", header)
	}
	b.want(t, 404, "GET /acl/a", "")

	acl, err := b.sdk().GetBucketAcl(t.Context(), &s3.GetBucketAclInput{Bucket: new("acl")})
	check(t, err)
	var grants []string
	for _, g := range acl.Grants {
		grants = append(grants, fmt.Sprint(g.Grantee.Type, " ", aws.ToString(g.Grantee.ID)+aws.ToString(g.Grantee.URI), " ", g.Permission))
	}
	if want := []string{"CanonicalUser " + *acl.Owner.ID + " FULL_CONTROL", "Group http://acs.amazonaws.com/groups/global/AllUsers READ"}; !slices.Equal(grants, want) {
		t.Errorf("the grants are %q, want %q", grants, want)
	}
	for param, want := range map[string]string{"acl": "AllUsers", "policy": `"Principal":"*"`, "policyStatus": "<IsPublic>true", "location": "LocationConstraint"} {
		if got := b.want(t, 200, "GET /acl?"+param, "").body; !strings.Contains(got, want) {
			t.Errorf("the %s is %s", param, got)
		}
		b.want(t, 404, "GET /missing?"+param, "")
	}
	b.want(t, 200, "HEAD /acl?acl", "")
}

func testConditions(t *testing.T, a, b server) {
	a.want(t, 200, "PUT /if/source", "")
	u := a.begin(t, "/if/missing")
	a.want(t, 200, "PUT "+u+"&partNumber=1", "one")
	const header = `If-Match: "other"`
	for _, got := range []answer{
		a.do("PUT /if/missing", "text", header), a.do("PUT /if/missing", "text", "If-Match: *"), b.do("GET /if/missing", "", header),
		a.do("PUT /if/missing", "", header, "X-Amz-Copy-Source: if/source"), a.do("POST "+u, completion(partXML(1, "one")), header),
	} {
		if got.status != 404 || !strings.Contains(got.body, "NoSuchKey") {
			t.Errorf("If-Match on a missing key: got %d: %s", got.status, got.body)
		}
	}

	old := a.want(t, 200, "PUT /if/a", "0123456789").header.Get("ETag")
	time.Sleep(2 * time.Second) // A date that both objects may have had passes no condition.
	etag := a.want(t, 200, "PUT /if/a", "abcdefghij").header.Get("ETag")
	date := b.want(t, 200, "HEAD /if/a", "").header.Get("Last-Modified")
	for header, status := range map[string]int{
		"If-Range: " + etag: 206, "If-Range: " + old: 200, "If-Range: W/" + etag: 200, "If-Range: " + longAgo: 200,
		"If-Match: " + old + ", " + etag: 206, "If-Match: *": 206, "If-Match: W/" + etag: 412, `If-Match: ""`: 412,
		"If-None-Match: " + old + ", W/" + etag: 304, "If-None-Match: " + old: 206,
		"If-Unmodified-Since: " + date: 206, "If-Unmodified-Since: " + longAgo: 412,
		"If-Modified-Since: " + longAgo: 206, "If-Modified-Since: " + farAhead: 304,
	} {
		b.want(t, status, "HEAD /if/a", "", "Range: bytes=5-", header)
		got := b.want(t, status, "GET /if/a", "", "Range: bytes=5-", header)
		if want, hasBody := map[int]string{200: "abcdefghij", 206: "fghij"}[status]; hasBody && got.body != want {
			t.Errorf("%s: got %q", header, got.body)
		}
	}
	if got := b.want(t, 416, "GET /if/a", "", "Range: bytes=10-").header.Get("Content-Range"); got != "bytes */10" {
		t.Errorf("a range past the end has the Content-Range %q", got)
	}
	for header, status := range map[string]int{
		"If-Match: " + old + ", " + etag: 200, "If-Match: W/" + etag: 412, "If-None-Match: " + old: 200, "If-None-Match: W/" + etag: 412, "If-Unmodified-Since: " + farAhead: 200,
	} {
		a.want(t, status, "PUT /if/a", "abcdefghij", header)
		a.want(t, status, "PUT /if/copy", "", "X-Amz-Copy-Source: if/a", "X-Amz-Copy-Source-"+header)
	}
}

func testDates(t *testing.T, a, b server) {
	dateOf := func(path string) string { return b.want(t, 200, "HEAD "+path, "").header.Get("Last-Modified") }
	a.want(t, 200, "PUT /dates/a", "first")
	b.want(t, 304, "GET /dates/a", "", "If-Modified-Since: "+dateOf("/dates/a"))
	for i := range 5 { // Most share a second with the one before.
		date := dateOf("/dates/a")
		a.want(t, 200, "PUT /dates/a", fmt.Sprint(i))
		b.want(t, 200, "GET /dates/a", "", "If-Modified-Since: "+date)
		b.want(t, 412, "GET /dates/a", "", "If-Unmodified-Since: "+date)
	}

	// Two uploads begin, and end over a second later, after another write.
	u := a.begin(t, "/dates/a")
	slow, held := a.dial(t), a.wire(t, "PUT /dates/held", random(1<<20))
	heldListing, heldSmall := a.wire(t, "GET /dates", ""), a.wire(t, "PUT /dates/held-small", "by a proxy")
	text := a.wire(t, "PUT /dates/slow", random(1<<20))
	slow.send(t, text[:len(text)-1])
	a.want(t, 200, "PUT "+u+"&partNumber=1", "one")
	time.Sleep(2 * time.Second)
	rewritten := time.Now().Truncate(time.Second)
	a.want(t, 200, "PUT /dates/a", "between")
	between := dateOf("/dates/a")
	time.Sleep(time.Second)
	a.want(t, 200, "POST "+u, completion(partXML(1, "one")))
	slow.send(t, text[len(text)-1:])
	slow.status(t)
	for _, path := range []string{"/dates/a", "/dates/slow"} {
		if date, err := http.ParseTime(dateOf(path)); err != nil || !date.Before(rewritten) {
			t.Errorf("%s is dated %v (%v), so a file that was rewritten at %v seems no newer", path, date, err, rewritten)
		}
	}
	if date, _ := http.ParseTime(b.want(t, 200, "GET /dates/a", "", "If-Modified-Since: "+between).header.Get("Last-Modified")); !date.After(rewritten) {
		t.Errorf("what has changed since %s is dated %v, so wget -N would drop it", between, date)
	}
	late := a.dial(t)
	late.send(t, held)
	late.status(t)
	if date, _ := http.ParseTime(dateOf("/dates/held")); !date.Before(rewritten) {
		t.Errorf("an upload that a proxy held back is dated %v", date)
	}
	for _, request := range []string{heldListing, heldSmall} { // as if the front had been paused during the listing
		late = a.dial(t)
		late.send(t, request)
		late.status(t)
	}
	if date, _ := http.ParseTime(dateOf("/dates/held-small")); !date.Before(rewritten) {
		t.Errorf("a small upload that a proxy held back is dated %v", date)
	}
	for _, lag := range []time.Duration{time.Minute, -time.Minute, 0} { // No request's clock bears on the next one's date.
		a.clockLag = lag
		a.want(t, 200, "GET /dates", "")
		from := time.Now().Add(-max(lag, 0)).Truncate(time.Second)
		a.want(t, 200, "PUT /dates/lagging", "text")
		to := time.Now().Add(-max(lag, 0))
		if date, _ := http.ParseTime(dateOf("/dates/lagging")); date.Before(from) || date.After(to) {
			t.Errorf("a write from a clock that is %v slow is dated %v, want %v to %v", lag, date, from, to)
		}
	}
	b.want(t, 412, "DELETE /dates/a", "", "If-Unmodified-Since: "+between)
	b.want(t, 412, "DELETE /dates/a", "", "If-Unmodified-Since: "+dateOf("/dates/a")) // An earlier object had that date too.
	b.want(t, 204, "DELETE /dates/slow", "", "If-Unmodified-Since: "+dateOf("/dates/slow"))
}

// testMirrorOfAnOverwrite copies an object during its overwrite. A sync copies it again only if the source is dated later than the copy.
func testMirrorOfAnOverwrite(t *testing.T, a, b server) {
	dateOf := func(path string) time.Time {
		date, err := http.ParseTime(b.want(t, 200, "HEAD "+path, "").header.Get("Last-Modified"))
		check(t, err)
		return date
	}
	a.want(t, 200, "PUT /mirror/a", "old")
	u := a.begin(t, "/mirror/a")
	a.want(t, 200, "PUT "+u+"&partNumber=1", "new")
	b.want(t, 200, "PUT /mirror/copy", "", "X-Amz-Copy-Source: mirror/a")
	time.Sleep(time.Second)
	a.want(t, 200, "POST "+u, completion(partXML(1, "new")))
	var missed error
	if source, copied := dateOf("/mirror/a"), dateOf("/mirror/copy"); !source.After(copied) {
		missed = fmt.Errorf("the new bytes are dated %v, and the copy of the old ones %v", source, copied)
	}
	knownbug.Shows(t, "B2740", missed)
}

func testCopyOntoItself(t *testing.T, a, b server) {
	for round := range 20 {
		old, next := fmt.Sprint("old", round), fmt.Sprint("new", round)
		a.want(t, 200, "PUT /self/a", old)
		var both sync.WaitGroup
		both.Go(func() { []server{a, b}[round%2].want(t, 200, "PUT /self/a", next) })
		both.Go(func() {
			a.want(t, 200, "PUT /self/a", "", "X-Amz-Copy-Source: self/a", "X-Amz-Metadata-Directive: REPLACE", "X-Amz-Meta-Round: 1")
		})
		both.Wait()
		b.wantObject(t, "/self/a", next)
	}
}

func testRepeatedComplete(t *testing.T, a, b server) {
	u, parts := a.begin(t, "/again/a"), completion(partXML(1, "one"))
	a.want(t, 200, "PUT "+u+"&partNumber=1", "one")
	first := a.want(t, 200, "POST "+u, parts, "If-None-Match: *")
	b.want(t, 200, "PUT /again/a", "later")
	if second := a.want(t, 200, "POST "+u, parts, "If-None-Match: *"); second.body != first.body {
		t.Errorf("the answers differ: %s and %s", first.body, second.body)
	}
	a.want(t, 404, "POST "+u, completion(partXML(2, "one")))
	a.want(t, 404, "PUT "+u+"&partNumber=2", "two")
	a.want(t, 404, "DELETE "+u, "")
	b.wantObject(t, "/again/a", "later")
}
