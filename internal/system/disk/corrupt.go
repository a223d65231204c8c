package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A file whose inode is corrupt can be neither opened, removed nor renamed until the file system has been checked.
// A node that can do without the file goes round it.

// isCorrupt leaves out an I/O error, and those of a disk or a network mount that is away, which may pass.
func isCorrupt(err error) bool {
	return IsLasting(err) && !IsMissing(err) && !isAny(err, []error{fs.ErrPermission, syscall.EIO, syscall.ENOTCONN, syscall.ESTALE, syscall.ENODEV, syscall.EHOSTDOWN})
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

func isCorruptAt(path string) bool {
	info, err := os.Stat(path)
	if err == nil && info.IsDir() {
		_, err = os.ReadDir(path)
	}
	return isCorrupt(err) && isListed(path)
}

func hasCorruptFile(path string) bool {
	entries, _ := os.ReadDir(path)
	return isCorruptAt(path) || slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return isCorruptAt(filepath.Join(path, e.Name())) })
}

// LatestFolder returns path, or the last folder that [Renew] has made in its place.
func LatestFolder(path string) string {
	last, _ := renewals(path)
	return last
}

// renewals goes by the highest number, since the admin may have deleted any folder before that.
func renewals(path string) (last, next string) {
	last, highest := path, 1
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, e := range entries {
		number, isRenewal := strings.CutPrefix(e.Name(), filepath.Base(path)+"-anew-")
		if n, err := strconv.Atoi(number); isRenewal && err == nil && n > highest {
			last, highest = path+"-anew-"+number, n
		}
	}
	return last, fmt.Sprint(path, "-anew-", highest+1)
}

// Renew makes an empty [LatestFolder] if the last one is corrupt, or has a corrupt file of some name.
func Renew(path, name string) error {
	last, next := renewals(path)
	if !isCorruptAt(last) && !isCorruptAt(filepath.Join(last, name)) {
		return nil
	} else if err := os.Mkdir(next, 0o700); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// Weed takes the corrupt files out of a folder, by renaming it and moving the others back. A crash meanwhile leaves some of those behind too.
func Weed(dir string) error {
	entries, _ := os.ReadDir(dir)
	sound := slices.DeleteFunc(slices.Clone(entries), func(e fs.DirEntry) bool { return isCorruptAt(filepath.Join(dir, e.Name())) })
	if len(sound) == len(entries) {
		return nil
	}
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return err
	}
	aside := corruptName(dir)
	if err := os.Rename(dir, aside); err != nil {
		return err
	}
	err = os.Mkdir(dir, 0o700)
	for _, e := range sound {
		err = errors.Join(err, os.Rename(filepath.Join(aside, e.Name()), filepath.Join(dir, e.Name())))
	}
	return errors.Join(err, SyncDir(dir), SyncDir(filepath.Dir(dir)))
}

func corruptName(path string) string { return fmt.Sprint(path, "-corrupt-", time.Now().UnixNano()) }

// Discard removes a folder. If a corrupt file is left in it, the folder is renamed instead.
func Discard(path string) error { return discard(path, os.RemoveAll) }

func discard(path string, removeAll func(string) error) error {
	err := removeAll(path)
	if isCorrupt(err) && os.Rename(path, corruptName(path)) == nil {
		return nil
	}
	return err
}
