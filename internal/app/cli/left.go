package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// leftNote returns the file which says that a host of a --count has handed over all its shelves. It lies beside the host's folder,
// so that the owner can delete that, and get no new host in its place.
func leftNote(dir string) string { return dir + ".left" }

// noteLeft writes or removes a host's note, if it is one of a --count.
func noteLeft(dir string, left bool) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	} else if parent, _ := config.LoadHost(filepath.Dir(dir)); parent.Count == 0 {
		return nil
	} else if left {
		return config.WriteFile(leftNote(dir), nil)
	}
	return disk.RemoveFile(disk.Existing(filepath.Dir(dir)), filepath.Base(leftNote(dir)))
}

// remainingDirs returns the folders of a --count, but for those whose hosts have left and been deleted.
func remainingDirs(dir string, settings config.Host) (dirs []string) {
	for i := range settings.Count {
		nth := config.NthDir(dir, i)
		if _, err := os.Stat(leftNote(nth)); err != nil || !isDeleted(nth, settings) {
			dirs = append(dirs, nth)
		}
	}
	return dirs
}

// isDeleted is false for a host whose disk fails or is not mounted, since that may still have shelves.
func isDeleted(dir string, settings config.Host) bool {
	_, err := os.Stat(config.KeyFile(dir))
	return errors.Is(err, fs.ErrNotExist) && checkMounted(dir, mountsOf(settings.Network)) == nil
}

func errAllLeft(dir string) error {
	return usagef("every host in %s has left: for new ones, delete %s", dir, leftNote(filepath.Join(dir, "*")))
}
