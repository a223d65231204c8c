package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
)

var format2Lists = []string{"rs.txt", "lanes.json", "lanes-open.txt"}

func TestANetworkOfTheSecondFormatGoesOnWorking(t *testing.T) {
	t.Parallel()
	r := unpackReleased(t, format2)
	stopKeepers, stopFirstHost := r.startKeepers(), start(t, "host", r.host(1))
	for i := 2; i <= releasedHosts; i++ {
		start(t, "host", r.host(i))
	}
	r.awaitStoring(releasedKeepers, releasedHosts)
	r.awaitProofs(format2Lists...)
	r.awaitFiles(format2Lists...)
	r.awaitNumberedVersions()
	for _, name := range []string{"resumed", "bucket"} {
		r.awaitRestore(name, "--config", r.config, "--name", name)
	}
	before(t, time.Now().Add(waitLimit), func() error {
		got := want(t, unavailable, "ls", "--json", "--config", r.config, "unresumed")
		if !strings.Contains(got.String(), "catalog_lost") {
			return fmt.Errorf("a name that was never resumed does not ask for that: %v", got)
		}
		return nil
	})
	operator{t, r.admin("alice.toml")}.tryPut(denied, someFiles(40, 3<<20))

	// A host joins by an old invitation, and the first host's slots are rebuilt under both codes.
	start(t, "host", r.host(releasedHosts+1), "--join", r.admin("invitation-university.txt"), "--listen", r.spareAddr)
	r.awaitStoring(releasedKeepers, releasedHosts+1)
	stopFirstHost()
	r.awaitProofs(format2Lists...)
	for _, name := range []string{"resumed", "bucket"} {
		r.awaitDone("verify", "--config", r.config, "--name", name)
	}

	// The resumed name goes on from its last number.
	r.awaitStoring(releasedKeepers, releasedHosts)
	check(t, os.CopyFS(r.originals("extended"), os.DirFS(r.originals("resumed"))))
	check(t, os.WriteFile(filepath.Join(r.originals("extended"), "newest"), []byte("after the upgrade"), 0o600))
	r.awaitDone("put", "--config", r.config, "--name", "resumed", r.originals("extended"))
	r.awaitRestore("extended", "--config", r.config, "--name", "resumed@1000002")

	// Everything is read with no keeper, and again from a catalog that is rebuilt from the shelves.
	stopKeepers()
	r.awaitFiles(format2Lists...)
	for i := 1; i <= releasedKeepers; i++ {
		check(t, os.RemoveAll(config.DataDir(r.keeper(i))))
	}
	r.startKeepers("--restored")
	r.awaitProofs(format2Lists...)
	r.awaitFiles(format2Lists...)
	r.awaitNumberedVersions()
}

// awaitNumberedVersions restores each version that the archive has the originals of.
func (r released) awaitNumberedVersions() {
	r.t.Helper()
	for version, folder := range map[string]string{"unresumed@1": "unresumed", "resumed@1": "resumed-1", "resumed@1000001": "resumed", "bucket@1000004": "bucket"} {
		r.awaitRestore(folder, "--config", r.config, "--name", version)
	}
}
