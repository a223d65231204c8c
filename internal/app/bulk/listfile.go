package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// ListFile is a list on a disk, to which a store appends. It is not safe for
// concurrent use, but several programs may append to one file.
type ListFile struct {
	Info fs.FileInfo

	path string
	file *os.File
	lead string // ends the last line, if that is unfinished
	err  error  // the first failure; see Append
}

// OpenListFile opens the list at path, or makes it.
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
		first, end := [1]byte{}, make([]byte, min(size, maxLine))
		if _, err := l.file.ReadAt(first[:], 0); err != nil {
			return err
		} else if first[0] >= 0xfe { // of a byte-order mark
			return rpc.Errorf(rpc.Usage, "%s is in UTF-16, so lines in UTF-8 cannot be added: save it as UTF-8, and run this again", l.path)
		} else if _, err := l.file.ReadAt(end, size-int64(len(end))); err != nil {
			return err
		} else if last := string(end[bytes.LastIndexByte(end, '\n')+1:]); !mayBeCutLine(last) {
			return rpc.Errorf(rpc.Usage, "%s does not end as a list does, so nothing is added to it: give --list another file, or mend its last line", l.path)
		} else if last != "" {
			l.lead = cutMark + "\n"
		}
	}
	target, err := filepath.EvalSymlinks(l.path)
	if err != nil {
		return err
	}
	return syncFolder(filepath.Dir(target))
}

// mayBeCutLine reports whether some text could be the start of a line of a list.
func mayBeCutLine(text string) bool {
	text = strings.TrimPrefix(unmarked(strings.TrimLeft(text, " \t")), `\`)
	return slices.ContainsFunc([]string{"bafkr4", `{"path":"`}, func(start string) bool { return strings.HasPrefix(text, start) || strings.HasPrefix(start, text) })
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
		n, err := l.file.WriteString(l.lead + line + "\n")
		if n -= len(l.lead); err != nil && n > 0 {
			l.erase(line[:n])
		}
		l.lead = ""
		return err
	})
}

// erase turns the start of a line, which has just been written, into a blank line. It does not
// truncate, since another program may have appended meanwhile. If it fails, the next run adds a [cutMark].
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
