package e2e

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

func TestAMirrorKeepsTheFilesOfAMissingDiskAtOrAboveItsSource(t *testing.T) {
	t.Parallel()
	needTools(t, "unshare", "mount")
	if out, err := exec.Command("unshare", "--mount", "true").CombinedOutput(); err != nil {
		skip.Because(t, "this test needs a mount namespace: "+string(out))
	}
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, Deadline: time.Minute})
	// Each script ends with a mirror that lacks blocks/1. "give" stands for a container's runtime, which mounts a folder at data.
	const prelude = `m() { "$0" put --config "$CONFIG" --name "$LABEL" --mirror "$@"; }
		give() { mount --bind "$1" data; m "data/$2"; umount data; }
		disk() { mount -t tmpfs none "$1"; cp -a disk/node "$1"; }
		mkdir data; `
	for label, c := range map[string]struct {
		script string
		status int
	}{
		"above":               {"disk mnt; m mnt/node; umount mnt; m mnt/node", usage},
		"container":           {"disk mnt; give mnt/node; umount mnt; give mnt/node", usage},
		"container-above":     {"disk mnt; give mnt node; umount mnt; give mnt node", usage},
		"container-within":    {"disk mnt; mkdir -p top/blocks; echo >top/a; mount --bind mnt/node/blocks top/blocks; m top; umount top/blocks mnt; mount --bind mnt/node top/blocks; m top", usage},
		"container-two":       {"disk mnt; mkdir a b o; disk o; mv o/node/blocks o/node/x; rm o/node/head; mount --bind o/node a; mount --bind mnt/node b; m a b; umount b mnt; mount --bind mnt/node b; m a b", usage},
		"same-path":           {"mkdir a; disk a; rm a/node/blocks/1; sleep 2; disk mnt; give mnt/node; give a/node", usage},
		"sandbox":             {"disk mnt; m mnt/node; umount mnt; mount --bind mnt/node mnt/node; m mnt/node", usage},
		"bound-above":         {"mount --bind disk mnt; m mnt/node; umount mnt; m mnt/node", usage},
		"sandbox-then-shell":  {"mount --bind disk disk; m disk/node; umount disk; rm disk/node/blocks/1; m disk/node", done},
		"shell-then-sandbox":  {"disk mnt; m mnt/node; rm mnt/node/blocks/1; mount --bind mnt/node mnt/node; m mnt/node", done},
		"named-copies":        {"cp -a disk/node 31Jan; rm disk/node/blocks/1; give 31Jan; cp -a disk/node 01Feb; give 01Feb", done},
		"named-disks":         {"mkdir mon tue; disk mon; disk tue; rm tue/node/blocks/1; m mon/node; m tue/node", done},
		"drained":             {"disk mnt; m mnt/node; rm mnt/node/blocks/1; m mnt/node", done},
		"drained-container":   {"disk mnt; give mnt/node; rm mnt/node/blocks/1; give mnt/node", done},
		"moved":               {"disk mnt; m mnt/node; cp -a mnt/node moved; mv moved/blocks/1 moved/blocks/2; m moved", done},
		"new-disk-each-night": {"mkdir s-01 s-02; disk s-01; disk s-02; rm s-02/node/blocks/1; m s-01/node; m s-02/node", done},
		"dated-copies":        {"cp -a disk/node 2027-01-09; rm disk/node/blocks/1; give 2027-01-09; cp -a disk/node 2027-01-10; give 2027-01-10", done},
	} {
		cmd := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec", prelude+c.script, holdfast)
		cmd.Dir = fileTree{"disk/node/blocks/1": "1", "disk/node/head": label, "mnt/node/LOG": "2"}.write(t)
		cmd.Env = append(os.Environ(), "CONFIG="+d.Config, "LABEL="+label)
		out, _ := cmd.CombinedOutput()
		isKept := slices.ContainsFunc(d.named(done, "ls", label), func(l nameLine) bool { return l.Path == "blocks/1" })
		if cmd.ProcessState.ExitCode() != c.status || isKept != (c.status == usage) || isKept && !strings.Contains(string(out), "mounted") {
			t.Errorf("%s: blocks/1 is kept: %v, and the mirror ended with %v: %s", label, isKept, cmd.ProcessState, out)
		}
	}
	removes := func(label, script string) error {
		cmd := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec", prelude+script, holdfast)
		cmd.Dir, cmd.Env = fileTree{"disk/node/blocks/1": "1", "disk/node/head": "2", "mnt/node/LOG": "2"}.write(t), append(os.Environ(), "CONFIG="+d.Config, "LABEL="+label)
		if out, err := cmd.CombinedOutput(); err == nil && len(d.named(done, "ls", label)) == 1 {
			return errors.New("the mirror took another disk's folder for the source, and removed a file: " + string(out))
		}
		return nil
	}
	// The folders of two file systems have one depth within them, and neither has an empty folder.
	knownbug.Shows(t, "B5151", removes("twin", "mkdir a; disk a; rm -r a/node/blocks; disk mnt; give mnt/node; give a/node"))
	// The disk is seen from a shell, and is missing when a container is given its folder.
	knownbug.Shows(t, "B5383", removes("shell-then-container", "disk mnt; m mnt/node; umount mnt; give mnt/node"))
}
