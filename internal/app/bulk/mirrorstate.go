package bulk

import (
	"context"
	"hash/maphash"
	"io/fs"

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

// checkUnchanged walks some folders again.
func (s *Store) checkUnchanged(ctx context.Context, sources []*walked) error {
	again := &Store{Exclude: s.Exclude, Except: s.Except, Skipped: func(string) {}, mirrors: true}
	for _, then := range sources {
		now := again.newWalked(then.path, then.info)
		for _, e := range again.walk(ctx, now, now.path, "", nil) {
			if err := stopsMirror(e.name, e.err()); err != nil {
				return err
			}
		}
		if folder, differs := difference(then.states, now.states); differs {
			return rpc.Errorf(rpc.Failed, "the files in %s changed during the mirror, which would not be a state that existed. Mirror a snapshot, or leave out what changes with --exclude", within(now.path, folder))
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
