package main

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// TestAnswersThatToolsActOn has the answers after which a tool deletes something, or keeps its old copy.
func TestAnswersThatToolsActOn(t *testing.T) {
	t.Parallel()
	s := startSwarm(t, 1)
	f, keeping := startFront(t, s.Config), startFront(t, s.Config, "--keep", "b=7d")
	f.want(t, 200, "PUT /b", "")
	c, err := client.Open(s.Config)
	check(t, err)
	defer c.Close()
	name, err := c.OpenName("b")
	check(t, err)

	t.Run("racing deletes", func(t *testing.T) { testRacingDeletes(t, f, keeping) })
	t.Run("a download during a transaction", func(t *testing.T) { testDownloadDuringATransaction(t, f, c, name) })
	t.Run("a move onto itself", func(t *testing.T) { testMoveOntoItself(t, f) })
	t.Run("an object that is listed as a folder", func(t *testing.T) { testObjectIsNoEmptyFolder(t, f) })
	t.Run("a temporary object in a bucket with no term", func(t *testing.T) { testTemporaryAmongPermanent(t, f, keeping) })
	t.Run("objects of many pieces", func(t *testing.T) { testPageOfManyPieces(t, f, c, name) })
	t.Run("stalled temporary uploads", func(t *testing.T) { testStalledTemporaryUploads(t, keeping) })
	t.Run("no length", func(t *testing.T) { testPutWithNoLength(t, f) })
}

// B5030
func testRacingDeletes(t *testing.T, fronts ...server) {
	for _, header := range []string{"If-Match: " + fronts[0].want(t, 200, "PUT /b/job", "a job").header.Get("ETag"), "X-Amz-If-Match-Size: 5", "If-Unmodified-Since: " + farAhead} {
		fronts[0].want(t, 200, "PUT /b/job", "a job")
		var mu sync.Mutex
		var racing sync.WaitGroup
		got := map[int]int{}
		for i := range 6 {
			racing.Go(func() {
				status := fronts[i%len(fronts)].do("DELETE /b/job", "", header).status
				mu.Lock()
				defer mu.Unlock()
				got[status]++
			})
		}
		if racing.Wait(); got[204] != 1 || got[404] != 5 {
			t.Errorf("%s: the answers are %v", header, got)
		}
	}
	fronts[0].want(t, 204, "DELETE /b/job", "")
}

// B5028
func testDownloadDuringATransaction(t *testing.T, f server, c *client.Client, name *client.Name) {
	f.want(t, 200, "PUT /b/state/current", "old")
	base, err := name.Base(t.Context())
	check(t, err)
	mirror, err := name.Begin(base, func(key string) bool { return strings.HasPrefix(key, "state/") })
	check(t, err)
	for i := range 20 { // So many that the first is staged.
		data, key := random(client.MaxPacked), fmt.Sprint("state/", i)
		if i == 0 {
			data, key = "new", "state/current"
		}
		content, err := c.Upload(t.Context(), strings.NewReader(data))
		check(t, err)
		check(t, mirror.Add(t.Context(), client.Change{Object: client.Object{Key: key, Content: content}}))
	}
	time.Sleep(time.Second)
	f.wantObject(t, "/b/state/current", "old")
	downloaded := time.Now().UTC().Truncate(time.Second)
	_, err = mirror.Commit(t.Context())
	check(t, err)

	since := "Since: " + downloaded.Format(http.TimeFormat)
	f.want(t, 412, "PUT /b/state/current", "newer", "If-Unmodified-"+since)
	if date := f.want(t, 200, "GET /b/state/current", "", "If-Modified-"+since).header.Get("Last-Modified"); date != "" {
		t.Errorf("the answer is dated %s: curl would drop it for the object's own date, and any other could be a later object's", date)
	}
	time.Sleep(time.Second)
	since = "Since: " + time.Now().UTC().Format(http.TimeFormat)
	time.Sleep(time.Second)
	f.want(t, 304, "GET /b/state/current", "", "If-Modified-"+since)
	f.want(t, 200, "PUT /b/state/current", "newer", "If-Unmodified-"+since)
}

// B5120
func testMoveOntoItself(t *testing.T, f server) {
	const source = "X-Amz-Copy-Source: b/era"
	f.want(t, 200, "PUT /b/era", "0123456789", "X-Amz-Meta-Height: 1", "X-Amz-Meta-Chain: main", "Content-Type: text/plain")
	f.want(t, 400, "PUT /b/era", "", source)
	copyInParts := func(status int, upload string, ranges ...string) {
		t.Helper()
		var parts []string
		for i, r := range ranges {
			f.want(t, 200, fmt.Sprint("PUT ", upload, "&partNumber=", i+1), "", source, "X-Amz-Copy-Source-Range: bytes="+r)
			parts = append(parts, partXML(i+1, "0123456789"[r[0]-'0':r[2]-'0'+1]))
		}
		f.want(t, status, "POST "+upload, completion(parts...))
	}
	copyInParts(400, f.begin(t, "/b/era"), "0-4", "5-9")
	for _, height := range []struct {
		value  string
		status int
	}{{"1", 400}, {"2", 200}} {
		begun := f.want(t, 200, "POST /b/era?uploads", "", "X-Amz-Meta-Height: "+height.value)
		copyInParts(height.status, "/b/era?uploadId="+regexp.MustCompile(`<UploadId>(.*)</UploadId>`).FindStringSubmatch(begun.body)[1], "0-4", "5-9")
	}
	copyInParts(200, f.begin(t, "/b/era"), "0-4")
	f.wantObject(t, "/b/era", "01234")
}

// B5121. By default rclone takes an object for its own file if it has that file's date, or its MD5.
func testTemporaryAmongPermanent(t *testing.T, f, keeping server) {
	md5 := keeping.want(t, 200, "PUT /b/snapshot", "a snapshot", "X-Amz-Meta-Mtime: 1", "X-Amz-Meta-Height: 1").header.Get("ETag")
	shown := f.want(t, 200, "HEAD /b/snapshot", "").header
	listing := f.want(t, 200, "GET /b?prefix=snapshot", "").body
	if etag := shown.Get("ETag"); etag == md5 || !strings.Contains(listing, strings.Trim(etag, `"`)) || shown.Get("X-Amz-Meta-Mtime") != "" || shown.Get("X-Amz-Meta-Height") != "1" {
		t.Errorf("it is shown with %v, and listed as %s", shown, listing)
	}
	keeping.want(t, 304, "HEAD /b/snapshot", "", "If-None-Match: "+md5)
	var matched error
	if wantNoFalseDate(t, f, "/b/snapshot", "").Get("Last-Modified") == f.want(t, 200, "GET /b/snapshot", "").header.Get("Last-Modified") {
		matched = errors.New("its HEAD has the date that a restore gives to the file, so rclone would delete that file in a move and store nothing")
	}
	knownbug.Shows(t, "B5590", matched)
	var broken error
	if strings.Contains(listing, "<Size>10</Size>") {
		broken = errors.New("it is listed with its file's size, which is all that rclone compares under --checksum or --size-only")
	}
	knownbug.Shows(t, "B5121", broken)
	f.want(t, 200, "PUT /b/snapshot", "a snapshot", "If-Match: "+shown.Get("ETag"))
	f.want(t, 304, "HEAD /b/snapshot", "", "If-None-Match: "+md5)
}

// wantNoFalseDate checks that rclone is shown the object with this mtime, and no class (B5700). It returns the HEAD's headers.
func wantNoFalseDate(t *testing.T, f server, key, mtime string) (shown http.Header) {
	t.Helper()
	for _, version := range []string{"Accept: */*", "Amz-Sdk-Invocation-Id: 1"} { // rclone sends the second from 1.68 on.
		shown = f.want(t, 200, "HEAD "+key, "", "User-Agent: rclone/", version).header
		if shown.Get("X-Amz-Meta-Mtime") != mtime || shown.Get("X-Amz-Storage-Class") == "GLACIER" {
			t.Errorf("with %s, rclone is shown %s with %v", version, key, shown)
		}
	}
	return shown
}

// B5122
func testPageOfManyPieces(t *testing.T, f server, c *client.Client, name *client.Name) {
	piece, err := c.Upload(t.Context(), strings.NewReader("piece"), client.WithoutPacking())
	check(t, err)
	pieces := make([]client.Content, 10_000)
	for i := range pieces {
		pieces[i] = piece
	}
	const objects = 12
	for i := range objects {
		_, err := name.Apply(t.Context(), client.Change{Object: client.Object{Key: fmt.Sprint("large/", i), Content: client.Join(pieces...)}})
		check(t, err)
	}
	if page := f.want(t, 200, "GET /b?prefix=large/", "").body; strings.Count(page, "<Key>") >= objects || !strings.Contains(page, "<IsTruncated>true") {
		t.Errorf("the page is %s", page)
	}
}

// B5123
func testPutWithNoLength(t *testing.T, f server) {
	f.want(t, 200, "PUT /b/sized", "kept")
	for _, request := range []string{"PUT /b/sized", "PUT " + f.begin(t, "/b/sized") + "&partNumber=1"} {
		text := f.wire(t, request, "", "X-Amz-Content-Sha256: UNSIGNED-PAYLOAD")
		conn := f.dial(t)
		if conn.send(t, strings.Replace(text, "Content-Length: 0\r\n", "", 1)+"a body"); conn.status(t) != http.StatusLengthRequired {
			t.Errorf("%s was not refused for its length", request)
		}
	}
	f.wantObject(t, "/b/sized", "kept")
}

// B5129. An upload that waits for its body keeps its turn, as one does that waits for room.
func testStalledTemporaryUploads(t *testing.T, f server) {
	f.want(t, 200, "PUT /history", "")
	text := f.wire(t, "PUT /b/stalled", random(200_000))
	for range 70 {
		f.dial(t).send(t, text[:len(text)-100_000])
	}
	for end := time.Now().Add(time.Minute); f.do("PUT /b/refused", random(200_000)).status != 503; {
		if time.Now().After(end) {
			t.Fatal("the stalled uploads have not taken their turns")
		}
	}
	f.want(t, 200, "PUT /history/block", random(200_000))
}

// B5125. While a keeper is silent, each report on a piece takes the others a second.
func TestAHeadDoesNotWaitForEveryPieceWhileAKeeperIsSilent(t *testing.T) {
	t.Parallel()
	s := startSwarmWith(t, swarm.Options{Hosts: 4, Keepers: 3, K: 2, N: 4})
	f := startFront(t, s.Config)
	c, err := client.Open(s.Config)
	check(t, err)
	defer c.Close()
	name, err := c.OpenName("b")
	check(t, err)
	piece, err := c.Upload(t.Context(), strings.NewReader("piece"), client.WithoutPacking())
	check(t, err)
	_, err = name.Apply(t.Context(), client.Change{Object: client.Object{Key: "large", Content: client.Join(slices.Repeat([]client.Content{piece}, 10_000)...)}})
	check(t, err)

	keeper := s.Keepers()[2]
	check(t, keeper.Pause())
	defer func() { check(t, keeper.Resume()) }()
	f.unsigned().untilSure("HEAD /b/large", "") // It may have been the leader.
	if began := time.Now(); f.untilSure("HEAD /b/large", "").status != 200 || time.Since(began) > 20*time.Second {
		t.Errorf("it took %v", time.Since(began))
	}
}
