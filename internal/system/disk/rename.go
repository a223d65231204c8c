package disk

import (
	"errors"
	"io/fs"
	"os"
	"sync"
)

// lookThenRename keeps this process from taking a name between another look at it and the rename that follows.
var lookThenRename sync.Mutex

// RenameNew renames a file within root, but replaces nothing: its error matches
// [fs.ErrExist] if the name is taken. On a file system without hard links, such
// as FAT, it can only look first, so another process may still get in between.
// A crash may leave the file with both names.
func RenameNew(root *os.Root, from, to string) error {
	if err := root.Link(from, to); err == nil {
		return root.Remove(from)
	}
	lookThenRename.Lock()
	defer lookThenRename.Unlock()
	if _, err := root.Lstat(to); err == nil {
		return &fs.PathError{Op: "create", Path: to, Err: fs.ErrExist}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return root.Rename(from, to)
}
