// Package disktest is a [disk.FS] in memory, which can lose power, fill up and
// fail. Killing a process cannot find a missing sync; this can.
package disktest

import (
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

const pageSize = 4096

// Op is the kind of a call on the disk.
type Op string

// The calls that a [Hook] sees. Write stands for all changes to a file's bytes,
// and Name for all changes to the folder.
const (
	Open    Op = "open"
	Read    Op = "read"
	Write   Op = "write"
	Sync    Op = "sync"
	Name    Op = "name"
	SyncDir Op = "sync folder"
)

// Hook runs before each call, outside all locks. Its error is the call's.
type Hook func(op Op) error

// FS is a folder in memory.
type FS struct {
	*state
	hook Hook
	bad  func(offset int64) bool
}

type state struct {
	mu       sync.Mutex // guards the hook too
	capacity int64
	names    folder
	history  []folder // as last synced, then after each change since
}

type folder map[string]*inode

// New returns an empty folder on a disk without limit.
func New() *FS { return from(folder{}) }

func from(names folder) *FS {
	return &FS{state: &state{capacity: math.MaxInt64 / 2, names: names, history: []folder{maps.Clone(names)}}}
}

// SetHook replaces the hook. Nil is none.
func (d *FS) SetHook(hook Hook) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hook = hook
}

// SetBadSectors has a read of any file fail with EIO if it begins at an offset that bad accepts. Nil is none.
func (d *FS) SetBadSectors(bad func(offset int64) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.bad = bad
}

// Unhooked returns the same folder without the hook, for an observer.
func (d *FS) Unhooked() *FS { return &FS{state: d.state} }

// SetCapacity sets the size of the disk.
func (d *FS) SetCapacity(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = bytes
}

// Crash returns what the disk would hold if the power failed now. With a nil
// rng it forgets all that was not synced. Otherwise the folder stops at any of
// its unsynced changes, and each unsynced page is old, new, torn or garbage.
func (d *FS) Crash(rng *rand.Rand) *FS {
	d.mu.Lock()
	defer d.mu.Unlock()
	names := d.history[0]
	if rng != nil {
		names = d.history[rng.IntN(len(d.history))]
	}
	after := folder{}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		after[name] = names[name].crash(rng)
	}
	return from(after)
}

// Clone returns a copy of the disk, with its unsynced changes still unsynced. It
// is what the next process finds after this one is killed.
func (d *FS) Clone() *FS {
	d.mu.Lock()
	defer d.mu.Unlock()
	copies := map[*inode]*inode{}
	clone := func(names folder) folder {
		cloned := folder{}
		for name, node := range names {
			if copies[node] == nil {
				copies[node] = &inode{now: node.now.clone(), synced: node.synced, version: node.version}
			}
			cloned[name] = copies[node]
		}
		return cloned
	}
	c := &FS{state: &state{capacity: d.capacity, names: clone(d.names)}}
	for _, names := range d.history {
		c.history = append(c.history, clone(names))
	}
	return c
}

// Versions returns a number for each file, which is another whenever its bytes may be.
func (d *FS) Versions() map[string]uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	versions := make(map[string]uint64, len(d.names))
	for name, node := range d.names {
		versions[name] = node.version
	}
	return versions
}

// lastVersion is shared, so that versions differ between a disk and its copies.
var lastVersion atomic.Uint64

// do runs the hook and then, unless that fails, f under the lock.
func (d *FS) do(op Op, f func() error) error {
	d.mu.Lock()
	hook := d.hook
	d.mu.Unlock()
	if hook != nil {
		if err := hook(op); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	err := f()
	if op == Name {
		d.history = append(d.history, maps.Clone(d.names))
	}
	return err
}

// Open implements [disk.FS].
func (d *FS) Open(name string) (f disk.File, err error) {
	err = d.do(Open, func() error {
		if d.names[name] == nil {
			return fs.ErrNotExist
		}
		f = &file{d, name, d.names[name]}
		return nil
	})
	return f, err
}

// Create implements [disk.FS].
func (d *FS) Create(name string) (f disk.File, err error) {
	err = d.do(Name, func() error {
		d.names[name] = &inode{now: content{pages: map[int64]*page{}}, version: lastVersion.Add(1)}
		f = &file{d, name, d.names[name]}
		return nil
	})
	return f, err
}

// List implements [disk.FS].
func (d *FS) List() (map[string]int64, error) {
	files := map[string]int64{}
	return files, d.do(Open, func() error {
		for name, node := range d.names {
			files[name] = node.allocated()
		}
		return nil
	})
}

// Rename implements [disk.FS].
func (d *FS) Rename(from, to string) error {
	return d.do(Name, func() error {
		if d.names[from] == nil {
			return fs.ErrNotExist
		}
		d.names[to] = d.names[from]
		delete(d.names, from)
		return nil
	})
}

// Remove implements [disk.FS].
func (d *FS) Remove(name string) error {
	return d.do(Name, func() error {
		if d.names[name] == nil {
			return fs.ErrNotExist
		}
		delete(d.names, name)
		return nil
	})
}

// Sync implements [disk.FS].
func (d *FS) Sync() error {
	return d.do(SyncDir, func() error {
		d.history = []folder{maps.Clone(d.names)}
		return nil
	})
}

// Uncache implements [disk.FS].
func (d *FS) Uncache(string) {}

// Free implements [disk.FS].
func (d *FS) Free() (int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(0, d.capacity-d.used()), nil
}

// Used returns the bytes that all files take.
func (d *FS) Used() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.used()
}

func (d *FS) used() (bytes int64) {
	for _, node := range d.names {
		bytes += node.allocated()
	}
	return bytes
}
