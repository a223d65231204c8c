package bulk

import (
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// CheckSpelling refuses a path by which a store could not recognise a file of [Store.Except]. Some disks that
// ignore case give a file another inode number for each spelling of its path. A list or a key that was named in
// another case would there be stored, and with [Store.Remove] deleted. It is not safe for concurrent use.
func (s *Store) CheckSpelling(path string) error {
	if s.folders.entries == nil {
		s.folders = newListings(os.ReadDir)
	}
	path, err := filepath.Abs(path)
	if resolved, unresolved := filepath.EvalSymlinks(path); unresolved == nil {
		path = resolved
	}
	for ; err == nil && filepath.Dir(path) != path; path = filepath.Dir(path) {
		if info, missing := os.Lstat(path); missing == nil && s.folders.misspelled(path, info) {
			err = rpc.Errorf(rpc.Usage, "this disk lists %s under another spelling: give it as its folder shows it", path)
		}
	}
	return err
}

// misspelled reports whether a path's folder lists its file only under another name and inode number.
// A name that no entry resembles is merely hidden, as that of ZFS's snapshots is.
func (l listings) misspelled(path string, info fs.FileInfo) (resembled bool) {
	entries := l.of(filepath.Dir(path))
	if entries[filepath.Base(path)] != nil {
		return false
	}
	for _, entry := range entries {
		if other, err := entry.Info(); err == nil && os.SameFile(info, other) {
			return false
		} else if err == nil && stampOf(other) == stampOf(info) {
			resembled = true
		}
	}
	return resembled
}
