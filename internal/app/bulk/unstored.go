package bulk

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// A folder has no line of its own that could say that it was stored after all, and the paths of its files do not show it either,
// since two folders that are stored into one list may both have a "sub". So a line of JSON tags the argument that it came from.

// folderTag stands for an argument of a store, and does not give away where that is.
func folderTag(path string) string {
	if whole, err := filepath.Abs(path); err == nil {
		path = whole
	}
	sum := merkle.Sum([]byte(path))
	return fmt.Sprintf("%x", sum[:6])
}

// origin ties a line to a folder.
type origin struct {
	Folder string `json:"folder,omitempty"` // the tag of the folder that a file was found in
	Unread string `json:"unread,omitempty"` // of a failure to list files: the tag, a slash, and how their paths would start
	// Last ends the lines of a run that could list all of the folder. So each of its files has a line, and no part of it is unread.
	Last bool `json:"last,omitempty"`
}

// unreported has the paths that have no line yet, for the tag of each folder that was listed whole.
type unreported map[string]map[string]bool

func unreportedOf(files []*entry) unreported {
	left := unreported{}
	for _, e := range files {
		if e.in == nil {
			continue
		} else if left[e.in.tag] == nil {
			left[e.in.tag] = map[string]bool{}
		}
		left[e.in.tag][e.name] = true
	}
	for _, e := range files {
		if e.full != nil {
			tag, _, _ := strings.Cut(e.full.origin.Unread, "/")
			delete(left, tag)
		}
	}
	return left
}

// isLast notes that a file gets its line, and reports whether that is the [origin.Last].
func (left unreported) isLast(u upload) bool {
	names, isWhole := left[u.origin.Folder]
	delete(names, u.name)
	return isWhole && len(names) == 0
}

// unstored has the failures of a list that no later line has made good.
type unstored struct {
	files   map[string]string // by path, its Unread if it has one
	folders map[string]string // by Unread, the path
}

// endFolder forgets what could not be read of a folder before a run that read all of it. That part may since be empty, or gone.
func (u unstored) endFolder(o origin) {
	if o.Last {
		maps.DeleteFunc(u.folders, func(unread, _ string) bool { return strings.HasPrefix(unread, o.Folder+"/") })
	}
}

func (u unstored) fail(item Item) {
	u.endFolder(item.origin)
	if u.files[item.Path] = item.origin.Unread; item.origin.Unread != "" {
		u.folders[item.origin.Unread] = item.Path
	}
}

func (u unstored) store(item Item) {
	u.endFolder(item.origin)
	delete(u.folders, u.files[item.Path]) // An argument that was missing has turned out to be a file.
	delete(u.files, item.Path)
	for rest := item.origin.Folder + "/" + item.Path; len(u.folders) > 0 && strings.Contains(rest, "/"); {
		rest = rest[:strings.LastIndex(rest, "/")]
		delete(u.folders, rest+"/")
	}
}

func (u unstored) paths() []string {
	paths := slices.Collect(maps.Values(u.folders))
	for path, unread := range u.files {
		if unread == "" {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
