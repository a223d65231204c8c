package bulk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// ListFile is a list on a disk, to which a store appends. It is not safe for
// concurrent use, but several programs may append to one file.
type ListFile struct {
	Info fs.FileInfo

	path string
	file *os.File
	err  error // the first failure; see Append
}

// OpenListFile opens the list at path, or makes it. It refuses one whose last
// line is unfinished, since the next line would be joined to it.
func OpenListFile(path string) (*ListFile, error) { return openListFile(path, os.O_CREATE) }

// TryListFile is [OpenListFile] for a dry run. It returns nil for a list that has yet to be made.
func TryListFile(path string) (*ListFile, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(filepath.Dir(path)); err == nil {
			return nil, nil
		}
	}
	return openListFile(path, 0)
}

func openListFile(path string, create int) (*ListFile, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|create, 0o666)
	if err != nil {
		return nil, rpc.Errorf(rpc.Usage, "%v; give --list a file that you can write to", err)
	}
	l := &ListFile{path: path, file: f}
	if err := l.prepare(); err != nil {
		f.Close()
		return nil, err
	}
	return l, nil
}

func (l *ListFile) prepare() (err error) {
	if l.Info, err = l.file.Stat(); err != nil {
		return err
	} else if !l.Info.Mode().IsRegular() {
		return rpc.Errorf(rpc.Usage, "the list %s must be an ordinary file", l.path)
	}
	if size := l.Info.Size(); size > 0 {
		var first, last [1]byte
		if _, err := l.file.ReadAt(first[:], 0); err != nil {
			return err
		} else if first[0] >= 0xfe { // of a byte-order mark
			return rpc.Errorf(rpc.Usage, "%s is in UTF-16, so lines in UTF-8 cannot be added: save it as UTF-8, and run this again", l.path)
		} else if _, err := l.file.ReadAt(last[:], size-1); err != nil {
			return err
		} else if last[0] != '\n' {
			return rpc.Errorf(rpc.Usage, "the last line of %s has no line break, so it may be cut short: finish or delete it, and run this again", l.path)
		}
	}
	target, err := filepath.EvalSymlinks(l.path)
	if err != nil {
		return err
	}
	return syncFolder(filepath.Dir(target))
}

// Read returns what the list said when it was opened.
func (l *ListFile) Read() (List, error) {
	return ReadList(io.NewSectionReader(l.file, 0, l.Info.Size()))
}

// end returns an offset before any line that is still to be added. It may be called concurrently.
func (l *ListFile) end() int64 {
	if now, err := l.file.Stat(); err == nil {
		return now.Size()
	}
	return l.Info.Size()
}

func (l *ListFile) readFrom(offset int64) (List, error) {
	return ReadList(io.NewSectionReader(l.file, offset, max(l.end()-offset, 0)))
}

// Append adds a line. After one failure the list takes no more: a failed write may
// have left half a line that could not be erased, and a failed sync may have lost earlier ones.
func (l *ListFile) Append(line string) error {
	return l.attempt(func() error {
		n, err := l.file.WriteString(line + "\n")
		if err != nil && n > 0 {
			l.erase(line[:n])
		}
		return err
	})
}

// erase turns the start of a line, which has just been written, into a blank line. It does not
// truncate, since another program may have appended meanwhile. If it fails, [OpenListFile] refuses the list.
func (l *ListFile) erase(start string) {
	end, err := l.file.Seek(0, io.SeekCurrent)
	if err != nil {
		return
	}
	f, err := os.OpenFile(l.path, os.O_RDWR, 0) // The other descriptor can only append.
	if err != nil {
		return
	}
	defer f.Close()
	found, at := make([]byte, len(start)), end-int64(len(start))
	if _, err := f.ReadAt(found, at); err == nil && string(found) == start {
		_, _ = f.WriteAt(fmt.Appendf(nil, "%*s", len(start), "\n"), at)
	}
}

// Sync makes the lines so far durable, under the list's name.
func (l *ListFile) Sync() error {
	return l.attempt(func() error {
		if err := l.file.Sync(); err != nil {
			return err
		}
		if named, err := os.Stat(l.path); err != nil || !os.SameFile(named, l.Info) {
			return errors.New("it has been moved, replaced or deleted")
		}
		return nil
	})
}

func (l *ListFile) attempt(do func() error) error {
	if l.err == nil {
		if err := do(); err != nil {
			l.err = fmt.Errorf("write to the list %s: %w", l.path, err)
		}
	}
	return l.err
}

// Close closes the list. It does not sync it.
func (l *ListFile) Close() error { return l.file.Close() }
