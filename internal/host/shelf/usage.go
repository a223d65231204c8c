package shelf

import (
	"fmt"
	"strings"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Usage is what a host's folder takes of its disk, by the file system's count.
type Usage struct {
	Shelves []group.ShelfID
	Total   int64 // bytes, the trash included
	Trash   int64
}

// Measure looks at a host's folder, running or not, and changes nothing.
func Measure(dataDir string) (u Usage, err error) {
	files, err := disk.ReadOnly(dataDir).List()
	if err != nil {
		return u, fmt.Errorf("list shelves: %w", err)
	}
	for name, size := range files {
		u.Total += size
		if id, ok := parseName(name); ok {
			u.Shelves = append(u.Shelves, id)
		} else if strings.HasSuffix(name, trashSuffix) {
			u.Trash += size
		}
	}
	return u, nil
}
