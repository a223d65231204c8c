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
	dir := files.write(t)
	d.named(done, "put", "--name", "blocks", dir)
	for _, host := range d.Hosts() { // as if that put had been killed just after its commit
		notes, err := filepath.Glob(filepath.Join(host.DataDir(), "*.commits"))
		check(t, err)
		check(t, os.Remove(notes[0]))
	}
	printed := d.named(done, "put", "--name", "blocks", dir)[1]
	pinned := fmt.Sprint(printed.Name, "@", printed.Version)
	d.kill(d.Keepers()...)
	d.wantRestored(pinned, files)
	reply, err := http.Head(d.Gateway + "/names/" + pinned + "/a")
	check(t, err)
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		t.Error(reply.Status)
	}
}
