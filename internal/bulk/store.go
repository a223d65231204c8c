package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Stdin is the path that stands for standard input.
const Stdin = "-"

// Sink is what a store needs of a client.
type Sink interface {
	PutFile(ctx context.Context, path string, opts ...client.PutOption) (client.ContentID, int64, error)
	PutStream(ctx context.Context, r io.Reader, opts ...client.PutOption) (client.ContentID, int64, error)
}

// Store is a job that stores files and folders.
type Store struct {
	Sink  Sink
	Stdin io.Reader
	// Remove deletes each file once it is acknowledged and reported.
	Remove bool
	// Report is told of each file, one at a time. If it fails, the content ID is
	// on no record, so the file is not removed. A file that cannot be removed is
	// reported a second time, with the reason.
	Report func(Result) error
	// Skipped is told of what in a folder is not stored: links, devices, and Except.
	Skipped func(path string)
	// Except is a file to pass over in folders: the one that Report writes to.
	Except   fs.FileInfo
	Progress Progress

	reporting sync.Mutex
}

type upload struct {
	path  string // to open
	name  string // to report
	err   error  // that makes it pointless to try
	tally *tally
}

// Run stores everything at paths. What ctx cuts short is reported as failed.
func (s *Store) Run(ctx context.Context, paths []string) {
	var uploads []upload
	for _, path := range paths {
		uploads = append(uploads, s.expand(ctx, path)...)
	}
	window := newWindow()
	each(uploads, widest, func(u upload) {
		defer u.tally.finish()
		result := Result{Path: u.name, Err: u.err}
		if u.err == nil {
			result.Err = window.through(func() (err error) {
				result.CID, result.Size, err = s.put(ctx, u)
				return err
			})
		}
		if s.report(result) != nil || result.Err != nil || !s.Remove || u.path == Stdin {
			return
		}
		if result.Err = remove(ctx, u.path, result.CID); result.Err != nil {
			_ = s.report(result) // The file is still there, so nothing hangs on it.
		}
	})
}

// expand returns the files that an argument stands for.
func (s *Store) expand(ctx context.Context, path string) []upload {
	if path == Stdin {
		return []upload{{path: path, name: path, tally: s.Progress.add()}}
	}
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = wire.Errorf(wire.Usage, "there is no such file or folder")
	}
	if err != nil || !info.IsDir() {
		return []upload{s.upload(path, filepath.ToSlash(path), info, err)}
	}
	var uploads []upload
	var walk func(folder, prefix string)
	walk = func(folder, prefix string) {
		entries, err := os.ReadDir(folder)
		if err = errors.Join(err, ctx.Err()); err != nil {
			uploads = append(uploads, s.upload(folder, prefix+".", nil, err))
			return
		}
		for _, entry := range entries {
			path, name := filepath.Join(folder, entry.Name()), prefix+entry.Name()
			switch info, err := entry.Info(); {
			case entry.IsDir():
				walk(path, name+"/")
			case err == nil && (!info.Mode().IsRegular() || os.SameFile(info, s.Except)):
				s.Skipped(path)
			default:
				// A file called "-" is not standard input.
				uploads = append(uploads, s.upload(folder+string(filepath.Separator)+entry.Name(), name, info, err))
			}
		}
	}
	walk(path, "")
	return uploads
}

func (s *Store) upload(path, name string, info fs.FileInfo, err error) upload {
	u := upload{path, name, err, s.Progress.add()}
	if err == nil {
		u.tally.setSize(info.Size())
	}
	return u
}

func (s *Store) put(ctx context.Context, u upload) (client.ContentID, int64, error) {
	progress := client.WithProgress(func(done, size int64) {
		u.tally.setSize(size)
		u.tally.moveTo(done)
	})
	if u.path == Stdin {
		return s.Sink.PutStream(ctx, interruptible(ctx, s.Stdin), progress)
	}
	return s.Sink.PutFile(ctx, u.path, progress)
}

// interruptible returns a reader that ends with ctx even while r blocks, as a
// quiet standard input does.
func interruptible(ctx context.Context, r io.Reader) io.Reader {
	pipe, w := io.Pipe()
	stop := context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })
	go func() {
		defer stop()
		_, err := io.Copy(w, r)
		w.CloseWithError(err)
	}()
	return pipe
}

func (s *Store) report(r Result) error {
	s.reporting.Lock()
	defer s.reporting.Unlock()
	return s.Report(r)
}

// remove deletes the file at path if it still is what was acknowledged. Times
// can be coarse or set back, so it reads the file again to be sure.
func remove(ctx context.Context, path string, cid client.ContentID) error {
	before, err := os.Lstat(path)
	if err != nil {
		return fmt.Errorf("stored, but not removed: %w", err)
	}
	if !before.Mode().IsRegular() {
		return errors.New("stored, but not removed: it is not a regular file")
	}
	f, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("stored, but not removed: %w", err)
	}
	_, same := holds(ctx, f, cid)
	f.Close()
	if ctx.Err() != nil {
		return fmt.Errorf("stored, but not removed: %w", ctx.Err())
	}
	after, err := os.Lstat(path)
	if !same || err != nil || !os.SameFile(before, after) || after.Size() != before.Size() || !after.ModTime().Equal(before.ModTime()) {
		return errors.New("not removed, since it has changed after it was stored: store it again")
	}
	if err := os.Remove(path); err != nil {
		return fmt.Errorf("stored, but not removed: %w", err)
	}
	return nil
}
