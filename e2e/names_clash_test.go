//go:build unix

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

func TestAllThatANameTakesCanBeRestored(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4})
	d.named(done, "put", "--name", "n", fileTree{"file": "1", "folder/x": "2"}.write(t))
	large := strings.Repeat("large", 100_000)
	dir := fileTree{"file/deep/x": "3", "folder": large, "good": "4"}.write(t)
	d.named(usage, "put", "--name", "n", "--remove", "--min-age", "0s", dir)
	fileTree{"file/deep/x": "3", "folder": large}.wantIn(t, dir)
	d.named(usage, "put", "--name", "n/both", "-", dir)
	d.named(usage, "put", "--name", "n/slash/", "-")
	d.named(usage, "put", "--name", "n/"+strings.Repeat("a", 256), "-")
	d.wantRestored("n", fileTree{"file": "1", "folder/x": "2", "good": "4"})

	deep := strings.Repeat(strings.Repeat("a", 199)+"/", 20)
	d.named(usage, "put", "--name", "long/"+deep, fileTree{"fits": "1", strings.Repeat("b", 97): "2"}.write(t))
	if got := d.named(done, "ls", "long"); len(got) != 1 || got[0].Path != deep+"fits" {
		t.Errorf("beside a path that is too long, the name got %d files", len(got))
	}

	// S3 can make these, as `put` once did.
	c, err := client.Open(d.Config)
	check(t, err)
	defer c.Close()
	name, err := c.OpenName("n")
	check(t, err)
	for _, key := range []string{"file/x", "file.~1~", "folder/x/y", "folder"} {
		content, err := c.Upload(t.Context(), strings.NewReader(key))
		check(t, err)
		_, err = name.Apply(t.Context(), client.Change{Object: client.Object{Key: key, Content: content}})
		check(t, err)
	}
	d.named(done, "put", "--name", "n", fileTree{"file/x": "replaced"}.write(t))
	d.wantRestored("n", fileTree{
		"file/x": "replaced", "file.~1~": "file.~1~", "file.~2~": "1", "good": "4",
		"folder": "folder", "folder.~1~/x/y": "folder/x/y", "folder.~1~/x.~1~": "2",
	})
}

// B2402
func TestASecondPutDoesNotGiveANamesPathToTheFileThatWasRefusedIt(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4})
	a, b := fileTree{"x": "a", "y": "1"}.write(t), fileTree{"x": "b"}.write(t)
	for range 2 {
		d.named(usage, "put", "--name", "n", "--remove", "--min-age", "0s", a, b)
	}
	fileTree{"x": "a"}.wantIn(t, a)
	fileTree{"x": "b"}.wantIn(t, b)
	d.wantRestored("n", fileTree{"x": "a", "y": "1"})
}

// B2403
func TestAListFromVerifyGivesNoFileTheBytesOfItsPack(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, Keepers: 1, K: 2, N: 4})
	small, large := strings.Repeat("small", 20_000), strings.Repeat("large", 100_000)
	d.named(done, "put", "--name", "n", fileTree{"1": small + "1", "2": small + "2", "3": small + "3", "large": large}.write(t))
	list := filepath.Join(t.TempDir(), "list")
	for _, of := range []string{"--name=n", "--list=" + list} {
		out, err := exec.CommandContext(t.Context(), holdfast, "verify", "--config", d.Config, "--json", of).Output()
		check(t, err)
		check(t, os.WriteFile(list, out, 0o600))
		into := t.TempDir()
		d.named(usage, "get", "--list", list, "--into", into)
		fileTree{"large": large}.wantIn(t, into)
	}

	into := t.TempDir()
	report, _ := exec.CommandContext(t.Context(), holdfast, "get", "--config", d.Config, "--json", "--list", list, "--into", into).Output()
	check(t, os.WriteFile(list, report, 0o600))
	d.named(usage, "get", "--list", list, "--into", into)
	fileTree{"large": large}.wantIn(t, into)
}
