package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// shelf is a swarm in memory.
type shelf struct {
	files   sync.Map
	refusal error
	reach   int64 // if not zero, reads fail at this offset
	onPut   func()
}

func (s *shelf) Put(ctx context.Context, body io.Reader, acked *client.Copy, _ ...client.PutOption) (client.ContentID, int64, error) {
	data, err := io.ReadAll(body)
	if s.onPut != nil {
		s.onPut()
	}
	if err := errors.Join(err, s.refusal, ctx.Err()); err != nil {
		return client.ContentID{}, 0, err
	}
	*acked = client.Copy{Group: [16]byte{7}, Offset: 4096, Hosts: []identity.ID{{9}}}
	return s.add(data), int64(len(data)), nil
}

func (s *shelf) add(data []byte) client.ContentID {
	cid := client.ContentID(merkle.Sum(data))
	s.files.Store(cid, data)
	return cid
}

func (s *shelf) Find(_ context.Context, cid client.ContentID) (File, error) {
	if s.refusal != nil {
		return nil, s.refusal
	}
	if data, ok := s.files.Load(cid); ok {
		return file{data.([]byte), s.reach}, nil
	}
	return nil, rpc.Errorf(rpc.NotFound, "never stored")
}

type file struct {
	data  []byte
	reach int64
}

func (f file) Size() int64 { return int64(len(f.data)) }

func (f file) CopyRange(_ context.Context, w io.Writer, from, to int64) (err error) {
	if f.reach != 0 && to > f.reach {
		to, err = f.reach, rpc.Errorf(rpc.Unavailable, "too few hosts")
	}
	if from < to {
		_, _ = w.Write(f.data[from:to])
	}
	return err
}

func serve(t *testing.T, s *shelf, config Config) string {
	server := httptest.NewServer(New(s, config))
	t.Cleanup(server.Close)
	return server.URL
}

func do(t *testing.T, method, url, body string, headers ...string) (*http.Response, string) {
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		req.Header.Set(name, value)
	}
	res, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer res.Body.Close()
	got, err := io.ReadAll(res.Body)
	if err != nil {
		t.Fatal(err)
	}
	return res, string(got)
}

func TestStoreThenFetch(t *testing.T) {
	url := serve(t, &shelf{}, Config{Open: true})
	for _, content := range []string{"", "<script>history</script>"} {
		cid := client.ContentID(merkle.Sum([]byte(content)))
		res, body := do(t, "POST", url+"/files", content)
		if want := fmt.Sprintf(`{"cid":"%v","size":%d,"group":"07%030d","offset":4096,"hosts":["09%062d"]}`+"\n", cid, len(content), 0, 0); res.StatusCode != 200 || body != want {
			t.Fatalf("POST: %s %s", res.Status, body)
		}
		for method, want := range map[string]string{"GET": content, "HEAD": ""} {
			got, body := do(t, method, url+res.Header.Get("Location"), "")
			h := got.Header
			if got.StatusCode != 200 || body != want || got.ContentLength != int64(len(content)) || h.Get("ETag") != `"`+cid.String()+`"` ||
				h.Get("Cache-Control") != immutable || h.Get("Content-Type") != "application/octet-stream" {
				t.Errorf("%s: %s %q %v", method, got.Status, body, h)
			}
		}
	}
}

func TestRangesAndConditions(t *testing.T) {
	s := &shelf{}
	cid := s.add([]byte("0123456789")).String()
	url := serve(t, s, Config{}) + "/ipfs/" + cid
	for _, c := range []struct {
		headers            []string
		status             int
		body, contentRange string
	}{
		{[]string{"Range: bytes=2-4"}, 206, "234", "bytes 2-4/10"},
		{[]string{"Range: bytes=7-"}, 206, "789", "bytes 7-9/10"},
		{[]string{"Range: bytes=-2"}, 206, "89", "bytes 8-9/10"},
		{[]string{"Range: bytes=-20"}, 206, "0123456789", "bytes 0-9/10"},
		{[]string{"Range: bytes=9-99999999999999999999999"}, 206, "9", "bytes 9-9/10"},
		{[]string{"Range: bytes=10-"}, 416, "", "bytes */10"},
		{[]string{"Range: bytes=-0"}, 416, "", "bytes */10"},
		{[]string{"Range: bytes=4-2"}, 200, "0123456789", ""},
		{[]string{"Range: bytes=0-1,4-5"}, 200, "0123456789", ""},
		{[]string{"Range: bytes=2-4", `If-Range: "` + cid + `"`}, 206, "234", "bytes 2-4/10"},
		{[]string{"Range: bytes=2-4", `If-Range: "other"`}, 200, "0123456789", ""},
		{[]string{`If-None-Match: "other", W/"` + cid + `"`}, 304, "", ""},
		{[]string{"If-None-Match: *"}, 304, "", ""},
		{[]string{"Range: bytes=2-4", `If-Match: "` + cid + `"`}, 206, "234", "bytes 2-4/10"},
		{[]string{"Range: bytes=2-4", `If-Match: "other"`}, 412, "", ""},
	} {
		res, body := do(t, "GET", url, "", c.headers...)
		if res.StatusCode != c.status || c.status < 400 && body != c.body || res.Header.Get("Content-Range") != c.contentRange {
			t.Errorf("%v: %s %q %v", c.headers, res.Status, body, res.Header)
		}
	}
}

func TestAFileThatWasNeverStoredMeetsNoCondition(t *testing.T) {
	url := serve(t, &shelf{}, Config{}) + "/ipfs/" + client.ContentID{}.String()
	for _, header := range []string{"If-None-Match: *", "If-Match: *", `If-Match: "other"`} {
		if res, _ := do(t, "GET", url, "", header); res.StatusCode != 404 {
			t.Errorf("%s: %s", header, res.Status)
		}
	}
}

func TestErrorsHaveTheirStatus(t *testing.T) {
	for code, status := range map[rpc.Code]int{
		rpc.NotFound: 404, rpc.Unavailable: 503, rpc.Busy: 503, rpc.Denied: 403, rpc.Usage: 400, rpc.Failed: 500,
	} {
		url := serve(t, &shelf{refusal: rpc.Errorf(code, "why")}, Config{Open: true})
		for method, path := range map[string]string{"POST": "/files", "GET": "/ipfs/" + client.ContentID{}.String()} {
			res, body := do(t, method, url+path, "")
			var got struct{ Code rpc.Code }
			if err := json.Unmarshal([]byte(body), &got); err != nil || got.Code != code || res.StatusCode != status ||
				(res.Header.Get("Retry-After") != "") != (status == 503) || res.Header.Get("Cache-Control") != "no-store" {
				t.Errorf("%s %s: %s %s %v", code, method, res.Status, body, res.Header)
			}
		}
	}
	if res, _ := do(t, "GET", serve(t, &shelf{}, Config{})+"/ipfs/nonsense", ""); res.StatusCode != 400 {
		t.Errorf("a bad content ID: %s", res.Status)
	}
}

func TestWhoMayStore(t *testing.T) {
	for _, c := range []struct {
		token, sent string
		status      int
	}{
		{"secret", "Bearer secret", 200}, {"secret", "Bearer secre", 401}, {"secret", "", 401}, {"", "Bearer ", 403},
	} {
		s := &shelf{}
		res, _ := do(t, "POST", serve(t, s, Config{Token: c.token})+"/files", "x", "Authorization: "+c.sent)
		if _, stored := s.files.Load(client.ContentID(merkle.Sum([]byte("x")))); res.StatusCode != c.status || stored != (c.status == 200) {
			t.Errorf("%+v: %s, stored %v", c, res.Status, stored)
		}
	}
}

func TestReadThatFailsCannotPassForAFile(t *testing.T) {
	s := &shelf{reach: 100 << 10}
	url := serve(t, s, Config{}) + "/ipfs/" + s.add(make([]byte, 1<<20)).String()
	res, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer res.Body.Close()
	if n, err := io.Copy(io.Discard, res.Body); err == nil {
		t.Fatalf("the body ended cleanly after %d bytes", n)
	}
	if res, _ := do(t, "GET", url, "", "Range: bytes=500000-"); res.StatusCode != 503 || res.Header.Get("ETag") != "" {
		t.Fatalf("a read that fails before its first byte: %s %v", res.Status, res.Header)
	}
}

// post sends the head of a store and the start of its body.
func post(t *testing.T, url string, length int64, start string) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "POST /files HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", length, start)
	return conn
}

func wantStatus(t *testing.T, conn net.Conn, status string) {
	t.Helper()
	line := make([]byte, len("HTTP/1.1 200"))
	if _, err := io.ReadFull(conn, line); err != nil || !strings.HasSuffix(string(line), status) {
		t.Fatalf("got %q, %v; want %s", line, err, status)
	}
}

func TestBadUploads(t *testing.T) {
	url := serve(t, &shelf{}, Config{Open: true, Idle: 50 * time.Millisecond})
	wantStatus(t, post(t, url, client.MaxFileSize+1, ""), "413")
	wantStatus(t, post(t, url, 10, "stall"), "400")
}

func TestSlowStoreOutlivesTheIdleLimit(t *testing.T) {
	const idle = 200 * time.Millisecond
	url := serve(t, &shelf{onPut: func() { time.Sleep(2 * idle) }}, Config{Open: true, Idle: idle})
	wantStatus(t, post(t, url, 1, "x"), "200")
}

func TestUploadsAreBounded(t *testing.T) {
	inside, leave := make(chan struct{}, 2), make(chan struct{})
	s := &shelf{onPut: func() { inside <- struct{}{}; <-leave }}
	url := serve(t, s, Config{Open: true, MaxUploads: 1, Queue: 100 * time.Millisecond})
	first := post(t, url, 1, "a")
	<-inside
	wantStatus(t, post(t, url, 1, "b"), "503")
	close(leave)
	wantStatus(t, first, "200")
	wantStatus(t, post(t, url, 1, "c"), "200")
}

func TestCurlStoresAndResumes(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		skip.Because(t, "curl is not installed")
	}
	s, dir := &shelf{reach: 300 << 10}, t.TempDir()
	data, in, out := bytes.Repeat([]byte("history "), 200_000), filepath.Join(dir, "in"), filepath.Join(dir, "out")
	if err := os.WriteFile(in, data, 0o600); err != nil {
		t.Fatal(err)
	}
	curl := func(args ...string) error {
		return exec.Command("curl", append([]string{"-q", "--noproxy", "*", "-fsS"}, args...)...).Run()
	}
	path := "/ipfs/" + client.ContentID(merkle.Sum(data)).String()
	failing := serve(t, s, Config{Token: "secret"})
	if err := curl("-H", "Authorization: Bearer secret", "-X", "POST", "-T", in, failing+"/files"); err != nil {
		t.Fatal(err)
	}
	if curl("-o", out, failing+path) == nil {
		t.Fatal("curl took a part for the file")
	}
	healed := &shelf{}
	healed.add(data)
	err := curl("-C", "-", "-o", out, serve(t, healed, Config{})+path)
	if got, _ := os.ReadFile(out); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("resumed to %d bytes of %d, %v", len(got), len(data), err)
	}
}

func TestHEADAsksTheSwarmThoughTheFileIsCached(t *testing.T) {
	s := &shelf{}
	path, g := "/ipfs/"+s.add([]byte("history")).String(), New(Cached(s, DefaultCache), Config{})
	for _, want := range []int{http.StatusOK, http.StatusServiceUnavailable} {
		g.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", path, nil))
		res := httptest.NewRecorder()
		if g.ServeHTTP(res, httptest.NewRequest("HEAD", path, nil)); res.Code != want {
			t.Errorf("HEAD gives %d, not %d", res.Code, want)
		}
		s.refusal = rpc.Errorf(rpc.Unavailable, "too few hosts")
	}
}
