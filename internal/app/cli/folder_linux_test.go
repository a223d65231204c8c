package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

func TestANodeDoesNotStartWithoutItsDisk(t *testing.T) {
	for _, c := range []struct {
		name, point string
		files       []string
		refused     bool
	}{
		{"a new folder elsewhere", "other", nil, false},
		{"a folder on the disk", "mnt", nil, true},
		{"a folder that is the disk", "mnt/node", nil, true},
		{"data on a disk of its own", "mnt/node/data", []string{"lock"}, true},
		{"a folder that was copied off the disk, with its data erased", "mnt", []string{"lock"}, false},
		{"data that was copied off the disk", "mnt/node/data", []string{"lock", "data/memory"}, false},
	} {
		root := t.TempDir()
		dir, mounts := root+"/mnt/node", disk.Mounts{Table: root + "/fstab"}
		err := os.WriteFile(mounts.Table, []byte("/dev/sdb1 "+filepath.Join(root, c.point)+" ext4 nofail\n"), 0o644)
		for _, name := range c.files {
			err = errors.Join(err, disk.WriteFile(disk.Dir(filepath.Join(dir, filepath.Dir(name))), filepath.Base(name), nil))
		}
		if err != nil {
			t.Fatal(err)
		}
		err = makeFolder(dir, dir, mounts)
		if _, missing := os.Stat(dir); errors.Is(err, errUnmounted) != c.refused || (missing != nil) != (c.refused && c.files == nil) {
			t.Errorf("%s: got %v, and then %v", c.name, err, missing)
		}
	}
}

func TestAFolderThatGoesWhileItsNodeStartsIsNotMadeAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "node")
	err := inFolder(t.Context(), dir, identity.Network{}, slog.New(slog.DiscardHandler), nil, func(context.Context, *disk.Pinned) error { return nil })
	if !errors.Is(err, disk.ErrGone) {
		t.Errorf("the start ended with %v", err)
	}
	if _, err := hostKey(dir, identity.Network{}); err == nil {
		t.Error("the host got a new key")
	}
	if _, err := os.Stat(dir); err == nil {
		t.Error("the folder was made again")
	}
}
