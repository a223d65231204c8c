package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// The disk can go between a check and the step that follows it.
func TestANodesOwnFolderIsNeverMadeAgain(t *testing.T) {
	node := filepath.Join(t.TempDir(), "node")
	if err := os.Mkdir(node, 0o755); err != nil {
		t.Fatal(err)
	}
	data, err := Pin(filepath.Join(node, "data"), filepath.Dir(node))
	if err := errors.Join(err, os.Remove(node)); err != nil {
		t.Fatal(err)
	}
	for name, folder := range map[string]FS{"its own": Existing(node), "its data": data.dir, "a folder in that": data.Sub("shelves").dir} {
		_, created := folder.Create("file")
		_, measured := folder.Free()
		if _, err := os.Stat(node); created == nil || measured == nil || !IsMissing(err) {
			t.Fatalf("%s: a new file got %v, the free space %v, and the node's folder %v", name, created, measured, err)
		}
	}
}
