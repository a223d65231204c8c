//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// B5203: the client's own marks were stored with the folder, and made each mirror of it a new version.
func TestTheFilesBesideAConfigAreNotStoredWithItsFolder(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4})
	files := fileTree{"block": "a block", "other/own.toml.marks": "only the name is alike"}
	dir := files.write(t)
	config := filepath.Join(dir, "own.toml")
	text, err := os.ReadFile(d.Config)
	check(t, err)
	check(t, os.WriteFile(config, text, 0o600))
	want(t, done, "put", "--config", config, "--name", "n", "--mirror", dir)
	if _, err := os.Stat(config + ".marks"); err != nil {
		t.Fatal(err)
	}
	check(t, os.WriteFile(filepath.Join(dir, ".own.toml.marks-123"), []byte("being saved by another command"), 0o600))
	want(t, done, "put", "--config", config, "--name", "n", "--mirror", dir)
	d.wantRestored("n", files)
}
