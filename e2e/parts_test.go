//go:build unix

package e2e

import (
	"bytes"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

func TestFilesInPartsThroughTheCommandsAndTheGateway(t *testing.T) {
	t.Parallel()
	const partSize = 4 << 20
	d, dir := startDev(t, swarm.Options{Hosts: 4, Keepers: 3, K: 2, N: 4, PartSize: partSize}), t.TempDir()
	files := someFiles(50, 2*partSize+1, 2*partSize, partSize+300_000)
	fromDisk, piped, posted := files[0], files[1], files[2]

	list := filepath.Join(dir, "list")
	d.tryPut(done, files[:1], "--list", list)
	put := exec.CommandContext(t.Context(), holdfast, "put", "--config", d.Config, "-")
	put.Stdin, put.Stderr = piped.Reader(), t.Output()
	if out, err := put.Output(); err != nil || !bytes.HasPrefix(out, []byte(piped.CID)) {
		t.Fatalf("put from a pipe printed %q: %v", out, err)
	}
	request := func(method, url string, body io.Reader, ranges string, status int) []byte {
		t.Helper()
		req, err := http.NewRequestWithContext(t.Context(), method, url, body)
		check(t, err)
		req.Header.Set("Range", ranges)
		reply, err := http.DefaultClient.Do(req)
		check(t, err)
		defer reply.Body.Close()
		got, err := io.ReadAll(reply.Body)
		if err != nil || reply.StatusCode != status {
			t.Fatalf("%s %s: %s, %.300q, %v", method, url, reply.Status, got, err)
		}
		return got
	}
	request("POST", d.Gateway+"/files", posted.Reader(), "", http.StatusOK)

	report := lines[api.FileReport](t, want(t, done, "stat", "--json", "--config", d.Config, fromDisk.CID))[0]
	if len(report.Parts) != 3 || report.Size != fromDisk.Size || report.Parts[2].Offset != 2*partSize || report.Parts[2].Size != 1 {
		t.Fatalf("stat gives %+v", report)
	}
	part := load.File{CID: report.Parts[1].CID.String()}
	if got := want(t, done, "stat", "--config", d.Config, fromDisk.CID); !strings.Contains(got.stdout.String(), part.CID) {
		t.Errorf("no part is listed in %v", got)
	}
	holders := d.holders(part)
	_, err := d.slotOn(holders[3], part, 3)
	check(t, err)
	want(t, usage, "get", "--config", d.Config, part.CID)
	request("GET", d.Gateway+"/ipfs/"+part.CID, nil, "", http.StatusBadRequest)
	want(t, done, "verify", "--config", d.Config, "--proofs-only", "--list", list)
	want(t, done, "verify", "--config", d.Config, piped.CID, posted.CID)
	awaitPage(t, d.Dashboard+"/dashboard/files/"+fromDisk.CID, http.StatusOK, "8,388,609")

	source := filepath.Join(t.TempDir(), "checkpoint")
	check(t, fromDisk.WriteFile(source))
	want(t, done, "put", "--config", d.Config, "--name", "large", source)

	d.kill(holders[:2]...)
	named := t.TempDir()
	want(t, done, "get", "--config", d.Config, "--name", "large", "--into", named)
	check(t, fromDisk.CheckFile(filepath.Join(named, source)))
	d.get(files...)
	want(t, done, "get", "--config", d.Config, "--list", list, "--into", dir)
	check(t, fromDisk.CheckFile(filepath.Join(dir, fromDisk.CID)))
	whole := request("GET", d.Gateway+"/ipfs/"+posted.CID, nil, "", http.StatusOK)
	check(t, posted.Check(bytes.NewReader(whole)))
	if got := request("GET", d.Gateway+"/ipfs/"+posted.CID, nil, "bytes=4194300-4194309", http.StatusPartialContent); !bytes.Equal(got, whole[partSize-4:][:10]) {
		t.Error("a range across two parts has other bytes")
	}

	check(t, d.Close())
	want(t, usage, "dev", "--dir", d.Dir, "--part-size", "1MiB")
	want(t, usage, "init", "--dir", filepath.Join(dir, "network"), "--part-size", "3MiB", "127.0.0.1:1")
}
