package bulk

import (
	"cmp"
	"context"
	"hash/maphash"
	"io/fs"
	"runtime"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A mirror walks its folders before it reads any file, and again before its commit. If the walks agree, then all that was read
// between them is one state of the folders.

var stateSeed = maphash.MakeSeed()

// noteFile adds a file to the hash of its folder. A hash for each folder takes little memory, and still says where a change was.
func (w *walked) noteFile(folder string, info fs.FileInfo) {
	w.states[folder] += maphash.Comparable(stateSeed, struct {
		name  string
		stamp stamp
		inode uint64
	}{info.Name(), stampOf(info), inodeOf(info)})
}

// reread is a file that may be written with no change of its time, so it is read again. That can be every file, so it is kept small.
type reread struct {
	name   string
	in     *walked
	sum    client.ContentID
	pieces []client.Piece // nil if there is only one
}

func rereadOf(f *uploaded) reread {
	r := reread{name: f.name, in: f.in, sum: f.object.Content.Sum()}
	if pieces := f.object.Content.Pieces(); len(pieces) > 1 {
		r.pieces = pieces
	}
	return r
}

func (f reread) check(ctx context.Context) error {
	file, err := upload{name: f.name, top: f.in.path, named: f.in.info}.open()
	if err != nil {
		return err
	}
	defer file.Close()
	if _, same := holds(ctx, file, f.sum, f.pieces...); !same {
		return errChangedDuring(within(f.in.path, f.name))
	}
	return nil
}

func errChangedDuring(path string) error {
	return rpc.Errorf(rpc.Failed, "%s changed during the mirror, which would not be a state that existed. Mirror a snapshot, or leave out what changes with --exclude", path)
}

// checkUnchanged walks some folders again.
func (m *mirror) checkUnchanged(ctx context.Context, sources []*walked) error {
	reading, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	each(m.rereads, withinDescriptors(runtime.GOMAXPROCS(0)), func(f reread) {
		if reading.Err() != nil {
			return
		} else if err := f.check(reading); err != nil {
			stop(err)
		}
	})
	if err := context.Cause(reading); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	again := &Store{Exclude: m.Exclude, Except: m.Except, ExceptPaths: m.ExceptPaths, Skipped: func(string) {}, mirrors: true}
	for _, then := range sources {
		now := again.newWalked(then.path, then.info)
		for _, e := range again.walk(ctx, now, now.path, "", nil) {
			if err := stopsMirror(e.name, e.err()); err != nil {
				return err
			}
		}
		if folder, differs := difference(then.states, now.states); differs {
			return errChangedDuring("the files in " + within(now.path, folder))
		}
	}
	return nil
}

// difference returns a key for which two maps have different values.
func difference(a, b map[string]uint64) (key string, differs bool) {
	for _, either := range []map[string]uint64{a, b} {
		for key := range either {
			if a[key] != b[key] {
				return key, true
			}
		}
	}
	return "", false
}
