package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

func TestAMirrorTellsAnUnmountedDiskFromADrainedFolder(t *testing.T) {
	t.Parallel()
	needTools(t, "unshare", "mount")
	if out, err := exec.Command("unshare", "--mount", "true").CombinedOutput(); err != nil {
		skip.Because(t, "this test needs a mount namespace: "+string(out))
	}
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, Deadline: time.Minute})
	dir := fileTree{"node/head": "1", "node/ancient/a": "2", "node/ancient/b": "3", "node/wal/1": "4"}.write(t)
	// Each night runs in a mount namespace of its own, so its mounts are gone by the next.
	const mount = "mount --bind disk node/ancient"
	for _, night := range []struct {
		before string
		status int
		paths  string
	}{
		{"true", done, "ancient/a ancient/b head wal/1"},
		{"rm node/wal/1; touch -t 202001010000 node/wal", done, "ancient/a ancient/b head"},
		{"mv node/ancient disk; mkdir node/ancient; " + mount, done, "ancient/a ancient/b head"},
		{"touch node/ancient", usage, "ancient/a ancient/b head"},
		{"mount --bind node/ancient node/ancient", usage, "ancient/a ancient/b head"}, // as a container is given it
		{"echo >node/ancient/stray", usage, "ancient/a ancient/b head"},
		{"rm -r node/ancient", usage, "ancient/a ancient/b head"},
		{"mkdir node/ancient; rm disk/*; " + mount, done, "head"},
	} {
		cmd := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec", night.before+`; exec "$@"`, "sh", holdfast, "put", "--config", d.Config, "--name", "n", "--mirror", "node")
		cmd.Dir = dir
		out, _ := cmd.CombinedOutput()
		var paths []string
		for _, line := range d.named(done, "ls", "n") {
			paths = append(paths, line.Path)
		}
		if cmd.ProcessState.ExitCode() != night.status || strings.Join(paths, " ") != night.paths {
			t.Fatalf("after %q the name has %q, and the mirror ended with %v: %s", night.before, paths, cmd.ProcessState, out)
		}
	}
	check(t, os.Rename(filepath.Join(dir, "node/head"), filepath.Join(dir, "node/other")))
	for _, unset := range []string{"n/", "n/2027/"} {
		d.prints(usage, "^$", "put", "--name", unset, "--mirror", filepath.Join(dir, "node"))
	}
}
