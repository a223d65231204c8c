package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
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
	// MinAge is how long a file must have been unchanged, if it is to be removed.
	// A younger one, or one that is open for writing, is not stored either.
	MinAge time.Duration
	// Report is told of each file, one at a time. If it fails, the content ID is
	// on no record, so the file is not removed. A file that cannot be removed is
	// reported a second time, with the reason.
	Report func(Result) error
	// Skipped is told of what is not stored: links and devices in folders, and Except.
	Skipped func(path string)
	// Except is the files to pass over: those that Report writes to, and the config.
	Except   []fs.FileInfo
	Progress Progress

	reporting sync.Mutex
}

type upload struct {
	path  string // to open
	name  string // to report
	info  fs.FileInfo
	err   error // that makes it pointless to try
	tally *tally
}

// Run stores everything at paths. What ctx cuts short is reported as failed.
func (s *Store) Run(ctx context.Context, paths []string) {
	var uploads []upload
	for _, path := range paths {
		uploads = append(uploads, s.expand(ctx, path)...)
	}
	window := newWindow()
	each(distinct(uploads), widest, func(u upload) {
		defer u.tally.finish()
		result, removing := Result{Path: u.name, Err: u.err}, s.Remove && u.path != Stdin
		if result.Err == nil && removing {
			result.Err = checkAtRest(u.path, s.MinAge)
		}
		if result.Err == nil {
			result.Err = window.through(func() error { return s.put(ctx, u, &result) })
		}
		if s.report(result) != nil || result.Err != nil || !removing {
			return
		}
		if err := remove(ctx, u.path, result.CID); err != nil {
			result.Err = fmt.Errorf("stored, but not removed: %w", err)
			_ = s.report(result) // The file is still there, so nothing hangs on it.
		}
	})
}

// distinct drops a file that is named twice, and fails one whose path in the
// list is already another's, since a restore could bring back only one of them.
func distinct(uploads []upload) []upload {
	var kept []upload
	taken := make(map[string]int, len(uploads))
	for _, u := range uploads {
		name, err := localName(u.name)
		switch first, clash := taken[name]; {
		case u.err != nil || err != nil:
		case !clash:
			taken[name] = len(kept)
		case os.SameFile(u.info, kept[first].info):
			u.tally.finish()
			continue
		default:
			u.err = rpc.Errorf(rpc.Usage, "%s is not stored, since this path already stands for %s: give each folder a list of its own, or store a folder that has both", u.path, kept[first].path)
		}
		kept = append(kept, u)
	}
	return kept
}

func (s *Store) excepts(info fs.FileInfo) bool {
	return slices.ContainsFunc(s.Except, func(other fs.FileInfo) bool { return os.SameFile(info, other) })
}

// expand returns the files that an argument stands for.
func (s *Store) expand(ctx context.Context, path string) []upload {
	if path == Stdin {
		return []upload{{path: path, name: path, tally: s.Progress.add()}}
	}
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = rpc.Errorf(rpc.Usage, "there is no such file or folder")
	}
	if err == nil && s.excepts(info) {
		s.Skipped(path)
		return nil
	} else if err != nil || !info.IsDir() {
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
			case err == nil && (!info.Mode().IsRegular() || s.excepts(info)):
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
	u := upload{path, name, info, err, s.Progress.add()}
	if err == nil {
		u.tally.setSize(info.Size())
	}
	return u
}

func (s *Store) put(ctx context.Context, u upload, r *Result) (err error) {
	opts := []client.PutOption{client.WithRoot(&r.Root), client.WithProgress(func(done, size int64) {
		u.tally.setSize(size)
		u.tally.moveTo(done)
	})}
	if s.Remove {
		opts = append(opts, client.WithReadBack())
	}
	if u.path == Stdin {
		r.CID, r.Size, err = s.Sink.PutStream(ctx, interruptible(ctx, s.Stdin), opts...)
	} else {
		r.CID, r.Size, err = s.Sink.PutFile(ctx, u.path, opts...)
	}
	return err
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
