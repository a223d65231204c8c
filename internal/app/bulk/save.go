package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/sections"
)

// worthResuming is the size from which an interrupted restore keeps a file's start.
const worthResuming = 16 << 20

// Copy fetches one file to w, and returns its size.
func Copy(ctx context.Context, source Source, cid client.ContentID, w io.Writer, progress *Progress) (int64, error) {
	tally := progress.add()
	defer tally.finish()
	file, err := source.Find(ctx, client.Stored{CID: cid})
	if err != nil {
		return 0, err
	}
	tally.setSize(file.Size())
	return file.Size(), file.CopyRange(ctx, io.MultiWriter(w, tally), 0, file.Size())
}

// Save fetches one file to path, and returns its size. If it fails, it leaves
// what was at path as it was, and nothing beside it: except what it has of a large
// file, under a hidden name, which the next Save of that file to that path goes on from.
func Save(ctx context.Context, source Source, cid client.ContentID, path string, progress *Progress) (int64, error) {
	old, missing := os.Stat(path)
	if missing == nil && (!old.Mode().IsRegular() || isDescriptor(path)) {
		// A device, a pipe or an open file must be written to, and not replaced.
		flag := os.O_WRONLY
		if old.Mode().IsRegular() {
			flag |= os.O_APPEND
		}
		f, err := Await(ctx, func() (*os.File, error) { return os.OpenFile(path, flag, 0) })
		if err != nil {
			return 0, err
		}
		size, err := Copy(ctx, source, cid, Output(ctx, 0, f), progress)
		return size, errors.Join(err, f.Close())
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		// A link in /proc may show one path and lead to another, as that to a container's root does.
		if shown, _ := os.Stat(target); os.SameFile(old, shown) {
			path = target
		}
	}
	root, name, err := openFolderOf(path)
	if err != nil {
		return 0, fmt.Errorf("%w; make that folder, or choose another", err)
	}
	defer root.Close()

	p := part{root: root, name: name, cid: cid, tally: progress.add(), replace: true, resumable: true, exclusive: true}
	defer p.tally.finish()
	file, err := source.Find(ctx, client.Stored{CID: cid})
	if err != nil {
		return 0, err
	}
	err = p.fetch(ctx, file)
	if errors.Is(err, errPartTaken) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		p.resumable = false // Another run has the usual hidden file, or has renamed it, or it is another user's.
		err = p.fetch(ctx, file)
	}
	return file.Size(), err
}

// descriptor matches a path that stands for a file that some process has open.
var descriptor = regexp.MustCompile(`^/(dev/std(in|out|err)|(dev|proc/[^/]+(/task/\d+)?)/fd/\d+)$`)

// isDescriptor reports whether a path is a descriptor's, or a link to one.
func isDescriptor(path string) bool {
	const maxLinks = 40 // as in Linux
	for range maxLinks {
		if plain, err := filepath.Abs(path); err == nil && descriptor.MatchString(plain) {
			return true
		}
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if folder, _ := filepath.Split(path); !filepath.IsAbs(target) {
			target = folder + target
		}
		path = target
	}
	return false
}

// within returns the path of a name in a folder. It is not [filepath.Join], which
// takes LINK/.. for nothing, and would make "-" of a file of that name.
func within(folder, name string) string {
	return strings.TrimSuffix(folder, separator) + separator + name
}

// openFolderOf opens the folder that a file is in, and returns its name there.
func openFolderOf(path string) (root *os.Root, name string, err error) {
	folder, name := filepath.Split(path)
	root, err = os.OpenRoot(folder + ".")
	return root, name, err
}

var errInTheWay = errors.New("something else has this path, and is left as it is: move it away, restore into another folder, or give --replace")

var errPartTaken = errors.New("another program took the unfinished file: run one restore into a folder at a time")

// part is a file on its way to its name. The order is: write under a hidden
// name, sync, rename, sync the folders.
type part struct {
	root      *os.Root
	name      string
	cid       client.ContentID
	pieces    []client.Piece // see [holds]
	tally     *tally
	replace   bool // whatever has the name
	resumable bool // the hidden name is the same in every run, so the next takes up what one leaves
	exclusive bool // the hidden file is locked, and left alone if another run has locked it
}

func (p part) hiddenName() string {
	tag := rand.Text()
	if p.resumable {
		sum := merkle.Sum(append(p.cid[:], p.name...))
		tag = fmt.Sprintf("%x", sum[:12])
	}
	return filepath.Join(filepath.Dir(p.name), ".holdfast-"+tag+".part")
}

// open opens what an earlier run left under the hidden name, or a new file.
func (p part) open(hidden string) (*os.File, error) {
	if info, err := p.root.Lstat(hidden); err == nil && !p.mayTakeUp(hidden, info) {
		if err := p.root.Remove(hidden); err != nil {
			return nil, err
		}
	}
	return p.root.OpenFile(hidden, os.O_RDWR|os.O_CREATE, 0o666)
}

// mayTakeUp reports whether the hidden file can be written to without changing another.
// A run that is killed as it names its file leaves a link to that.
func (p part) mayTakeUp(hidden string, info fs.FileInfo) bool {
	if !info.Mode().IsRegular() {
		return false
	}
	f, err := p.root.OpenFile(hidden, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	return !disk.HasOtherNames(f)
}

// keepMode gives f the mode of the file that it is to replace, and some more permissions.
func (p part) keepMode(f *os.File, more fs.FileMode) {
	if old, err := p.root.Lstat(p.name); err == nil && old.Mode().IsRegular() {
		_ = f.Chmod(old.Mode().Perm() | more) // Some file systems have no modes.
	}
}

func (p part) fetch(ctx context.Context, file File) error {
	hidden := p.hiddenName()
	f, err := p.open(hidden)
	if err != nil {
		return err
	} else if p.exclusive && !disk.TryLock(f) {
		f.Close()
		return errPartTaken
	}
	p.keepMode(f, 0o600) // The next run may have to open it.
	if err = p.fill(ctx, f, file); err == nil {
		p.keepMode(f, 0)
		err = p.settle(f, hidden)
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = p.rename(hidden)
	}
	if err != nil && !p.worthKeeping(hidden, file, err) {
		_ = p.root.Remove(hidden) // The first error is the one to tell.
	}
	if err != nil {
		return err
	}
	return p.syncFolders()
}

func (p part) rename(hidden string) error {
	if p.replace {
		return p.root.Rename(hidden, p.name)
	}
	err := disk.RenameNew(p.root, hidden, p.name)
	if errors.Is(err, fs.ErrExist) {
		return errInTheWay
	}
	return err
}

// syncFolders makes the file's name durable, and those of the folders that may
// have been made for it.
func (p part) syncFolders() (err error) {
	for name := p.name; name != "." && err == nil; {
		folder := p.root.Name()
		if name = filepath.Dir(name); name != "." {
			folder = within(folder, name)
		}
		err = syncFolder(folder)
	}
	return err
}

// syncFolder is a variable, since a test has no other way to see it happen.
// Some shares cannot sync a folder at all. That is no error, since nothing more can be done there.
var syncFolder = func(path string) error { return unlessUnsupported(disk.Dir(path).Sync()) }

func unlessUnsupported(err error) error {
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// worthKeeping reports whether a fetch that failed should leave its start for
// the next run: it was interrupted, or the part is long and the swarm, the time or the disk's room gave out.
func (p part) worthKeeping(hidden string, file File, err error) bool {
	written, statErr := p.root.Lstat(hidden)
	if !p.resumable || statErr != nil || file.Size() < worthResuming {
		return false
	}
	mayPass := client.CodeOf(err) == client.Unavailable || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
	return errors.Is(err, context.Canceled) || mayPass && written.Size() >= worthResuming
}

// fileInParts is a [File] that may be stored in parts, as [client.File] is.
type fileInParts interface {
	InParts() bool
	SaveTo(ctx context.Context, dst *os.File, progress func(fetched, kept int64)) error
}

// inParts returns a file that is stored in parts, or nil.
func inParts(file File) fileInParts {
	if file, ok := file.(fileInParts); ok && file.InParts() {
		return file
	}
	return nil
}

// fill makes f the whole file, going on from what an earlier run left in it.
func (p part) fill(ctx context.Context, f *os.File, file File) error {
	p.tally.setSize(file.Size())
	p.tally.skipTo(0)
	if file := inParts(file); file != nil {
		return file.SaveTo(ctx, f, p.tally.advance)
	}
	whole := sections.Section{To: file.Size(), Copy: file.CopyRange, IsIn: func(ctx context.Context, f *os.File) bool {
		_, ok := holds(ctx, f, p.cid, p.pieces...)
		return ok
	}}
	return (&sections.Job{Sections: []sections.Section{whole}, Progress: p.tally.advance}).Fill(ctx, f)
}

// settle syncs f, and checks that a second restore into the same folder has not
// put a part of its own under the hidden name.
func (p part) settle(f *os.File, hidden string) error {
	if err := f.Sync(); err != nil {
		return err
	}
	ours, err := f.Stat()
	if err != nil {
		return err
	}
	if named, err := p.root.Lstat(hidden); err != nil || !os.SameFile(ours, named) {
		return errPartTaken
	}
	return nil
}
