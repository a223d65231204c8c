package bulk

import (
	"cmp"
	"context"
	"hash/maphash"
	"io/fs"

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

// mappedFile was in a shared mapping when the mirror began. A write through that need not change its time, so it is read again.
type mappedFile struct {
	upload
	sum    client.ContentID
	pieces []client.Piece
}

func (f mappedFile) check(ctx context.Context) error {
	file, err := f.open()
	if err != nil {
		return err
	}
	defer file.Close()
	if _, same := holds(ctx, file, f.sum, f.pieces...); !same {
		return cmp.Or(ctx.Err(), errChangedDuring(f.path))
	}
	return nil
}

func errChangedDuring(path string) error {
	return rpc.Errorf(rpc.Failed, "%s changed during the mirror, which would not be a state that existed. Mirror a snapshot, or leave out what changes with --exclude", path)
}

// checkUnchanged walks some folders again.
func (m *mirror) checkUnchanged(ctx context.Context, sources []*walked) error {
	for _, f := range m.mapped {
		if err := f.check(ctx); err != nil {
			return err
		}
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
