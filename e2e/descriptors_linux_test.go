package e2e

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// B2287
func TestANamesFilesAreRemovedUnderALowLimitOnDescriptors(t *testing.T) {
	t.Parallel()
	d, files := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4}), fileTree{}
	for i := range 300 {
		files[fmt.Sprint("a/b/", i)] = fmt.Sprint(i)
	}
	dir := files.write(t)
	put := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n 40 && exec "$@"`, "sh", holdfast, "put", "--config", d.Config, "--name", "n", "--remove", "--min-age", "0s", dir)
	if out, err := put.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out[max(0, len(out)-500):])
	}
	fileTree{}.wantIn(t, dir)
}
