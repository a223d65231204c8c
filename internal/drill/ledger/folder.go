package ledger

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Folder is where a host keeps its shelves. Only its one ledger may call Look and Wait.
type Folder interface {
	FS() disk.FS
	// Shelves returns the names of the shelves' files in order, or none if it cannot. It is cheap.
	Shelves() []string
	// Look returns the shelves' files, the trash included, with what has become of each
	// since the last look. It may know a later time than that, until which nothing had changed.
	Look() (files map[string]Change, unchanged record.Time, err error)
	// Wait returns when it is time for another look, or ctx has ended.
	Wait(ctx context.Context)
}

// Change is what has become of a file.
type Change int

// The changes.
const (
	Unchanged Change = iota
	Changing         // it will be reported as Changed once it has settled
	Changed
)

// IsShelf reports whether a file is a shelf. The trash is left out.
func IsShelf(name string) bool { return strings.HasSuffix(name, ".shelf") }

// IsTrash reports whether a file is a shelf in the trash.
func IsTrash(name string) bool { return strings.HasSuffix(name, ".trash") }

// ListShelves is [Folder.Shelves], read afresh.
func ListShelves(fsys disk.FS) []string {
	files, _ := fsys.List()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return !IsShelf(name) })
}

const (
	// sweepEvery is how finely the ledger of a real folder tells time.
	sweepEvery = 200 * time.Millisecond
	// settleTime is how long after a change a shelf is still read at every
	// sweep. A file's time stamp is coarse, and is set before the bytes are.
	settleTime = 500 * time.Millisecond
)

// Dir returns the folder at a path. It goes by the files' time stamps.
func Dir(path string) Folder { return &dir{path: path} }

type dir struct {
	path  string
	files map[string]stamp

	mu     sync.Mutex
	listed time.Time // the folder's time stamp when names was read
	names  []string
}

type stamp struct {
	info    fs.FileInfo
	changed time.Time
	settled bool
}

func (d *dir) FS() disk.FS { return disk.Dir(d.path) }

func (d *dir) Shelves() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if info, err := os.Stat(d.path); err == nil && !info.ModTime().Equal(d.listed) {
		d.listed, d.names = info.ModTime(), ListShelves(d.FS())
	}
	return d.names
}

func (d *dir) Wait(ctx context.Context) { load.Sleep(ctx, sweepEvery) }

func (d *dir) Look() (map[string]Change, record.Time, error) {
	entries, err := os.ReadDir(d.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	files, changes := map[string]stamp{}, map[string]Change{}
	for _, entry := range entries {
		name := entry.Name()
		if !IsShelf(name) && !IsTrash(name) {
			continue
		}
		info, err := os.Stat(filepath.Join(d.path, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, 0, err
		}
		files[name], changes[name] = d.files[name].next(info)
	}
	d.files = files
	return changes, 0, nil
}

func (s stamp) next(info fs.FileInfo) (stamp, Change) {
	switch {
	case s.info == nil || !os.SameFile(info, s.info) || info.Size() != s.info.Size() || !info.ModTime().Equal(s.info.ModTime()):
		return stamp{info: info, changed: time.Now()}, Changing
	case s.settled:
		return s, Unchanged
	case time.Since(s.changed) <= settleTime:
		return s, Changing
	}
	s.settled = true
	return s, Changed
}
