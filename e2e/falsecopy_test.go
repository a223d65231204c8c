//go:build unix

package e2e

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// falsify commits a copy of a file that has one wrong byte, and returns the file's true bytes.
func (d dev) falsify(f load.File, wrongAt int) []byte {
	d.t.Helper()
	data, err := io.ReadAll(f.Reader())
	check(d.t, err)
	before(d.t, time.Now().Add(waitLimit), func() error { return rogue.StoreFalseCopy(d.t.Context(), d.Config, data, wrongAt) })
	return data
}

// B840. Each ID has only a false copy, which is whole.
func TestNoCommandTakesAFalseCopyForTheFile(t *testing.T) {
	t.Parallel()
	const size = 20 * erasure.StripeSize
	d, dir := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4, Deadline: 30 * time.Second}), t.TempDir()
	files := someFiles(840, size, size, size, size)
	f, falseEnd := files[0], files[1]
	contents := [][]byte{d.falsify(f, erasure.StripeSize), d.falsify(falseEnd, size-1), d.falsify(files[2], 0), d.falsify(files[3], 0)}
	command := func(status int, args ...string) *outcome {
		t.Helper()
		return want(t, status, append(args, "--config", d.Config)...)
	}

	if got := command(unavailable, "get", "--timeout", "10s", f.CID).stdout.Bytes(); len(got) > erasure.StripeSize || !bytes.HasPrefix(contents[0], got) {
		t.Errorf("get gave %d bytes, or wrong ones", len(got))
	}
	if o := run(t, "stat", "--json", "--config", d.Config, f.CID); !strings.Contains(o.stdout.String(), `"state":"lost"`) && o.status != unavailable {
		t.Error(o)
	}
	command(unavailable, "verify", f.CID)
	awaitPage(t, d.Dashboard+"/dashboard/files/"+f.CID, http.StatusOK, "Only reading")

	// HEAD vouches for the size and the end, which it has read.
	for file, status := range map[string]int{f.CID: http.StatusOK, falseEnd.CID: http.StatusServiceUnavailable} {
		reply, err := http.Head(d.Gateway + "/ipfs/" + file)
		check(t, err)
		if reply.Body.Close(); reply.StatusCode != status || status == http.StatusOK && reply.ContentLength != size {
			t.Errorf("HEAD gives %s and %d bytes, want %d", reply.Status, reply.ContentLength, status)
		}
	}
	if reply, err := http.Get(d.Gateway + "/ipfs/" + f.CID); err == nil {
		got, err := io.ReadAll(reply.Body)
		if reply.Body.Close(); reply.StatusCode == http.StatusOK && (err == nil || !bytes.HasPrefix(contents[0], got)) {
			t.Errorf("GET gave %d bytes: %v", len(got), err)
		}
	}

	// No way of storing takes the false copy for a duplicate, and so each leaves the true file.
	path := func(i int) string {
		name := filepath.Join(dir, files[i].CID)
		check(t, os.WriteFile(name, contents[i], 0o644))
		return name
	}
	command(done, "put", path(0))
	command(done, "put", "--remove", "--min-age", "0s", "--list", filepath.Join(dir, "list"), path(1))
	command(done, "put", "--remove", "--min-age", "0s", "--name", "n", path(2))
	reply, err := http.Post(d.Gateway+"/files", "application/octet-stream", bytes.NewReader(contents[3]))
	check(t, err)
	reply.Body.Close()
	d.get(files...)
	command(done, "verify", "--name", "n")
}
