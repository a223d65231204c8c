//go:build unix

package e2e

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// tool runs a program in dir, out of reach of any proxy or settings of the user's.
func tool(t *testing.T, dir, name string, args ...string) (stdout []byte, status int) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Dir, cmd.Env, cmd.Stderr = dir, []string{"HOME=" + dir}, t.Output()
	stdout, err := cmd.Output()
	if cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return stdout, cmd.ProcessState.ExitCode()
}

func TestTheGatewayWithCurl(t *testing.T) {
	t.Parallel()
	needTools(t, "curl")
	d, dir := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4}), t.TempDir()
	f := someFiles(30, 6<<20+17)[0]
	check(t, f.WriteFile(filepath.Join(dir, "file")))
	at := d.Gateway + "/ipfs/" + f.CID
	curl := func(wantIn string, args ...string) []byte {
		t.Helper()
		out, status := tool(t, dir, "curl", append([]string{"-sS"}, args...)...)
		if status != 0 || !bytes.Contains(out, []byte(wantIn)) {
			t.Fatalf("curl %q: exit %d, and no %q in %.500q", args, status, wantIn, out)
		}
		return out
	}
	curl("404 Not Found", "-i", at)
	curl(f.CID, "-X", "POST", "-T", "file", "-H", "Transfer-Encoding: chunked", d.Gateway+"/files")
	curl(f.CID, "--data-binary", "@file", d.Gateway+"/files")
	whole := curl("", "-f", at)
	check(t, f.Check(bytes.NewReader(whole)))
	if !bytes.Equal(curl("", "-r", "262000-800000", at), whole[262000:800001]) {
		t.Error("a range has other bytes")
	}
	curl("immutable", "-I", "--etag-save", "etag", at)
	curl("304 Not Modified", "-i", "--etag-compare", "etag", at)
	check(t, os.WriteFile(filepath.Join(dir, "part"), whole[:1<<20+5], 0o644))
	curl("206", "-C", "-", "-o", "part", "-w", "%{http_code}", at)
	check(t, f.CheckFile(filepath.Join(dir, "part")))

	// One host is left that has the middle of the file, where two are needed.
	hosts := d.holders(f)
	d.kill(hosts[0], hosts[1])
	slot, err := d.slotOn(hosts[2], f, 2)
	check(t, err)
	shelf, err := os.OpenFile(slot.File, os.O_WRONLY, 0)
	check(t, err)
	defer shelf.Close()
	_, err = shelf.WriteAt(make([]byte, 1024), slot.Offset+slot.Length*3/4)
	check(t, err)
	const partialFile = 18
	if got, status := tool(t, dir, "curl", "-fs", at); status != partialFile || !bytes.HasPrefix(whole, got) {
		t.Errorf("a read that failed midway gave %d bytes and exit %d", len(got), status)
	}
}

// tap passes a gateway's replies on until its allowance is spent, and then cuts them.
type tap struct {
	allowance, ranges atomic.Int64
}

type tapped struct {
	io.ReadCloser
	*tap
}

func (t tapped) Read(p []byte) (int, error) {
	if t.allowance.Load() <= 0 {
		return 0, io.ErrUnexpectedEOF
	}
	n, err := t.ReadCloser.Read(p)
	t.allowance.Add(-int64(n))
	return n, err
}

func (p *tap) before(t *testing.T, gateway string) string {
	target, err := url.Parse(gateway)
	check(t, err)
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }, Transport: new(http.Transport), ErrorLog: log.New(io.Discard, "", 0),
		ModifyResponse: func(res *http.Response) error {
			if res.StatusCode == http.StatusPartialContent {
				p.ranges.Add(1)
			}
			res.Body = tapped{res.Body, p}
			return nil
		},
	})
	t.Cleanup(server.Close)
	return server.URL
}

func TestTheGatewayWithAria2(t *testing.T) {
	t.Parallel()
	needTools(t, "aria2c")
	d, dir, link := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4}), t.TempDir(), new(tap)
	f := someFiles(31, 48<<20+1)[0]
	d.put(f)
	args := strings.Fields(fmt.Sprintf("-c -x4 -s4 -k1M --max-tries=1 --max-download-limit=24M -o file %s/ipfs/%s", link.before(t, d.Gateway), f.CID))

	link.allowance.Store(f.Size * 3 / 4)
	if out, status := tool(t, dir, "aria2c", args...); status == 0 || link.ranges.Load() < 3 {
		t.Fatalf("a download that was cut made %d requests for ranges, and ended with exit %d:\n%s", link.ranges.Load(), status, out)
	}
	// What is missing must be made out of what it kept, as the link gives no whole file.
	link.allowance.Store(f.Size - 1)
	if out, status := tool(t, dir, "aria2c", args...); status != 0 {
		t.Fatalf("resuming ended with exit %d:\n%s", status, out)
	}
	check(t, f.CheckFile(filepath.Join(dir, "file")))
}
