//go:build unix

package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/config"
)

// B2308
func TestAHostThatStaysAfterAllLosesItsNote(t *testing.T) {
	n := newTestNetwork(t)
	leaver := config.NthDir(n.twoHosts(t), 0)
	n.run(leaver, "host leave --no-wait")
	n.check(config.WriteFile(leftNote(leaver), nil))
	n.run(leaver, "host leave --cancel")
	if _, err := os.Stat(leftNote(leaver)); err == nil {
		t.Error("it still counts as having left")
	}
}

func TestAHostThatIsNamedByALinkGetsItsNote(t *testing.T) {
	n := newTestNetwork(t)
	leaver, link := config.NthDir(n.twoHosts(t), 0), filepath.Join(t.TempDir(), "link")
	n.check(os.Symlink(leaver, link))
	n.check(noteLeft(link, true))
	_, err := os.Stat(leftNote(leaver))
	n.check(err)
}
