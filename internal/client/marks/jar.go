// Package marks keeps the marks that keepers give a client with each commit, look-up and head, and shows them with each call to a keeper.
// So a catalog that has gone back to a backup unnoticed tells that client "unavailable", and not "never": see [api.ClientMark].
package marks

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// lockTimeout bounds the wait for another process's save, so that one that is paused holds up no call for long.
const lockTimeout = 250 * time.Millisecond

// Jar keeps the marks in memory, and in the first of its files that can be written. It is safe for concurrent use.
type Jar struct {
	trust      *identity.Trust
	configured []rpc.Peer // keepers, which a config may name without a set

	mu      sync.Mutex
	marks   []api.ClientMark // never changed in place
	unsaved bool

	saving chan struct{}    // a mutex would stop fake time while its holder waits for the lock
	config string           // locked in place of the files, which a save may replace
	paths  []string         // none without a config file
	saved  []api.ClientMark // what the files had when this client last read or wrote them
}

// savedMarks is the file. It names its network, since a config may be replaced by that of another.
type savedMarks struct {
	Network identity.Network `cbor:"1,keyasint"`
	Marks   []api.ClientMark `cbor:"2,keyasint"`
}

// New returns an empty jar.
func New(trust *identity.Trust, keepers []rpc.Peer) *Jar {
	return &Jar{trust: trust, configured: keepers, saving: make(chan struct{}, 1)}
}

// Open gives the jar its files, and the config that they belong to. It comes before any call.
func (j *Jar) Open(config string, paths ...string) {
	j.config, j.paths = config, paths
	j.saved = j.load()
	j.marks = j.saved
}

// Cookie implements [rpc.Jar].
func (j *Jar) Cookie(to rpc.Peer) any {
	if !slices.Contains(j.trust.Set().Keepers, to.ID) && !slices.ContainsFunc(j.configured, func(p rpc.Peer) bool { return p.ID == to.ID }) {
		return nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	return api.ClientMarks{Marks: j.marks}
}

// Receive implements [rpc.Jar]. It saves the mark before the call returns, as the process may be killed once it has passed the answer on.
func (j *Jar) Receive(from rpc.Peer, decode func(any) error) {
	var given api.NewMark
	if decode(&given) != nil {
		return
	}
	given.Mark.Keeper = from.ID
	j.mu.Lock()
	j.marks, j.unsaved = withMark(without(j.marks, given.Replaces), given.Mark), true
	j.mu.Unlock()
	j.save()
}

func without(marks, others []api.ClientMark) []api.ClientMark {
	return slices.DeleteFunc(slices.Clone(marks), func(m api.ClientMark) bool { return slices.Contains(others, m) })
}

// withMark keeps the highest of each keeper's marks in a generation. If there are too many, the oldest stay: no keeper has accounted for those.
func withMark(marks []api.ClientMark, m api.ClientMark) []api.ClientMark {
	i := slices.IndexFunc(marks, func(o api.ClientMark) bool { return o.Keeper == m.Keeper && o.Mark.Generation == m.Mark.Generation })
	if i >= 0 && marks[i].Mark.Revision > m.Mark.Revision {
		return marks
	} else if i >= 0 {
		marks = without(marks, marks[i:i+1])
	}
	return append(slices.Clone(marks[:min(len(marks), api.MaxClientMarks-1)]), m)
}

// save writes the marks, together with those that other processes have saved meanwhile. Calls that overlap share a write.
func (j *Jar) save() {
	j.saving <- struct{}{}
	defer func() { <-j.saving }()
	j.mu.Lock()
	unsaved := j.unsaved
	j.unsaved = false
	j.mu.Unlock()
	if !unsaved {
		return
	}
	defer j.lock()()
	found := j.load()
	j.mu.Lock()
	for _, m := range without(found, j.saved) {
		j.marks = withMark(j.marks, m)
	}
	marks := j.marks
	j.mu.Unlock()
	j.saved = found
	for i, path := range j.paths {
		if j.write(path, marks) == nil { // The config's folder may well be read-only.
			j.saved = marks
			for _, other := range j.paths[i+1:] {
				os.Remove(other)
			}
			return
		}
	}
}

// lock keeps other processes from saving between a load and a write, which would undo their marks. A save goes on without it if need be.
func (j *Jar) lock() (unlock func()) {
	if info, err := os.Stat(j.config); err != nil || !info.Mode().IsRegular() { // To open a pipe would block.
		return func() {}
	}
	f, err := os.Open(j.config)
	if err != nil {
		return func() {}
	}
	for start := time.Now(); !disk.TryLock(f) && time.Since(start) < lockTimeout; {
		time.Sleep(time.Millisecond)
	}
	return func() { f.Close() }
}

// load passes over a file that is missing or damaged.
func (j *Jar) load() (marks []api.ClientMark) {
	for _, path := range j.paths {
		var file savedMarks
		if raw, err := os.ReadFile(path); err == nil && codec.Unmarshal(raw, &file) == nil && file.Network == j.trust.Network() {
			marks = append(without(file.Marks, marks), marks...) // A later file is in use only if the earlier ones are stale.
		}
	}
	return marks[:min(len(marks), api.MaxClientMarks)]
}

// write does not sync, which would slow every store. A client that loses the file is like one that has stored nothing.
func (j *Jar) write(path string, marks []api.ClientMark) error {
	data := codec.MustMarshal(savedMarks{j.trust.Network(), marks})
	// Most marks change only a revision. To overwrite those bytes is far quicker than a rename, and no kill can cut it short.
	if old, err := os.Lstat(path); err == nil && old.Mode().IsRegular() && old.Size() == int64(len(data)) {
		if f, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			_, err = f.Write(data)
			return errors.Join(err, f.Close())
		}
	}
	if path != j.paths[0] {
		_ = os.MkdirAll(filepath.Dir(path), 0o700) // The next step fails too.
	}
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		os.Remove(f.Name())
	}
	return err
}
