package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// partSize stands for the 256 MiB above which the swarm stores a file in parts.
const partSize = 1 << 20

// TestLimits takes a bucket past the size of one stored file, an operator past its quota, and the keepers through the loss of their catalog.
func TestLimits(t *testing.T) {
	s := startSwarmWith(t, swarm.Options{Hosts: 5, Keepers: 1, K: 2, N: 4, PartSize: unit.Size(partSize), Deadline: time.Minute})
	t.Run("large objects", func(t *testing.T) { testLargeObjects(t, s) })
	t.Run("abort over quota", func(t *testing.T) { testAbortOverQuota(t, s) })
	t.Run("held parts over quota", func(t *testing.T) { testHeldPartsOverQuota(t, s) })
	t.Run("quota", func(t *testing.T) { testQuota(t, s) })
	t.Run("lost catalog", func(t *testing.T) { testLostCatalog(t, s) })
}

func testLargeObjects(t *testing.T, s *swarm.Swarm) {
	a, b := startFront(t, s.Config), startFront(t, s.Config)
	whole, tail := random(2*partSize+1), random(partSize)
	a.want(t, 200, "PUT /large", "")
	a.want(t, 200, "PUT /large/whole", whole)
	a.want(t, 400, "PUT /large/whole", tail+whole, "X-Amz-Checksum-SHA256: "+sum("SHA256", whole))
	a.want(t, 200, "PUT /large/copy", "", "X-Amz-Copy-Source: large/whole")
	u := a.begin(t, "/large/joined")
	a.want(t, 200, "PUT "+u+"&partNumber=2", tail)
	a.want(t, 200, "PUT "+u+"&partNumber=1", whole)
	a.want(t, 200, "POST "+u, completion(partXML(1, whole), partXML(2, tail)))

	objects := map[string]string{"whole": whole, "copy": whole, "joined": whole + tail}
	restored := t.TempDir()
	_, err := swarm.Run(s.Command(t.Context(), "get", "--name", "large", "--into", restored))
	check(t, err)
	for key, data := range objects {
		b.wantObject(t, "/large/"+key, data)
		from, to := partSize-1, min(2*partSize+5, len(data))
		if got := b.want(t, 206, "GET /large/"+key, "", fmt.Sprintf("Range: bytes=%d-%d", from, to-1)); got.body != data[from:to] {
			t.Errorf("a range over the parts of %s has other bytes", key)
		}
		if got, err := os.ReadFile(filepath.Join(restored, key)); string(got) != data {
			t.Errorf("get --name restored other bytes for %s: %v", key, err)
		}
	}
}

// addOperator returns a front for a new operator, which has made a bucket of its own name.
func addOperator(t *testing.T, s *swarm.Swarm, name, quota string, flags ...string) server {
	out, err := exec.Command(holdfast, "operator", "add", "--json", "--dir", filepath.Dir(s.Config), "--quota", quota, name).Output()
	check(t, err)
	var added struct{ Config string }
	check(t, json.Unmarshal(out, &added))
	f := startFront(t, added.Config, flags...)
	f.want(t, 200, "PUT /"+name, "")
	return f
}

// B2190.
func testAbortOverQuota(t *testing.T, s *swarm.Swarm) {
	f := addOperator(t, s, "full", "100000", holdingNothing)
	u := f.begin(t, "/full/a")
	f.wantPartStored(t, u, storedAtOnce)
	for f.do("PUT /full/b", "").status == 200 {
	}
	f.want(t, 403, "POST "+u, completion(partXML(1, storedAtOnce)))
	f.want(t, 204, "DELETE "+u, "")
}

func testHeldPartsOverQuota(t *testing.T, s *swarm.Swarm) {
	f, part := addOperator(t, s, "held", "300000"), random(200_000)
	u := f.begin(t, "/held/a")
	f.want(t, 200, "PUT "+u+"&partNumber=1", part)
	f.want(t, 200, "PUT "+u+"&partNumber=2", part)
	f.want(t, 403, "POST "+u, completion(partXML(1, part), partXML(2, part)))
	f.want(t, 204, "DELETE "+u, "")
	f.want(t, 404, "GET /held/a", "")
	f.want(t, 200, "PUT /held/b", random(200_000)) // Nothing was charged.
}

// testQuota has each kind of write that adds no bytes to any object use up a quota by itself.
func testQuota(t *testing.T, s *swarm.Swarm) {
	const quota, leastVersion, abortedPart, longKey = 512 << 10, 6 << 10, 200_000, 1000
	for name, c := range map[string]struct {
		most  int // that the quota could hold
		write func(f server, i int) answer
	}{
		"versions": {quota / leastVersion, func(f server, _ int) answer { return f.do("PUT /versions/a", "") }},
		"entries": {quota / leastVersion * 2 / 3, func(f server, i int) answer {
			return f.do(fmt.Sprintf("PUT /entries/%0*d", longKey, i), "")
		}},
		"aborted": {quota / abortedPart, func(f server, _ int) answer {
			u := f.begin(t, "/aborted/a")
			defer f.want(t, 204, "DELETE "+u, "")
			return f.storePart(t, u, random(abortedPart))
		}},
	} {
		f := addOperator(t, s, name, fmt.Sprint(quota), holdingNothing)
		f.want(t, 200, "PUT /"+name+"/kept", "kept")
		writes, got := 0, c.write(f, 0)
		for ; got.status == 200 && writes <= c.most; got = c.write(f, writes) {
			writes++
		}
		if writes == 0 || writes > c.most || got.status != 403 || !strings.Contains(got.body, "quota") {
			t.Errorf("%s: after %d writes, of at most %d: %d %s", name, writes, c.most, got.status, got.body)
		}
		f.want(t, 403, "PUT /"+name+"/kept", random(abortedPart))
		f.wantObject(t, "/"+name+"/kept", "kept")
	}
}

func testLostCatalog(t *testing.T, s *swarm.Swarm) {
	warm, keeper := startFront(t, s.Config), s.Keepers()[0]
	warm.want(t, 200, "PUT /lost", "")
	warm.want(t, 200, "PUT /lost/a", "first")
	warm.want(t, 200, "PUT /lost/b", "second")
	check(t, keeper.Kill())
	check(t, os.RemoveAll(keeper.DataDir()))
	check(t, keeper.Restart())

	cold := startFront(t, s.Config)
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		got := warm.want(t, 503, "GET /lost?list-type=2", "")
		if strings.Contains(got.body, "highest version found is 3") {
			break
		} else if t.Failed() || time.Since(began) > 2*time.Minute {
			t.Fatalf("the front does not say what to do: %s", got.body)
		}
	}
	for _, f := range []server{warm, cold} {
		for _, request := range []string{"GET /lost/a", "HEAD /lost/absent", "GET /lost", "HEAD /lost", "HEAD /unknown", "GET /unknown/a", "PUT /lost/c", "DELETE /lost/a", "PUT /lost"} {
			f.want(t, 503, request, "")
		}
	}

	_, err := swarm.Run(s.Command(t.Context(), "name", "resume", "lost", "--timeout", "2m"))
	check(t, err)
	for _, f := range []server{warm, cold} {
		f.wantObject(t, "/lost/a", "first")
		f.wantObject(t, "/lost/b", "second")
		f.want(t, 404, "GET /lost/c", "")
		f.want(t, 200, "PUT /lost/d", "later")
	}
	if got := cold.want(t, 200, "GET /", ""); !strings.Contains(got.body, "<Name>lost</Name>") {
		t.Errorf("the buckets are %s", got.body)
	}
}
