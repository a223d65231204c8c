package shelf

import (
	"fmt"
	"strings"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Usage is what a host's folder takes of its disk, by the file system's count.
type Usage struct {
	Shelves []group.ShelfID
	// Unreadable are those of them whose files cannot be opened, for a reason that will not pass.
	Unreadable []group.ShelfID
	Trashed    []group.ShelfID
	Total      int64 // bytes, the trash included
	Trash      int64
}

// Measure looks at a host's folder, running or not, and changes nothing.
func Measure(dataDir string) (u Usage, err error) {
	fsys := disk.ReadOnly(dataDir)
	files, err := fsys.List()
	if err != nil {
		return u, fmt.Errorf("list shelves: %w", err)
	}
	for name, size := range files {
		u.Total += size
		if id, ok := parseName(name); ok {
			u.Shelves = append(u.Shelves, id)
			if f, err := fsys.Open(name); err == nil {
				f.Close()
			} else if disk.IsLasting(err) && !disk.IsMissing(err) {
				u.Unreadable = append(u.Unreadable, id)
			}
		} else if isTrashName(name) {
			u.Trash += size
			if id, ok := parseTrashName(name); ok && strings.HasSuffix(name, trashSuffix) {
				u.Trashed = append(u.Trashed, id)
			}
		}
	}
	return u, nil
}

// OtherOwner returns a host that the labels in a folder name, if none of those that can be read names this one.
func OtherOwner(dataDir string, host identity.ID) (other identity.ID, ok bool) {
	fsys := disk.ReadOnly(dataDir)
	files, _ := fsys.List() // What cannot be read says nothing of its owner.
	for name := range files {
		id, isShelf := parseName(name)
		if strings.HasSuffix(name, trashSuffix) {
			id, isShelf = parseTrashName(name)
		}
		if !isShelf {
			continue
		}
		f, err := fsys.Open(name)
		if err != nil {
			continue
		}
		head, err := readHead(f, id)
		if f.Close(); err != nil {
			continue
		} else if head.Label.Host == host {
			return identity.ID{}, false
		}
		other, ok = head.Label.Host, true
	}
	return other, ok
}
