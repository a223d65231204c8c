//go:build unix

package e2e

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// gapLine is any line that a command prints about a name with a gap.
type gapLine struct {
	Path, CID, Code, State string
	Version                int
	Mended                 bool
	Gap                    *struct{ First, End string }
}

func TestEveryCommandGoesOnPastAGapUntilItIsMended(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 6, Keepers: 1, K: 2, N: 4, Deadline: time.Minute})
	ask := func(status int, args ...string) []gapLine {
		t.Helper()
		return lines[gapLine](t, want(t, status, append(args, "--json", "--config", d.Config)...))
	}
	ask(done, "put", "--name", "n", fileTree{"0000": "old"}.write(t))
	c, err := client.Open(d.Config)
	check(t, err)
	defer c.Close()
	files, changes := fileTree{}, []client.Change{}
	for i := range 1500 {
		key := fmt.Sprintf("%04d", i)
		content, err := c.Upload(t.Context(), strings.NewReader(key))
		check(t, err)
		files[key], changes = key, append(changes, client.Change{Object: client.Object{Key: key, Content: content}})
	}
	name, err := c.OpenName("n")
	check(t, err)
	_, err = name.Apply(t.Context(), changes...) // in one version, so that all of the keys are in leaves
	check(t, err)
	var leaf string
	for _, line := range ask(done, "verify", "--name", "n/0000") {
		if line.Path == "(the listing)" {
			leaf = line.CID
		}
	}
	check(t, d.Spoil(t.Context(), leaf))

	listed := ask(unavailable, "ls", "n")
	gap := listed[len(listed)-1].Gap
	if gap == nil || gap.First != "" || listed[0].Path != gap.End {
		t.Fatalf("ls printed %v first, and %v last", listed[0], listed[len(listed)-1])
	}
	if maps.DeleteFunc(files, func(path, _ string) bool { return path < gap.End }); len(listed)-1 != len(files) {
		t.Errorf("ls printed %d files of %d", len(listed)-1, len(files))
	}
	dir := t.TempDir()
	ask(unavailable, "get", "--name", "n", "--into", dir)
	files.wantIn(t, dir)
	ask(unavailable, "get", "--name", "n/0000", "--into", t.TempDir(), "--timeout", "2s")
	ask(done, "get", "--name", "n/1499", "--into", t.TempDir())
	if got := ask(unavailable, "stat", "--name", "n"); got[0].State != "lost" && got[0].State != "unavailable" || got[1].Gap == nil {
		t.Errorf("stat printed %v", got)
	}
	if got := ask(unavailable, "verify", "--name", "n"); got[len(got)-1].Gap == nil || got[len(got)-2].Code != "" {
		t.Errorf("verify printed %v", got)
	}
	if got := want(t, unavailable, "name", "resume", "n", "--config", d.Config); !strings.Contains(got.stderr.String(), "name mend") {
		t.Errorf("resume does not say what to do: %v", got)
	}

	ask(usage, "name", "mend", "n")
	before(t, time.Now().Add(waitLimit), func() error {
		if got := run(t, "name", "mend", "n", "--from", "1", "--config", d.Config); got.status != done {
			return fmt.Errorf("the keepers have not given up the leaf: %v", got)
		}
		return nil
	})
	shown := ask(done, "name", "mend", "n", "--from", "1")[0]
	ask(unavailable, "name", "mend", "n", "--from", fmt.Sprint(shown.Version))
	more := fileTree{"0001": "in the gap", "z": "beside it"}.write(t)
	ask(unavailable, "put", "--name", "n", "--remove", "--min-age", "0s", more)
	fileTree{"0001": "in the gap"}.wantIn(t, more)
	ask(failed, "name", "mend", "n", "--from", "1", "--if-version", fmt.Sprint(shown.Version))
	if got := ask(done, "name", "mend", "n", "--from", "n@1", "--if-version", fmt.Sprint(shown.Version+1))[0]; shown.Mended || !got.Mended {
		t.Errorf("the plan was %v, and the mend %v", shown, got)
	}
	ask(done, "put", "--name", "n", more)
	files["0000"], files["0001"], files["z"] = "old", "in the gap", "beside it"
	d.wantRestored("n", files)
}
