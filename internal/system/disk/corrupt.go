package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// A file whose inode is corrupt can be neither opened, removed nor renamed until the file system has been checked.
// A node that can do without the file goes round it.

// isCorrupt leaves out an I/O error, which may pass.
func isCorrupt(err error) bool {
	return IsLasting(err) && !IsMissing(err) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EIO)
}

// SoundPath returns where to keep a file or folder that can be made again. That is path, unless it or a file in it
// has been corrupt. Then it is path-2, and so on. The answer stays the same once the file system has been mended.
func SoundPath(path string) string {
	last := path
	for n := 2; ; n++ {
		next := fmt.Sprint(path, "-", n)
		if !isListed(next) {
			if hasCorruptFile(last) {
				return next
			}
			return last
		}
		last = next
	}
}

func isListed(path string) bool {
	entries, _ := os.ReadDir(filepath.Dir(path))
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == filepath.Base(path) })
}

func hasCorruptFile(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return isCorrupt(err) && isListed(path)
	}
	entries, err := os.ReadDir(path)
	return isCorrupt(err) || slices.ContainsFunc(entries, func(e fs.DirEntry) bool {
		_, err := os.Stat(filepath.Join(path, e.Name()))
		return isCorrupt(err)
	})
}

// Discard removes a folder. If a corrupt file is left in it, the folder is renamed instead.
func Discard(path string) error { return discard(path, os.RemoveAll) }

func discard(path string, removeAll func(string) error) error {
	err := removeAll(path)
	if isCorrupt(err) && os.Rename(path, fmt.Sprint(path, "-corrupt-", time.Now().UnixNano())) == nil {
		return nil
	}
	return err
}
