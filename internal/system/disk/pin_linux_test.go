package disk_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Only root can unmount a disk, so these tests change where a path leads by other means.
func TestAPinnedFolderThatHasGoneTakesNoWritesAndCallsNoFileMissing(t *testing.T) {
	for name, lose := range map[string]func(node string) error{
		"gone":    func(node string) error { return os.Rename(node, node+".away") },
		"emptied": func(node string) error { return errors.Join(os.Rename(node, node+".away"), os.Mkdir(node, 0o755)) },
		"replaced": func(node string) error {
			return errors.Join(os.Rename(node, node+".away"), os.CopyFS(node, os.DirFS(node+".away")))
		},
		"its data's link leads nowhere": func(node string) error { return os.Rename(node+"/usb", node+"/away") },
		"its data is on another disk": func(node string) error {
			return errors.Join(os.Remove(node+"/data"), os.Symlink("/proc", node+"/data"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, data := pinned(t)
			check(t, disk.WriteFile(data, "old", nil))
			open, err := data.Open("old")
			check(t, err)
			defer open.Close()

			check(t, lose(node))
			before, _ := filepath.Glob(node + "/*")
			_, created := data.Create("new")
			_, opened := data.Open("old")
			_, listed := data.List()
			_, measured := data.Free()
			for i, err := range []error{created, opened, listed, measured, open.Linked(), data.Rename("old", "new"), data.Remove("old"), data.Sync()} {
				if !errors.Is(err, disk.ErrGone) || disk.IsMissing(err) {
					t.Errorf("call %d gave %v", i, err)
				}
			}
			after, _ := filepath.Glob(node + "/*")
			if _, err := os.Stat(node + "/data/new"); err == nil || len(after) != len(before) {
				t.Errorf("something was written: %v", after)
			}
		})
	}
}

func TestAPinnedFolderThatIsErasedOnItsDiskIsEmpty(t *testing.T) {
	node, data := pinned(t)
	check(t, disk.WriteFile(data, "old", nil))
	check(t, os.RemoveAll(node+"/data"))
	if _, err := data.Open("old"); !disk.IsMissing(err) {
		t.Errorf("an erased file gave %v", err)
	}
	check(t, disk.WriteFile(data, "new", nil))
}

// pinned returns a node's folder, whose data is a link.
func pinned(t *testing.T) (node string, _ *disk.Pinned) {
	node = filepath.Join(t.TempDir(), "node")
	check(t, errors.Join(os.MkdirAll(node+"/usb", 0o755), os.Symlink("usb", node+"/data")))
	lock, err := os.Create(node + "/lock")
	check(t, err)
	t.Cleanup(func() { lock.Close() })
	data, err := disk.Pin(node+"/data", lock.Name())
	check(t, err)
	return node, data
}
