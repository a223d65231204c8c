//go:build unix

package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// B947. Without its number, the user could not even go back to the version before.
func TestWithNoKeeperLsNamesAHighestVersionThatItCannotList(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, Deadline: time.Minute})
	d.named(done, "put", "--name", "blocks", fileTree{"a": strings.Repeat("a", 10_000)}.write(t))
	d.kill(d.Keepers()...)
	for _, host := range d.Hosts() {
		slots, err := d.Inspect(t.Context(), host)
		check(t, err)
		for _, slot := range slots {
			d.overwrite(host, load.File{CID: slot.CID}, slot.Index, 64)
		}
	}
	if got := want(t, unavailable, "ls", "blocks", "--config", d.Config); !strings.Contains(got.stderr.String(), `version 1 of "blocks"`) {
		t.Error(got)
	}
}

// B946.
func TestTheVersionThatPutPrintedNeedsNoKeeper(t *testing.T) {
	t.Parallel()
	d, files := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4, Deadline: time.Minute}), fileTree{"a": "1"}
	pinned := d.named(done, "put", "--name", "blocks", files.write(t))[1].Name + "@1"
	d.kill(d.Keepers()...)
	d.wantRestored(pinned, files)
	reply, err := http.Head(d.Gateway + "/names/" + pinned + "/a")
	check(t, err)
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		t.Error(reply.Status)
	}
}
