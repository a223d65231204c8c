package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// B5020: tools delete their own copy of whatever is listed.
func TestAnObjectThatHasEndedIsAbsent(t *testing.T) {
	t.Parallel()
	s := startSwarmWith(t, swarm.Options{Hosts: 4, Keepers: 3, K: 2, N: 4, Deadline: 20 * time.Second, Terms: "20s,7d"})
	brief, f := startFront(t, s.Config, "--keep", "daily=20s"), startFront(t, s.Config, "--keep", "daily=7d")
	f.want(t, 200, "PUT /daily", "")
	// B5127
	if brief.want(t, 200, "PUT /daily/old/_SUCCESS", "").header.Get("X-Amz-Expiration") == "" {
		t.Error("an empty object has no end")
	}
	brief.wantObject(t, "/daily/old/_SUCCESS", "")
	for _, parts := range [][]string{{"", ""}, {"some", ""}} {
		path := "/daily/old/parts-" + parts[0]
		if failed := brief.sendParts(brief.begin(t, path), parts, []int{0, 1}, 1, false); len(failed) > 0 {
			t.Fatal(failed)
		}
		brief.wantObject(t, path, parts[0])
	}
	etag := brief.want(t, 200, "PUT /daily/old/a", "ends").header.Get("ETag")
	brief.want(t, 200, "PUT /daily/old/b", "", "X-Amz-Copy-Source: /daily/old/a")
	f.want(t, 200, "PUT /daily/recent/a", "stays")
	end := time.Now().Add(2 * time.Minute)
	for _, key := range []string{"a", "_SUCCESS", "parts-", "parts-some"} { // Each ends with its group, so not always in the order of their stores.
		for ; f.do("HEAD /daily/old/"+key, "").status != http.StatusNotFound; time.Sleep(200 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("%s has not ended", key)
			}
		}
	}
	time.Sleep(time.Second) // The keepers' readings of the catalog's clock differ by a moment.

	if a := f.want(t, 404, "GET /daily/old/a", ""); !strings.Contains(a.body, "NoSuchKey") || !strings.Contains(a.body, "expired") {
		t.Errorf("the answer is %s", a.body)
	}
	for _, query := range []string{"", "?list-type=2", "?list-type=2&delimiter=/", "?max-keys=1"} {
		if a := f.want(t, 200, "GET /daily"+query, ""); strings.Contains(a.body, "old/") || !strings.Contains(a.body, "recent/") || !strings.Contains(a.body, "<IsTruncated>false") {
			t.Errorf("%s lists %s", query, a.body)
		}
	}
	f.want(t, 404, "GET /daily/old/a", "", "If-None-Match: "+etag)
	f.want(t, 404, "PUT /daily/copy", "", "X-Amz-Copy-Source: /daily/old/a")
	f.want(t, 404, "PUT "+f.begin(t, "/daily/copy")+"&partNumber=1", "", "X-Amz-Copy-Source: /daily/old/a")
	f.want(t, 404, "PUT /daily/old/a", "new", "If-Match: "+etag)
	f.want(t, 200, "PUT /daily/old/a", "new", "If-None-Match: *")
	f.wantObject(t, "/daily/old/a", "new")
	f.want(t, 204, "DELETE /daily/old/b", "")
	gateway := server{url: s.Gateway}
	brief.want(t, 404, "HEAD /daily/old/b", "")
	for _, request := range []string{"HEAD /names/daily@6/old/b", "HEAD /names/daily/old/_SUCCESS", "GET /names/daily/old/_SUCCESS"} {
		gateway.want(t, 410, request, "")
	}
}

// BenchmarkListingPastAMillionEndedRows takes about five minutes, most of it the term.
func BenchmarkListingPastAMillionEndedRows(b *testing.B) {
	s := startSwarmWith(b, swarm.Options{Hosts: 4, Keepers: 3, K: 2, N: 4, Deadline: time.Minute, Terms: "3m"})
	f := startFront(b, s.Config, "--keep", "daily=3m")
	f.want(b, 200, "PUT /daily", "")
	f.want(b, 200, "PUT /daily/first", "ends")
	c, err := client.Open(s.Config)
	check(b, err)
	defer c.Close()
	name, err := c.OpenName("daily")
	check(b, err)
	base, err := name.Base(b.Context())
	check(b, err)
	object, err := base.Stat(b.Context(), "first")
	check(b, err)
	rows, err := name.Begin(base, func(string) bool { return true })
	check(b, err)
	for folder := range 1000 {
		changes := make([]client.Change, 1000)
		for i := range changes {
			object.Key = fmt.Sprintf("old/%03d/%03d", folder, i)
			changes[i] = client.Change{Object: object, Temporary: true}
		}
		check(b, rows.Add(b.Context(), changes...))
	}
	_, err = rows.Commit(b.Context())
	check(b, err)
	for f.do("HEAD /daily/first", "").status != http.StatusNotFound {
		time.Sleep(time.Second)
	}
	f.want(b, 200, "PUT /daily/recent", "stays")
	for b.Loop() {
		if a := f.want(b, 200, "GET /daily?list-type=2&delimiter=/", ""); strings.Contains(a.body, "old/") || !strings.Contains(a.body, "<Key>recent") {
			b.Errorf("it lists %.1000s", a.body)
		}
	}
}
