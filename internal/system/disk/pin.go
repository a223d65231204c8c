package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
)

// ErrGone means that a [Pinned] folder is no longer where it was. It says nothing of the
// files in it, which may be whole on a disk that has come loose.
var ErrGone = errors.New("the folder has gone or been replaced")

// Pinned is a [Dir] that stays on its disk. When a disk is unmounted, its paths lead to the
// disk beneath, and whatever is written there is hidden once it is mounted again. So every
// call checks where the path leads, and after one has failed with [ErrGone], all do.
//
// The folder may be erased or swapped for another on the same disk, and is then seen for what it has become.
// The folder above it is never made.
type Pinned struct {
	dir dir
	*pin
}

// pin is what a [Pinned] folder shares with those in it.
type pin struct {
	path, anchor string
	anchorInfo   fs.FileInfo
	diskInfo     fs.FileInfo // of something on the folder's disk
	gone         atomic.Pointer[error]
	required     atomic.Pointer[string] // see [Pinned.Require]
	seen         atomic.Bool            // it has been there
}

// Pin returns the folder at path, for as long as it is on the disk that it is on now and anchor
// names the same file. The caller must keep that file open, so that no other can take its identity.
func Pin(path, anchor string) (_ *Pinned, err error) {
	p := &Pinned{dir: dir{path: path, mode: os.O_RDWR, base: filepath.Dir(path), held: Hold(filepath.Dir(path))}, pin: &pin{path: path, anchor: anchor}}
	if p.anchorInfo, err = os.Stat(anchor); err != nil {
		return nil, err
	}
	if p.diskInfo, err = statOrParent(path); err != nil {
		return nil, fmt.Errorf("%w: %v", ErrGone, err)
	}
	return p, p.Check() // Windows reads a file's identity only when it is first compared.
}

// Sub returns a folder in this one, which goes when this one does.
func (p *Pinned) Sub(name string) *Pinned {
	return &Pinned{dir{path: p.dir.join(name), mode: os.O_RDWR, base: p.dir.base, held: p.dir.held}, p.pin}
}

// Parent returns [Hold] of the folder above this one.
func (p *Pinned) Parent() string { return p.dir.held }

// Path returns [Hold] of this folder, for code that takes a path and no [FS].
func (p *Pinned) Path() string {
	_ = p.checked(p.dir.make) // Whoever uses the path meets the error.
	return Hold(filepath.Join(p.dir.held, filepath.Base(p.path)))
}

// Require makes the folder count as gone if a folder in it goes, once a check has seen that.
func (p *Pinned) Require(name string) { p.required.Store(new(p.dir.join(name))) }

// statOrParent describes a folder, or the one in which it would be made. A link that leads nowhere is an error.
func statOrParent(path string) (fs.FileInfo, error) {
	info, err := os.Stat(path)
	if !IsMissing(err) {
		return info, err
	} else if _, notLink := os.Readlink(path); notLink == nil {
		return nil, err
	}
	return os.Stat(filepath.Dir(path))
}

// Check returns an [ErrGone] that says what has changed, or nil.
func (p *Pinned) Check() error {
	if gone := p.gone.Load(); gone != nil {
		return *gone
	}
	change := p.change()
	if change == nil {
		return nil
	}
	// The cause is not wrapped, or callers would take a missing disk for a missing file.
	p.gone.CompareAndSwap(nil, new(fmt.Errorf("%w: %v", ErrGone, change)))
	return *p.gone.Load()
}

func (p *Pinned) change() error {
	if now, err := os.Stat(p.anchor); IsLasting(err) {
		return err
	} else if err == nil && !os.SameFile(now, p.anchorInfo) {
		return fmt.Errorf("%s is another file now", p.anchor)
	}
	if now, err := statOrParent(p.path); IsLasting(err) {
		return err
	} else if err == nil && !sameDisk(now, p.diskInfo) {
		return fmt.Errorf("%s leads to another disk now", p.path)
	}
	if path, seen := p.required.Load(), p.seen.Load(); path != nil {
		if _, err := os.Stat(*path); err == nil {
			p.seen.Store(true)
		} else if seen && IsMissing(err) {
			return err
		}
	}
	return nil
}

// checked runs a step between two checks. The first keeps it off another disk, and
// the second voids its result if the disk went in between.
func (p *Pinned) checked(step func() error) error {
	if gone := p.Check(); gone != nil {
		return gone
	}
	return p.unlessGone(step())
}

func (p *Pinned) unlessGone(err error) error {
	if gone := p.Check(); gone != nil {
		return gone
	}
	return err
}

// adopt returns a file that has just been opened, if that was in the right folder.
func (p *Pinned) adopt(f File, err error) (File, error) {
	if err != nil {
		return nil, p.unlessGone(err)
	} else if gone := p.Check(); gone != nil {
		f.Close()
		return nil, gone
	}
	return pinnedFile{f, p}, nil
}

// Open implements [FS].
func (p *Pinned) Open(name string) (File, error) { return p.adopt(p.dir.Open(name)) }

// Create implements [FS].
func (p *Pinned) Create(name string) (File, error) {
	if gone := p.Check(); gone != nil {
		return nil, gone
	}
	return p.adopt(p.dir.Create(name))
}

// List implements [FS].
func (p *Pinned) List() (files map[string]int64, err error) {
	err = p.checked(func() error { files, err = p.dir.List(); return err })
	return files, err
}

// Free implements [FS].
func (p *Pinned) Free() (bytes int64, err error) {
	err = p.checked(func() error { bytes, err = p.dir.Free(); return err })
	return bytes, err
}

// Rename implements [FS].
func (p *Pinned) Rename(from, to string) error {
	return p.checked(func() error { return p.dir.Rename(from, to) })
}

// Remove implements [FS].
func (p *Pinned) Remove(name string) error {
	return p.checked(func() error { return p.dir.Remove(name) })
}

// Sync implements [FS].
func (p *Pinned) Sync() error { return p.checked(p.dir.Sync) }

// Uncache implements [FS].
func (p *Pinned) Uncache(name string) { p.dir.Uncache(name) }

type pinnedFile struct {
	File
	folder *Pinned
}

func (f pinnedFile) Linked() error {
	if err := f.File.Linked(); err != nil {
		return f.folder.unlessGone(err)
	}
	return nil
}
