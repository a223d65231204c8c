//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// No term ends here. The check's scenario "terms" waits for that.
func TestAWriterChoosesOneOfTheTermsThatTheAdminHasSigned(t *testing.T) {
	t.Parallel()
	d, dir := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4}), t.TempDir()
	file, list := filepath.Join(dir, "state"), filepath.Join(dir, "list")
	check(t, os.WriteFile(file, []byte("a snapshot"), 0o600))
	say := func(status int, text string, args ...string) *outcome {
		t.Helper()
		o := want(t, status, args...)
		if !strings.Contains(o.stdout.String()+o.stderr.String(), text) {
			t.Errorf("no %q in %v", text, o)
		}
		return o
	}
	as := func(args ...string) []string { return append(args, "--config", d.Config) }

	say(done, `"terms":["7d","30d"]`, "terms", "--json", "--dir", d.Admin)
	say(usage, "its terms are 7d,30d", as("put", "--keep", "1d", file)...)
	say(usage, "not a term", as("put", "--keep", "soon", file)...)
	say(usage, "no term lasts", "terms", "--dir", d.Admin, "0s")
	check(t, os.CopyFS(filepath.Join(dir, "copy"), os.DirFS(d.Admin)))
	say(done, "1d,7d", "terms", "--dir", d.Admin, "7d", "24h")
	say(done, "1d,7d", "terms", "--dir", filepath.Join(dir, "copy"))

	began := time.Now().Truncate(time.Second)
	type line struct {
		CID, Term string
		Ends      time.Time
	}
	stored := lines[line](t, want(t, done, as("put", "--json", "--list", list, "--keep", "1d", file)...))[0]
	if stored.Term != "1d" || stored.Ends.Before(began.Add(24*time.Hour)) || stored.Ends.After(time.Now().Add(24*time.Hour)) {
		t.Errorf("put printed %+v at %v", stored, began)
	}
	if report := lines[line](t, want(t, done, as("stat", "--json", stored.CID)...))[0]; report.Term != "1d" || report.Ends.Before(stored.Ends) {
		t.Errorf("stat printed %+v", report)
	}
	want(t, done, as("verify", "--list", list)...)
	want(t, done, as("verify", "--keep", "1d", stored.CID)...)
	say(unavailable, "temporary", as("verify", stored.CID)...)
	say(done, "kept until", as("put", "--keep", "7d", "--name", "snapshots", file)...)
	say(done, "(ends 2", as("ls", "-l", "snapshots")...)
	say(done, `"term":"7d"`, as("stat", "--json", "--name", "snapshots")...)
	want(t, done, as("verify", "--name", "snapshots")...)
	for query, status := range map[string]int{"7d": http.StatusOK, "30d": http.StatusBadRequest, "": http.StatusBadRequest} {
		reply, err := http.Post(d.Gateway+"/files?keep="+query, "", strings.NewReader("by the gateway"))
		check(t, err)
		if reply.Body.Close(); reply.StatusCode != status {
			t.Errorf("keep=%s: %s", query, reply.Status)
		}
	}

	// Keepers answer for a file that has ended as for one that they never had.
	ended, err := os.OpenFile(list, os.O_APPEND|os.O_WRONLY, 0)
	check(t, err)
	defer ended.Close()
	fmt.Fprintf(ended, `{"path":"earlier","cid":%q,"term":"1d"}`+"\n", someFiles(75, 1000)[0].CID)
	say(notFound, `"cause":"expired"`, as("get", "--json", "--list", list, "--into", filepath.Join(dir, "into"))...)
	if restored, err := os.ReadFile(filepath.Join(dir, "into", file)); string(restored) != "a snapshot" {
		t.Errorf("the other file was restored as %q: %v", restored, err)
	}
	fmt.Fprintf(ended, `{"path":"for good","cid":%q}`+"\n", stored.CID)
	say(unavailable, `"cause":"expired"`, as("verify", "--json", "--list", list)...) // It hides no worse failure.

	say(done, "No term", "terms", "--dir", d.Admin, "none")
	say(usage, "only for good", as("put", "--keep", "7d", file)...)
	want(t, done, as("verify", "--name", "snapshots")...)
}
