//go:build linux

package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

func TestAFrontAtItsBounds(t *testing.T) {
	s := startSwarmWith(t, swarm.Options{Hosts: 5, Keepers: 1, K: 2, N: 4})
	f := startFront(t, s.Config)
	c, err := client.Open(s.Config)
	check(t, err)
	defer c.Close()
	f.want(t, 200, "PUT /b", "")

	t.Run("idle connections make way", func(t *testing.T) {
		for range 1024 {
			f.dial(t)
		}
		last := f.dial(t)
		last.send(t, f.wire(t, "HEAD /b", ""))
		if got := last.status(t); got != 200 {
			t.Errorf("a request behind 1,024 idle connections got %d", got)
		}
	})
	t.Run("downloads", func(t *testing.T) { testTooManyDownloads(t, f) })
	t.Run("unsigned writes keep no turn", func(t *testing.T) {
		for range 100 {
			f.dial(t).send(t, f.unsigned().wire(t, "PUT /b/unsigned", random(1<<20))[:20_000])
		}
		f.want(t, 200, "PUT /b/signed", random(1<<20))
	})
	t.Run("a small part is stored before the Complete", func(t *testing.T) {
		data := random(1000)
		f := startFront(t, s.Config, holdingNothing)
		f.wantPartStored(t, f.begin(t, "/b/small"), data)
		_, err := c.Find(t.Context(), merkle.Sum([]byte(data)))
		check(t, err)
	})
	t.Run("long keys", func(t *testing.T) { testLongKeys(t, f, c) })
	t.Run("two writes by a program in one second", func(t *testing.T) { testTwoWritesWithOneDate(t, f, c) })
}

func testTooManyDownloads(t *testing.T, f server) {
	f.want(t, 200, "PUT /b/large", random(12<<20))
	var stalled []connection
	for range 128 {
		reader := f.dial(t)
		check(t, reader.SetReadBuffer(4096))
		reader.send(t, f.unsigned().wire(t, "GET /b/large", ""))
		if got := reader.status(t); got != 200 {
			t.Fatalf("download %d got %d", len(stalled), got)
		}
		stalled = append(stalled, reader)
	}
	if f.unsigned().want(t, 503, "GET /b/large", "", "Range: bytes=0-0").header.Get("Retry-After") == "" {
		t.Error("the refusal does not say when to try again")
	}
	f.want(t, 200, "PUT /b/beside", "a write")
	f.want(t, 200, "HEAD /b/beside", "")
	stalled[0].Close()
	f.wantObject(t, "/b/beside", "a write")
}

func testLongKeys(t *testing.T, f server, c *client.Client) {
	changes := make([]client.Change, 300)
	for i := range changes {
		changes[i].Key = fmt.Sprint("long/", i, strings.Repeat("&", 4000))
	}
	name, err := c.OpenName("b")
	check(t, err)
	_, err = name.Apply(t.Context(), changes...)
	check(t, err)
	listed := 0
	for pages := s3.NewListObjectsV2Paginator(f.sdk(), &s3.ListObjectsV2Input{Bucket: new("b"), Prefix: new("long/")}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		check(t, err)
		listed += len(page.Contents)
	}
	if listed != len(changes) {
		t.Errorf("%d of %d keys were listed", listed, len(changes))
	}
	if got := f.unsigned().do("GET /b/long/0"+strings.Repeat("%26", 4000), ""); got.status != 200 {
		t.Errorf("a key of 4,006 bytes got %d", got.status)
	}
}

func testTwoWritesWithOneDate(t *testing.T, f server, c *client.Client) {
	name, err := c.OpenName("b")
	check(t, err)
	now, deleted := time.Now().UTC(), time.Time{}
	for key, dates := range map[string][]time.Time{
		"twice": {now, now}, "back": {now, now.Add(-time.Hour)}, "back-and-forth": {now, now.Add(-time.Hour), now}, "deleted-between": {now, deleted, now},
	} {
		for i, date := range dates {
			content, err := c.Upload(t.Context(), strings.NewReader(fmt.Sprint(i)))
			check(t, err)
			_, err = name.Apply(t.Context(), client.Change{Object: client.Object{Key: key, Content: content, Attributes: client.Attributes{Modified: date}}, Delete: date.IsZero()})
			check(t, err)
		}
		if got := f.do("GET /b/"+key, "", "If-Modified-Since: "+now.Format(http.TimeFormat)); got.status != 200 {
			t.Errorf("a reader of the first bytes of %s got %d", key, got.status)
		}
		f.want(t, 304, "GET /b/"+key, "", "If-Modified-Since: "+time.Now().UTC().Add(time.Second).Format(http.TimeFormat))
	}
}
