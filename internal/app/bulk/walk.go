package bulk

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"

	clientupload "github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// entry is a file that waits for its turn. A run has one for each of its files from the start, so it is kept small.
type entry struct {
	name      string
	size      int64
	in        *walked // nil for an argument that is no folder
	full      *upload // nil for a file in a folder with nothing more to be said of it
	contested bool    // see [upload]
}

// walked is an argument that is a folder.
type walked struct {
	path, tag string
	info      fs.FileInfo
	skipped   []string // the names of which [Store.Skipped] was told

	typed, resolved string // see [clientupload.PathsOnDisk]

	reaching []reachingGlob
	excluded bool // something in it is

	// Only a mirror fills these in, by the names of folders.
	empty         map[string]bool  // those that gave no entry
	mounts        map[string]mount // see [walked.noteFolder]
	mountsUnknown bool
	mountAbove    mount             // the nearest disk at or above the source, unless that is the system's root
	above         map[uint64]string // the folders from the source up to that one, by their [pathTag]
	states        map[string]uint64 // see [walked.noteFile]
}

// uploadOf returns all that is known of an entry's file now.
func (s *Store) uploadOf(e *entry) (u upload) {
	if e.full != nil {
		u = *e.full
	} else {
		u = upload{path: within(e.in.path, e.name), name: e.name, tally: &tally{progress: &s.Progress, size: e.size, sized: true}}
		if u.info, u.err = os.Lstat(u.path); u.err == nil && !u.info.Mode().IsRegular() {
			u.info, u.err = nil, errReplaced
		}
	}
	if u.contested = e.contested; e.in != nil {
		u.in, u.top, u.named, u.origin.Folder = e.in, e.in.path, e.in.info, e.in.tag
		if s.mirrors {
			u.mount = e.in.mountOf(e.name)
		}
	}
	return u
}

// err returns what makes it pointless to try the file, if that is known.
func (e *entry) err() error {
	if e.full == nil {
		return nil
	}
	return e.full.err
}

var errNotFollowed = errors.New("a link or a device in a folder is not stored, so a restore would lack it: store it by its own path, or move it out")

var errReplaced = errors.New("it, or a folder above it, was replaced during this run: run this again")

// find returns the files that some arguments stand for.
func (s *Store) find(ctx context.Context, paths []string) []*entry {
	s.restoreNamesBeside(paths)
	byArgument := make([][]*entry, len(paths))
	for i, path := range paths {
		byArgument[i] = s.expand(ctx, path, len(paths) == 1)
	}
	return s.restorable(byArgument)
}

// expand returns the files that an argument stands for.
func (s *Store) expand(ctx context.Context, path string, isAlone bool) []*entry {
	if path == Stdin {
		return []*entry{{name: path, full: &upload{path: path, name: path, err: s.checkStdin(), tally: s.Progress.add()}}}
	}
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = rpc.Errorf(rpc.Usage, "there is no such file or folder")
	} else if err == nil && (info.IsDir() || s.resemblesExcepted(info)) {
		err = s.CheckSpelling(path)
	}
	if err == nil && !s.excepts(info) {
		err = s.Exclude.checkSource(path, info.IsDir(), isAlone)
	}
	if err == nil && s.excepts(info) {
		s.Skipped(path)
		return nil
	} else if err == nil && info.IsDir() {
		top := s.newWalked(path, info)
		if found := s.walk(ctx, top, path, "", nil); len(found) > 0 || !top.excluded {
			return found
		}
		err = errAllExcluded
	}
	u := &upload{path: path, name: listName(path), info: info, err: err, tally: s.Progress.add()}
	if err == nil {
		u.tally.setSize(info.Size())
	} else if info == nil || info.IsDir() { // It may be a folder.
		u.origin.Unread = folderTag(path) + "/"
	}
	if !isDescriptor(path) { // That cannot be replaced, and on some systems it is not the same once it is open.
		u.named = info
	}
	return []*entry{{name: u.name, size: u.size(), full: u}}
}

func (s *Store) newWalked(path string, info fs.FileInfo) *walked {
	w := &walked{path: path, tag: folderTag(path), info: info, reaching: s.Exclude.writtenFromAbove(path)}
	if w.typed, w.resolved = clientupload.PathsOnDisk(path); s.mirrors {
		w.empty, w.mounts, w.states = map[string]bool{}, map[string]mount{}, map[string]uint64{}
	}
	return w
}

// walk appends the files at and below a folder, whose names begin with prefix.
func (s *Store) walk(ctx context.Context, top *walked, folder, prefix string, found []*entry) []*entry {
	failure := func(path, name string, err error) *entry {
		return &entry{name: name, in: top, full: &upload{path: path, name: name, err: err, tally: s.Progress.add()}}
	}
	listed, err := s.readFolder(folder)
	if err = errors.Join(err, s.whyNotWalk(ctx)); err != nil {
		unread := failure(folder, prefix+".", err)
		unread.full.origin.Unread = top.tag + "/" + prefix
		return append(found, unread)
	} else if s.mirrors {
		top.noteFolder(folder, path.Clean(prefix))
	}
	for i, file := range listed {
		listed[i] = nil // A folder may have a million.
		path, name := within(folder, file.Name()), prefix+file.Name()
		info, err := file.Info()
		switch meant := checkNotMeant(top.reaching, name, file.IsDir()); {
		case s.Exclude.match(name, file.IsDir()):
			top.excluded = true
		case meant != nil:
			if found = append(found, failure(path, name, meant)); file.IsDir() {
				found[len(found)-1].full.origin.Unread = top.tag + "/" + name + "/"
			}
		case file.IsDir():
			before := len(found)
			if found = s.walk(ctx, top, path, name+"/", found); len(found) == before && s.mirrors {
				top.empty[name] = true
			}
		case s.exceptsName(folder, file.Name()), err == nil && (info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0 || s.excepts(info)):
			s.Skipped(path)
			top.skipped = append(top.skipped, name)
		case err != nil:
			found = append(found, failure(path, name, err))
		case !info.Mode().IsRegular():
			found = append(found, failure(path, name, errNotFollowed))
		default:
			s.Progress.add().setSize(info.Size())
			if found = append(found, &entry{name: name, size: info.Size(), in: top}); s.mirrors {
				top.noteFile(prefix, info)
			}
		}
	}
	return found
}

// whyNotWalk is ctx's error, but says what used up the time if it is known, and that a later run may pass.
func (s *Store) whyNotWalk(ctx context.Context) error {
	if err := ctx.Err(); err != context.DeadlineExceeded {
		return err
	} else if s.publisher != nil && s.publisher.failure.Load() != nil {
		return *s.publisher.failure.Load()
	}
	return errOutOfTime
}
