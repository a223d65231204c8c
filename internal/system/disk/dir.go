package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Dir returns the folder at path, which is made when a file is first created.
// It goes by that path every time, wherever the path has come to lead. A node
// that must not write to another disk uses [Pin].
func Dir(path string) FS { return dir{path: path, mode: os.O_RDWR} }

// Existing is like [Dir], but the folder is never made.
func Existing(path string) FS { return dir{path: path, mode: os.O_RDWR, base: path} }

// ReadOnly is like [Dir], but its files cannot be written.
func ReadOnly(path string) FS { return dir{path: path, mode: os.O_RDONLY} }

type dir struct {
	path string
	mode int
	base string // if set, this folder or one above it, which is never made
	held string // if set, [Hold] of base, in which alone folders are made
}

// make makes the folder, and those between it and its base.
func (d dir) make() error {
	if d.held == "" {
		return makeBelow(d.base, d.path)
	}
	below, err := filepath.Rel(d.base, d.path)
	if err != nil {
		return err
	}
	return ShownError(makeBelow(d.held, filepath.Join(d.held, below)))
}

func (d dir) join(name string) string { return filepath.Join(d.path, name) }

func (d dir) Open(name string) (File, error) {
	f, err := d.open(name, d.mode)
	if errors.Is(err, fs.ErrPermission) || IsReadOnly(err) {
		// A failing disk is often remounted read-only, and can still serve.
		f, err = d.open(name, os.O_RDONLY)
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (d dir) Create(name string) (File, error) {
	if err := d.make(); err != nil {
		return nil, err
	}
	f, err := d.open(name, d.mode|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return nil, err
	}
	makeSparse(f.File)
	return f, nil
}

func (d dir) open(name string, flag int) (*file, error) {
	if filepath.Base(name) != name || !filepath.IsLocal(name) {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrInvalid}
	}
	path := d.join(name)
	f, err := openConfined(path, flag)
	if err != nil {
		return nil, err
	}
	return &file{f, path}, nil
}

// MakeDir makes a folder and those above it, durably.
func MakeDir(path string) error { return makeBelow("", path) }

// makeBelow is [MakeDir], but fails if it would have to make base.
func makeBelow(base, path string) error {
	_, err := os.Stat(path)
	parent := filepath.Dir(path)
	if !IsMissing(err) || parent == path || path == base {
		return err
	}
	if err := makeBelow(base, parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDir(parent)
}

func (d dir) List() (map[string]int64, error) {
	entries, err := os.ReadDir(d.path)
	if err != nil && !IsMissing(err) {
		return nil, err
	}
	files := make(map[string]int64, len(entries))
	for _, e := range entries {
		if e.IsDir() {
			continue
		}
		if info, err := e.Info(); err == nil {
			files[e.Name()] = allocated(d.join(e.Name()), info)
		} else if !IsMissing(err) {
			files[e.Name()] = 0 // Whoever opens it will meet the error.
		}
	}
	return files, nil
}

func (d dir) Rename(from, to string) error { return os.Rename(d.join(from), d.join(to)) }
func (d dir) Remove(name string) error     { return os.Remove(d.join(name)) }
func (d dir) Sync() error                  { return SyncDir(d.path) }

func (d dir) Free() (int64, error) {
	if err := d.make(); err != nil {
		return 0, err
	}
	return freeSpace(d.path)
}

func (d dir) Uncache(name string) {
	if f, err := d.open(name, os.O_RDONLY); err == nil {
		uncache(f.File)
		f.Close()
	}
}

type file struct {
	*os.File
	path string
}

func (f *file) Punch(off, n int64) error {
	info, err := f.Stat()
	if err != nil || n <= 0 || off >= info.Size() {
		return err
	}
	if err := punch(f.File, off, n); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	// Without holes the space stays taken, but the bytes must still go.
	zeros := make([]byte, 64<<10)
	for end := min(off+n, info.Size()); off < end; off += int64(len(zeros)) {
		if _, err := f.WriteAt(zeros[:min(end-off, int64(len(zeros)))], off); err != nil {
			return err
		}
	}
	return nil
}

func (f *file) NextData(off int64) (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	} else if off >= info.Size() {
		return 0, io.EOF
	}
	return nextData(f.File, off)
}

func (f *file) StartSync(off, n int64) { startSync(f.File, off, n) }

func (f *file) Extend(size int64) { extend(f.File, size) }

func (f *file) Scatter() { scatter(f.File) }

func (f *file) Prefetch(off, n int64) { prefetch(f.File, off, n) }

func (f *file) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *file) Allocated() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return allocated(f.path, info), nil
}

func (f *file) Linked() error {
	open, err := f.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(f.path)
	if err == nil && !os.SameFile(open, named) {
		return fs.ErrNotExist
	}
	return err
}

// FreeAt returns the bytes that are free on the file system that has a path.
func FreeAt(path string) (int64, error) { return freeSpace(path) }
