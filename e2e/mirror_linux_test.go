package e2e

import (
	"errors"
	"fmt"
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
		{mount + `; echo >>disk/a; echo >>disk/b; "$1" put --config "$4" --name n node; umount node/ancient`, usage, "ancient/a ancient/b head"},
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
	// Each script mirrors with a disk, and then without it.
	for label, script := range map[string]string{
		"two":   "mkdir a b; mount --bind one a; mount --bind disk/node b; m a b; umount b; echo >b/LOG; m a b",
		"above": "mkdir -p mnt/node/blocks; echo >mnt/node/LOG; mount --bind disk mnt; m mnt/node; umount mnt; m mnt/node",
	} {
		mirror := `m() { "$0" put --config "$CONFIG" --name ` + label + ` --mirror "$@"; }; `
		cmd := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec", mirror+script, holdfast)
		cmd.Dir, cmd.Env = fileTree{"one/state": "1", "disk/node/blocks/1": "2"}.write(t), append(os.Environ(), "CONFIG="+d.Config)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != usage || !strings.Contains(string(out), "is at version 1") {
			t.Errorf("%s: %v: %s", label, cmd.ProcessState, out)
		}
	}
	check(t, os.Rename(filepath.Join(dir, "node/head"), filepath.Join(dir, "node/other")))
	for _, unset := range []string{"n/", "n/2027/"} {
		d.prints(usage, "^$", "put", "--name", unset, "--mirror", filepath.Join(dir, "node"))
	}
}

func TestARestoreNeedsNoMoreRightsThanItsFilesDo(t *testing.T) {
	t.Parallel()
	if needTools(t, "setpriv"); os.Getuid() != 0 {
		skip.Because(t, "only root can give folders to other users")
	}
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, Deadline: time.Minute})
	for _, night := range []string{"1.log", "2.log"} {
		d.named(done, "put", "--name", "n/db", "--mirror", fileTree{night: night}.write(t))
	}
	const other = 65534
	above, shared := fileTree{"db/own": ""}.write(t), fileTree{".holdfast-restored": "[]"}.write(t)
	check(t, errors.Join(os.Chown(above, other, other), os.Chmod(above, 0o755), os.Chown(shared, other, other), os.Chmod(shared, 0o777|os.ModeSticky),
		os.Chown(filepath.Join(shared, ".holdfast-restored"), other, other)))
	for _, into := range []string{above, shared} {
		for version, status := range []int{done, failed} { // Without its capabilities, root is a user like any other.
			get := exec.CommandContext(t.Context(), "setpriv", "--bounding-set=-all", "--inh-caps=-all", holdfast, "get", "--config", d.Config, "--name", fmt.Sprint("n@", version+1), "--into", into)
			if out, _ := get.CombinedOutput(); get.ProcessState.ExitCode() != status || strings.Contains(string(out), "left over  db/1.log") != (status == failed) {
				t.Errorf("version %d: %v: %s", version+1, get.ProcessState, out)
			}
		}
	}
}
