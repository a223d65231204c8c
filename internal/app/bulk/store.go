package bulk

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	clientupload "github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/secrets"
)

// Stdin is the path that stands for standard input.
const Stdin = "-"

// Sink is what a store needs of a client.
type Sink interface {
	PutOpened(ctx context.Context, f *os.File, opts ...client.PutOption) (client.ContentID, int64, error)
	PutStream(ctx context.Context, r io.Reader, opts ...client.PutOption) (client.ContentID, int64, error)
}

// Store is a job that stores files and folders.
type Store struct {
	Sink  Sink
	Stdin io.Reader
	// Term is how long the files are kept, or zero for good. A path that a name has for good, with the same bytes, stays so.
	Term client.Term
	// Remove deletes each file once it is acknowledged and reported.
	Remove bool
	// MinAge is how long a file must have been unchanged, if it is to be removed.
	// A younger one, or one that is open for writing, is not stored either.
	MinAge time.Duration
	// MustSeeWriters also leaves alone a file whose writers the system would not show.
	MustSeeWriters bool
	// Listed is what the list had before. No new path may make one of these impossible to restore.
	Listed []Item
	// List is the file that Report appends to, if there is one. Another run may be appending to it too.
	List *ListFile
	// Report is told of each file, one at a time. If it fails, the content ID is
	// on no record, so the file is not removed. A file that cannot be removed is
	// reported a second time, with the reason.
	Report func(Result) error
	// Skipped is told of what is not stored: pipes and sockets in folders, and Except.
	Skipped func(path string)
	// Except is the files to pass over: those that Report writes to, and the config.
	Except []fs.FileInfo
	// ExceptPaths is more of those. The client may make or replace them during the run, so they are known by folder and name.
	ExceptPaths []string
	// Exclude matches the files and folders to leave out, of which nobody is told.
	Exclude  Globs
	Progress Progress
	// DryRun, unless it is nil, keeps the job from changing anything.
	DryRun *DryRun

	mirrors    bool       // so the keys that its files clash with are removed
	publisher  *publisher // nil unless the files go into a name
	reporting  sync.Mutex
	unreported unreported // guarded by reporting
	folders    listings   // see [Store.CheckSpelling]
}

type upload struct {
	path  string
	name  string      // to report
	top   string      // the folder in which a walk found it under that name, if one did
	named fs.FileInfo // what the argument led to when the run began: that folder, or else the file
	info  fs.FileInfo
	err   error // that makes it pointless to try
	tally *tally
	in    *walked // nil unless a walk found it
	mount string  // see [mountNote]; only a mirror has one

	origin    origin
	contested bool  // another file of the run has the same name
	listEnd   int64 // the size of [Store.List] when the file was opened
}

// Run stores everything at paths. What ctx cuts short is reported as failed.
func (s *Store) Run(ctx context.Context, paths []string) { s.run(s.rehearsing(ctx), paths) }

func (s *Store) run(ctx context.Context, paths []string) {
	files := s.find(ctx, paths)
	if s.publisher == nil {
		s.unreported = unreportedOf(files)
	}
	if _, waits := ctx.Deadline(); waits && len(files) > 1 {
		files = s.storeAll(ctx, files, true)
		// Those that there is no room for then hold up only larger ones.
		slices.SortStableFunc(files, func(a, b *entry) int { return cmp.Compare(a.size, b.size) })
	}
	s.storeAll(ctx, files, false)
}

// storeAll stores and reports files. If hurried, it waits as if ctx had no deadline, and
// returns the files that were refused or gave [errNotUrgent] instead of reporting them.
func (s *Store) storeAll(ctx context.Context, files []*entry, hurried bool) (refused []*entry) {
	window := newWindow(ctx, &s.Progress)
	if c, ok := s.Sink.(*client.Client); ok {
		window.heldUp = wiring.Of(c).Uploader.HeldUp
	}
	return round(files, withinDescriptors(widest), func(e *entry) bool {
		u := s.uploadOf(e)
		file := uploaded{upload: u, result: Result{Path: u.name, Err: u.err}}
		result := &file.result
		trying, mayPutOff := ctx, hurried && !u.isStream()
		if mayPutOff {
			trying = noDeadline{ctx}
		}
		if result.Err == nil {
			result.Err = window.through(u.size(), func() error {
				if s.removes(u) && ctx.Err() == nil { // That may search every process, and the store fails anyway.
					if err := s.checkAtRest(u.path); err != nil {
						return err
					}
				}
				if s.publisher != nil {
					return s.publisher.send(trying, s, &file, mayPutOff)
				}
				return s.put(trying, &u, result)
			})
		}
		if result.Err == errNotUrgent || mayPutOff && ctx.Err() == nil && mayStoreAgain(result.Err) {
			u.tally.skipTo(0)
			u.tally.setSize(e.size)
			return false
		}
		if s.publisher != nil && result.Err == nil {
			s.publisher.uploaded <- &file
		} else {
			s.finish(ctx, u, *result, result.CID)
		}
		return true
	})
}

// finish reports a file, and removes it if it is acknowledged and still hashes to sum.
func (s *Store) finish(ctx context.Context, u upload, result Result, sum client.ContentID, pieces ...client.Piece) {
	defer u.tally.finish()
	if s.report(u, &result) != nil || result.Err != nil || !s.removes(u) {
		return
	}
	err := ctx.Err()
	if u.contested && s.publisher != nil { // The next run would see no clash, and replace this file with the other.
		err = rpc.Errorf(rpc.Usage, "another file of this run has the same path")
	}
	if err == nil {
		err = s.checkAtRest(u.path) // Again, as what was stored may be newer than what was checked.
	}
	if err == nil && s.DryRun == nil {
		err = remove(ctx, u, sum, pieces...)
	} else if err == nil {
		if err = checkRemovable(u); err == nil {
			s.tell(WouldDelete, u.path, result.Size)
		}
	}
	if err != nil {
		result.Err = fmt.Errorf("stored, but not removed: %w", err)
		_ = s.report(u, &result) // The file is still there, so nothing hangs on it.
	}
}

// IsNamed reports whether the files have gone into a name.
func (s *Store) IsNamed() bool { return s.publisher != nil }

func (s *Store) removes(u upload) bool { return s.Remove && u.path != Stdin }

func (s *Store) excepts(info fs.FileInfo) bool {
	return slices.ContainsFunc(s.Except, func(other fs.FileInfo) bool { return os.SameFile(info, other) })
}

// exceptsName reports whether a folder's file is one of ExceptPaths, or the temporary file that is to replace one.
func (s *Store) exceptsName(folder, name string) bool {
	return slices.ContainsFunc(s.ExceptPaths, func(path string) bool {
		dir, base := filepath.Split(path)
		if name != base && (!strings.HasPrefix(name, ".") || !strings.HasPrefix(name[1:], base+"-")) {
			return false
		}
		its, _ := os.Stat(dir + ".") // SameFile is false of nil.
		this, _ := os.Stat(folder)
		return os.SameFile(its, this)
	})
}

func (s *Store) resemblesExcepted(info fs.FileInfo) bool {
	return slices.ContainsFunc(s.Except, func(other fs.FileInfo) bool { return other != nil && stampOf(info) == stampOf(other) })
}

// checkStdin refuses standard input that is redirected from one of Except.
func (s *Store) checkStdin() error {
	if f, ok := s.Stdin.(*os.File); ok {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() && s.excepts(info) {
			return rpc.Errorf(rpc.Usage, "standard input is one of the config's files or the list itself, which are not stored")
		}
	}
	return nil
}

const separator = string(filepath.Separator)

// put stores a file, and notes in u how it was when it was opened.
func (s *Store) put(ctx context.Context, u *upload, r *Result) (err error) {
	opts := append(s.optionsFor(*u), client.WithRoot(&r.Root), client.WithEnds(&r.Ends))
	if r.Term = s.Term; s.DryRun != nil && u.isStream() {
		return s.search(ctx, *u)
	} else if u.isStream() {
		r.CID, r.Size, err = s.Sink.PutStream(ctx, s.stream(ctx, u.path), opts...)
		return err
	} else if s.List != nil {
		u.listEnd = s.List.end()
	}
	f, err := s.open(*u)
	if err != nil {
		return err
	}
	defer f.Close()
	opened, err := f.Stat()
	if err != nil {
		return err
	}
	u.info = opened
	r.CID, r.Size, err = s.Sink.PutOpened(ctx, f, opts...)
	return err
}

func (s *Store) optionsFor(u upload) []client.PutOption {
	opts := []client.PutOption{client.WithProgress(func(done, size int64) {
		u.tally.setSize(size)
		u.tally.moveTo(done)
	}), client.WithFileName(s.fileNameOf(u)), client.WithTerm(s.Term)}
	if s.Remove {
		opts = append(opts, client.WithReadBack())
	}
	return opts
}

// fileNameOf returns the path by which the search for secrets judges a file.
func (s *Store) fileNameOf(u upload) string {
	if u.path == Stdin && s.publisher != nil {
		return s.publisher.keyOf(u)
	} else if u.path == Stdin {
		return ""
	} else if u.in != nil { // A walk follows no link below its top.
		return secrets.MoreTelling(u.in.typed+"/"+u.name, u.in.resolved+"/"+u.name)
	}
	return clientupload.NameOnDisk(u.path)
}

// open opens a file, if it is still the one that was meant.
func (s *Store) open(u upload) (*os.File, error) {
	f, err := u.open()
	if err != nil {
		return nil, err
	} else if opened, err := f.Stat(); err != nil || s.excepts(opened) || u.top == "" && !u.isNamed(opened) {
		f.Close()
		return nil, cmp.Or(err, errReplaced)
	}
	return f, nil
}

// open follows no link in the folder that was walked. Whoever can write there may have made one since.
func (u upload) open() (*os.File, error) {
	if u.top == "" {
		return os.Open(u.path)
	}
	folder, name, err := u.openFolder()
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	entry, err := folder.Lstat(name)
	if err != nil {
		return nil, err
	} else if !entry.Mode().IsRegular() {
		return nil, errReplaced
	}
	f, err := folder.Open(name)
	if err != nil {
		return nil, err
	}
	if opened, err := f.Stat(); err != nil || !os.SameFile(entry, opened) {
		f.Close()
		return nil, cmp.Or(err, errReplaced)
	}
	return f, nil
}

// openFolder is [openFolderOf], with the care of [upload.open].
func (u upload) openFolder() (folder *os.Root, name string, err error) {
	if u.top == "" {
		return openFolderOf(u.path)
	}
	steps := strings.Split(u.name, "/")
	if folder, err = os.OpenRoot(u.top); err != nil {
		return nil, "", err
	} else if opened, err := folder.Stat("."); err != nil || !u.isNamed(opened) {
		folder.Close()
		return nil, "", cmp.Or(err, errReplaced)
	}
	for ; err == nil && len(steps) > 1; steps = steps[1:] {
		folder, err = descend(folder, steps[0])
	}
	return folder, steps[0], err
}

// isNamed reports whether info is of what the argument led to when the run began. A link that
// is named is followed, but one that has been made since may lead to anything.
func (u upload) isNamed(info fs.FileInfo) bool { return u.named == nil || os.SameFile(u.named, info) }

// descend opens a folder within another, which it closes. A root would follow a link that stays inside it.
func descend(parent *os.Root, name string) (*os.Root, error) {
	defer parent.Close()
	entry, err := parent.Lstat(name)
	if err != nil {
		return nil, err
	} else if !entry.IsDir() {
		return nil, errReplaced
	}
	folder, err := parent.OpenRoot(name)
	if err != nil {
		return nil, err
	}
	if opened, err := folder.Stat("."); err != nil || !os.SameFile(entry, opened) {
		folder.Close()
		return nil, cmp.Or(err, errReplaced)
	}
	return folder, nil
}

// isStream reports whether the file can be read only once.
func (u upload) isStream() bool { return u.info == nil || !u.info.Mode().IsRegular() }

// size is zero if it is not known.
func (u upload) size() int64 {
	if u.isStream() {
		return 0
	}
	return u.info.Size()
}

// stream returns a reader that ends with ctx even while standard input, or
// the opening or reading of a pipe, blocks.
func (s *Store) stream(ctx context.Context, path string) io.Reader {
	pipe, w := io.Pipe()
	stop := context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })
	go func() {
		defer stop()
		r := s.Stdin
		if path != Stdin {
			f, err := os.Open(path)
			if err != nil {
				w.CloseWithError(err)
				return
			}
			defer f.Close()
			if opened, err := f.Stat(); err == nil && opened.Mode().IsRegular() { // It was no regular file at first.
				w.CloseWithError(errReplaced)
				return
			}
			r = f
		}
		_, err := io.Copy(w, r)
		w.CloseWithError(err)
	}()
	return pipe
}

func (s *Store) report(u upload, r *Result) error {
	if s.DryRun != nil && r.Err == nil {
		s.tell(actionOn(*r), r.Path, r.Size)
		return nil
	}
	s.reporting.Lock()
	defer s.reporting.Unlock()
	if s.publisher != nil {
		return s.Report(*r)
	}
	return s.reportUnlessSuperseded(u, r)
}
