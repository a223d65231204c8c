package e2e

import (
	"errors"
	"os/exec"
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
	// The first night has the disk. On the second, a node has started without it, and left a log in the bare mount point.
	for label, nights := range map[string][2]string{
		"above":     {"mount --bind disk mnt", "true"},
		"container": {"mkdir mnt/node/blocks; mount --bind disk/node mnt/node", "mount --bind mnt/node mnt/node"},
	} {
		dir := fileTree{"disk/node/blocks/1": "1", "mnt/node/LOG": "2"}.write(t)
		mirror := func(before string) ([]byte, error) {
			cmd := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec", before+`; exec "$@"`, "sh", holdfast, "put", "--config", d.Config, "--name", label, "--mirror", "mnt/node")
			cmd.Dir = dir
			return cmd.CombinedOutput()
		}
		if out, err := mirror(nights[0]); err != nil || len(d.named(done, "ls", label)) != 1 {
			t.Fatalf("%s: %v: %s", label, err, out)
		}
		var broken error
		out, err := mirror(nights[1])
		if left := d.named(done, "ls", label); err == nil && len(left) == 1 && left[0].Path == "LOG" {
			broken = errors.New(label + ": the mirror removed the disk's file, with exit 0: " + strings.TrimSpace(string(out)))
		}
		knownbug.Shows(t, "B5151", broken)
	}
}
