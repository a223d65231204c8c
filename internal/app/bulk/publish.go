package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A version takes files until it has this many, or this many bytes to pack, or its first has waited this long.
const (
	versionFiles = 8000
	versionBytes = 16 << 20
	versionWait  = 5 * time.Second
)

// publisher gives the files of a [Store] their paths in a name, many in each version.
type publisher struct {
	client *client.Client
	name   *client.Name
	folder string
	before *client.Snapshot // nil if the name is new, or could not be read
	proved sync.Map         // of client.Stored to a func() bool: whether that pack passed

	uploaded chan *uploaded
	failure  atomic.Pointer[error] // set once a version has failed
	version  uint64
}

// uploaded is a file that waits for a version.
type uploaded struct {
	upload
	result Result
	object client.Object
	listed bool // the name had just these bytes under its key
}

func (f *uploaded) fail(err error) { f.result = Result{Path: f.result.Path, Err: err} }

// Publish is [Store.Run] into a folder of a name. A file is reported, and removed, only once a version that names it is acknowledged.
// Standard input takes the folder's own path. It returns the latest such version, or zero. Its error is about the name alone.
func (s *Store) Publish(ctx context.Context, c *client.Client, name *client.Name, folder string, paths []string) (version uint64, _ error) {
	if err := name.CheckWritable(); err != nil {
		return 0, err
	}
	before, err := name.Snapshot(client.WithoutRetries(ctx))
	if errors.Is(err, client.ErrCatalogLost) { // Any other failure may have passed by the time of the first version.
		return 0, err
	}
	p := &publisher{client: c, name: name, folder: folder, before: before, uploaded: make(chan *uploaded)}
	if s.publisher = p; before != nil {
		p.version = before.Version()
	}
	go func() {
		defer close(p.uploaded)
		s.Run(ctx, paths)
	}()
	for files := p.gather(); len(files) > 0; files = p.gather() {
		p.check(ctx, files)
		p.apply(ctx, files)
		each(files, widest, func(f *uploaded) { s.finish(ctx, f.upload, f.result, f.object.Content.Sum()) })
	}
	if before == nil && s.Progress.Files.Load() == 0 { // An empty folder makes an empty name.
		return name.Apply(ctx)
	}
	// The last run may have been cut off just after its commit. The number that this one reports must need no keeper.
	if before != nil && p.version == before.Version() && p.failure.Load() == nil && ctx.Err() == nil && !before.HasCommitNote(ctx) {
		return name.Apply(ctx)
	}
	return p.version, nil
}

// keyOf returns a file's path in the name.
func (p *publisher) keyOf(u upload) string {
	if u.path == Stdin {
		return cmp.Or(p.folder, u.name)
	}
	local, _ := localName(u.name) // It has passed [restorable].
	return path.Join(p.folder, filepath.ToSlash(local))
}

// send stores a large file, or reads a small one.
func (p *publisher) send(ctx context.Context, s *Store, f *uploaded) (err error) {
	f.result.Path = p.keyOf(f.upload)
	if failure := p.failure.Load(); failure != nil {
		return *failure
	} else if len(f.result.Path) > client.MaxKey {
		return rpc.Errorf(rpc.Usage, "a path in a name may have at most %d bytes", client.MaxKey)
	} else if f.isStream() || f.size() > client.MaxPacked { // Spare the quota. Any other error is left to the check before the version.
		if err := checkRestorable(client.WithoutRetries(ctx), p.before, f.result.Path); errors.Is(err, errClash) {
			return err
		}
	}
	var content client.Content
	if f.isStream() {
		content, err = p.client.Upload(ctx, s.stream(ctx, f.path), s.optionsFor(f.upload)...)
	} else if file, openErr := s.open(f.upload); openErr != nil {
		return openErr
	} else {
		defer file.Close()
		content, err = p.client.UploadOpened(ctx, file, s.optionsFor(f.upload)...)
	}
	if err != nil {
		return err
	}
	f.object, f.result.Size = client.Object{Key: f.result.Path, Content: content}, content.Size()
	stored := content.Stored()
	f.result.CID, f.result.Root = stored.CID, stored.Root
	if old, ok := p.sameBefore(ctx, f.object); ok {
		// Before a file is removed, this client must itself have had a version with it acknowledged.
		f.object, f.listed = old, !s.Remove
	}
	return nil
}

// sameBefore returns what the name had under an object's key, if that has the same bytes and all its slots have just been proved.
// So a second run stores nothing, unless something was lost.
func (p *publisher) sameBefore(ctx context.Context, object client.Object) (client.Object, bool) {
	if p.before == nil {
		return client.Object{}, false
	}
	old, err := p.before.Stat(client.WithoutRetries(ctx), object.Key)
	if err != nil || old.Content.Sum() != object.Content.Sum() || old.Content.Size() != object.Content.Size() {
		return client.Object{}, false
	} else if whole := object.Content.Stored(); whole != (client.Stored{}) || object.Content.Size() == 0 {
		return old, whole == old.Content.Stored()
	}
	pack := old.Content.Pieces()[0].In
	passed, _ := p.proved.LoadOrStore(pack, sync.OnceValue(func() bool {
		return slices.Collect(p.client.Verify(ctx, []client.Stored{pack}, client.ProofsAndSample))[0].Err == nil
	}))
	return old, passed.(func() bool)()
}

// gather returns the files of the next version, in the order of their keys, or none at the end.
func (p *publisher) gather() (files []*uploaded) {
	defer func() {
		slices.SortFunc(files, func(a, b *uploaded) int { return cmp.Compare(a.object.Key, b.object.Key) })
	}()
	var due <-chan time.Time
	for bytes := int64(0); len(files) < versionFiles && bytes < versionBytes; {
		select {
		case <-due:
			return files
		case f, more := <-p.uploaded:
			if !more {
				return files
			} else if files, bytes = append(files, f), bytes+min(f.result.Size, client.MaxPacked); due == nil {
				due = time.After(versionWait)
			}
		}
	}
	return files
}

// check fails the files that could not be restored from a version that is built on the latest.
func (p *publisher) check(ctx context.Context, files []*uploaded) {
	latest := sync.OnceValues(func() (*client.Snapshot, error) { return p.name.Base(ctx) })
	each(files, widest, func(f *uploaded) {
		if failure := p.failure.Load(); failure != nil {
			f.fail(*failure)
			return
		}
		version, err := latest()
		if err == nil {
			err = checkRestorable(ctx, version, f.object.Key)
		}
		if err != nil {
			f.fail(err)
		}
		if err != nil && !errors.Is(err, errClash) {
			p.giveUp(err)
		}
	})
}

// apply has a version with some files acknowledged, or fails those that needed it.
func (p *publisher) apply(ctx context.Context, files []*uploaded) {
	files = slices.DeleteFunc(slices.Clone(files), func(f *uploaded) bool { return f.listed || f.result.Err != nil })
	if len(files) == 0 {
		return
	}
	changes := make([]client.Change, len(files))
	for i, f := range files {
		changes[i].Object = f.object
	}
	version, err := p.name.Apply(ctx, changes...)
	if err == nil {
		p.version = version
		return
	}
	p.giveUp(err)
	for _, f := range files {
		f.fail(err)
	}
}

func (p *publisher) giveUp(cause error) {
	p.failure.Store(new(fmt.Errorf("%w, since a version failed: %w", ErrNotTried, cause)))
}
