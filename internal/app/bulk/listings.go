package bulk

import (
	"io/fs"
	"path/filepath"
)

// stamp is what all the paths to one file have in common, on any disk. Different files may share one too.
type stamp struct{ size, modifiedNS int64 }

func stampOf(info fs.FileInfo) stamp { return stamp{info.Size(), info.ModTime().UnixNano()} }

// listings remembers the entries of the folders that it has read.
type listings struct {
	read    func(folder string) ([]fs.DirEntry, error)
	entries map[string]map[string]fs.DirEntry
}

func newListings(read func(folder string) ([]fs.DirEntry, error)) listings {
	return listings{read, map[string]map[string]fs.DirEntry{}}
}

// of returns a folder's entries by name, or as many as can be read.
func (l listings) of(folder string) map[string]fs.DirEntry {
	if l.entries[folder] == nil {
		l.entries[folder] = map[string]fs.DirEntry{}
		entries, _ := l.read(folder)
		for _, entry := range entries {
			l.entries[folder][entry.Name()] = entry
		}
	}
	return l.entries[folder]
}

// has reports whether every step of a relative path is spelled as its folder lists it, and none but the last is a link.
func (l listings) has(name string) bool {
	for step := name; step != "."; step = filepath.Dir(step) {
		if entry := l.of(filepath.Dir(step))[filepath.Base(step)]; entry == nil || step != name && !entry.IsDir() {
			return false
		}
	}
	return true
}
