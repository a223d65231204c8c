package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/client/verify"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A version takes files until it has this many, or this many bytes to pack, or its first has waited this long.
const (
	versionFiles = 8000
	versionBytes = 16 << 20
	versionWait  = 5 * time.Second
)

// The packs of a version that is cut short are of no use to the next run. So versions
// begin with firstVersionBytes and double, and shrink again as a timeout nears.
const firstVersionBytes, leastVersionBytes = 1 << 20, 256 << 10

// versionQuota is kept free for a version and the nodes that it writes again, so that a file which has been paid for can be named.
const versionQuota = 256 << 10

// rowQuota is kept free besides, for each file that needs a row.
func (f *uploaded) rowQuota() int64 {
	if f.listed {
		return 0
	}
	return 2 * int64(160+len(f.object.Key))
}

var errStale = fmt.Errorf("%w, and another writer may have stored it since", client.ErrChanged)

// publisher gives the files of a [Store] their paths in a name, many in each version.
type publisher struct {
	proofs
	name   *client.Name
	folder string
	before *client.Snapshot // nil if the name is new

	confirm   func() error     // calls [client.Name.Confirm], once
	confirmed *client.Snapshot // what that returned

	uploaded chan *uploaded
	failure  atomic.Pointer[error] // set once a version has failed
	version  uint64
	unnamed  atomic.Int64 // the [uploaded.rowQuota] of the files that wait for a version
}

// uploaded is a file that waits for a version.
type uploaded struct {
	upload
	result Result
	object client.Object
	old    client.Content // what its key had at the start, if anything
	read   time.Time      // just before its bytes were. A sync sends a file that has changed since its date in the name.
	listed bool           // the name had just these bytes under its key
	resent bool           // old is joined from pieces, and its bytes have been stored again as one

	mayChangeUnseen bool // see [reread]

	overPermanent atomic.Bool // it has a term, and a commit has seen permanent content of its size under its key
}

// tellStored fills in the result from what the file's key has.
func (f *uploaded) tellStored(content client.Content) {
	stored := content.Stored()
	f.result.Size, f.result.CID, f.result.Root = content.Size(), stored.CID, stored.Root
	f.result.Term, f.result.Ends = content.Term()
}

func (f *uploaded) fail(err error) { f.result = Result{Path: f.result.Path, Err: err} }

// Publish is [Store.Run] into a folder of a name. A file is reported, and removed, only once a version that names it is acknowledged.
// Standard input takes the folder's own path. It returns the latest such version, or zero. Its error is about the name alone.
func (s *Store) Publish(ctx context.Context, c *client.Client, name *client.Name, folder string, paths []string) (version uint64, _ error) {
	ctx = s.rehearsing(ctx)
	p, _, err := s.beginPublishing(ctx, c, name, folder)
	if p == nil || errors.Is(err, client.ErrCatalogLost) {
		return 0, err
	} else if err != nil {
		p.giveUp(err)
	}
	before := p.before
	go func() {
		defer close(p.uploaded)
		s.run(ctx, paths)
	}()
	for room := int64(firstVersionBytes); ; {
		files, bytes := p.gather(ctx, room)
		if len(files) == 0 {
			break
		}
		began := time.Now()
		p.check(ctx, files)
		p.apply(ctx, files)
		room = nextRoom(ctx, room, bytes, time.Since(began))
		each(files, withinDescriptors(widest), func(f *uploaded) {
			p.unnamed.Add(-f.rowQuota())
			s.finish(ctx, f.upload, f.result, f.object.Content.Sum(), f.object.Content.Pieces()...)
		})
	}
	if before == nil && s.Progress.Files.Load() == 0 { // An empty folder makes an empty name.
		return name.Apply(ctx)
	}
	// The last run may have been cut off just after its commit. The number that this one reports must need no keeper.
	if before != nil && p.version == before.Version() && p.failure.Load() == nil && ctx.Err() == nil && !before.HasCommitNote(ctx) {
		return name.Apply(ctx)
	}
	if s.DryRun != nil {
		return 0, nil
	} else if p.confirmed != nil && p.confirm() == nil {
		return max(p.version, p.confirmed.Version()), nil
	}
	return p.version, nil
}

// beginPublishing makes the job's publisher, unless the name can never be written to. Its error is else that of reading the base.
func (s *Store) beginPublishing(ctx context.Context, c *client.Client, name *client.Name, folder string) (p *publisher, base *client.Snapshot, err error) {
	if err := name.CheckWritable(); err != nil {
		return nil, nil, err
	}
	p = &publisher{proofs: proofs{client: c}, name: name, folder: folder, uploaded: make(chan *uploaded)}
	confirm := name.Confirm
	if s.DryRun != nil {
		confirm = name.Base // which fences off no write
	}
	p.confirm = once(func() (err error) {
		p.confirmed, err = confirm(ctx)
		return err
	})
	base, err = UntilDeadline(ctx, func() (*client.Snapshot, error) { return name.Base(ctx) })
	if s.publisher = p; err == nil && base.Version() > 0 {
		p.before, p.version = base, base.Version()
	}
	return p, base, err
}

// nextRoom returns the bytes to pack for a version, after one that had some room and took so long over some bytes.
func nextRoom(ctx context.Context, room, bytes int64, took time.Duration) int64 {
	next := float64(min(room+bytes, versionBytes))
	if deadline, ok := ctx.Deadline(); ok && bytes >= leastVersionBytes && took > 0 {
		next = min(next, float64(bytes)*time.Until(deadline).Seconds()/took.Seconds()/2)
	}
	return int64(max(next, leastVersionBytes))
}

// keyOf returns a file's path in the name.
func (p *publisher) keyOf(u upload) string {
	if u.path == Stdin {
		return cmp.Or(p.folder, u.name)
	}
	local, _ := localName(u.name) // It has passed [restorable].
	return path.Join(p.folder, filepath.ToSlash(local))
}

// errNotUrgent puts off a small file that seems unchanged, so that its proof does not use up a timeout before new files are stored. It is never reported.
var errNotUrgent = errors.New("the name seems to have it")

func (u upload) isSmallAndUnchanged(ctx context.Context, old client.Object) bool {
	return u.size() <= client.MaxPacked && u.size() == old.Content.Size() && u.info.ModTime().Before(old.Modified) && u.mayHave(ctx, old.Content)
}

// send stores a large file, or reads a small one.
func (p *publisher) send(ctx context.Context, s *Store, f *uploaded, mayPutOff bool) error {
	f.result.Path = p.keyOf(f.upload)
	if failure := p.failure.Load(); failure != nil {
		return *failure
	} else if err := p.checkKey(ctx, f.result.Path, !s.mirrors && (f.isStream() || f.size() > client.MaxPacked)); err != nil {
		return err
	}
	var old client.Object
	if p.before != nil {
		var err error
		if old, err = p.before.Stat(ctx, f.result.Path); err != nil && client.CodeOf(err) != client.NotFound {
			return err
		} else if err == nil && mayPutOff && !s.Remove && f.isSmallAndUnchanged(ctx, old) {
			return errNotUrgent
		}
	}
	f.read, f.mayChangeUnseen = time.Now(), s.mirrors && s.DryRun == nil && f.size() > 0 && !showsWrites(f.path)
	opts := append(s.optionsFor(f.upload), client.WithSpareQuota(versionQuota+p.unnamed.Load()))
	content, isOld, err := p.contentOf(verify.PassingSilentHosts(ctx), s, f.upload, old.Content, opts)
	if err != nil {
		return err
	}
	f.object = client.Object{Key: f.result.Path, Content: content}
	f.tellStored(content)
	if old.Key != "" {
		f.result.Had = isOld && s.DryRun != nil
		if f.old = old.Content; isOld {
			// Before a file is removed, this client must itself have had a version with it acknowledged.
			f.object, f.listed = old, !s.Remove && (f.mount == "" || f.mount == old.Meta[mountNote]) && p.isConfirmed(ctx, old)
		} else if len(f.old.Pieces()) > 1 && f.old.Size() == f.size() {
			f.resent = f.mayHave(ctx, f.old) && !f.hasChanged()
		}
	}
	p.unnamed.Add(f.rowQuota())
	return nil
}

// checkKey refuses a key that is too long. To spare the quota, it can also look for a clash. Any other error is left to the check before the version.
func (p *publisher) checkKey(ctx context.Context, key string, forClash bool) error {
	if len(key) > client.MaxKey {
		return rpc.Errorf(rpc.Usage, "a path in a name may have at most %d bytes", client.MaxKey)
	} else if !forClash {
		return nil
	} else if err := checkRestorable(client.WithoutRetries(ctx), p.before, key); errors.Is(err, errClash) {
		return err
	}
	return nil
}

// isConfirmed reports whether the name still had an object once no abandoned write could replace it.
func (p *publisher) isConfirmed(ctx context.Context, old client.Object) bool {
	if p.confirm() != nil {
		return false
	}
	now, err := p.confirmed.Stat(client.WithoutRetries(ctx), old.Key)
	return err == nil && now.Content.Sum() == old.Content.Sum() && !now.Content.IsTemporary()
}

// gather returns the files of the next version, in the order of their keys, or none at the end. It also counts the bytes to pack.
func (p *publisher) gather(ctx context.Context, room int64) (files []*uploaded, bytes int64) {
	defer func() {
		slices.SortFunc(files, func(a, b *uploaded) int { return cmp.Compare(a.object.Key, b.object.Key) })
	}()
	var due <-chan time.Time
	for len(files) < versionFiles && bytes < room {
		select {
		case <-due:
			return files, bytes
		case f, more := <-p.uploaded:
			if !more {
				return files, bytes
			} else if files = append(files, f); due == nil {
				due = time.After(partOfTimeLeft(ctx, versionWait))
			}
			if pieces := f.object.Content.Pieces(); len(pieces) == 1 && pieces[0].In == (client.Stored{}) {
				bytes += f.result.Size
			}
		}
	}
	return files, bytes
}

// check fails the files that could not be restored from a version that is built on the latest.
func (p *publisher) check(ctx context.Context, files []*uploaded) {
	if p.failure.Load() != nil {
		return
	}
	version, unread := p.name.Base(ctx)
	each(files, withinDescriptors(widest), func(f *uploaded) {
		err := unread
		if failure := p.failure.Load(); failure != nil {
			f.fail(*failure)
			return
		} else if err == nil {
			err = checkRestorable(ctx, version, f.object.Key)
		}
		if err != nil {
			f.fail(err)
		}
		if err != nil && !errors.Is(err, errClash) && !isGap(err) {
			p.giveUp(err)
		}
	})
}

// apply has versions with some files acknowledged, or fails those that needed one. It names as many as the quota has room for.
func (p *publisher) apply(ctx context.Context, files []*uploaded) {
	files = slices.DeleteFunc(slices.Clone(files), func(f *uploaded) bool { return f.listed || f.result.Err != nil })
	if failure := p.failure.Load(); failure != nil || len(files) == 0 {
		for _, f := range files {
			f.fail(*failure)
		}
		return
	}
	changes := make([]client.Change, len(files))
	for i, f := range files {
		changes[i] = f.change()
	}
	switch version, err := p.name.Apply(ctx, changes...); {
	case err == nil:
		p.version = version
		p.tellPermanent(ctx, slices.DeleteFunc(files, func(f *uploaded) bool { return !f.overPermanent.Load() }))
	case len(files) > 1 && (err == errStale || errors.Is(err, client.ErrTooSlow) || client.CodeOf(err) == client.Denied):
		p.apply(ctx, files[:len(files)/2])
		p.apply(ctx, files[len(files)/2:])
	case err == errStale || errors.Is(err, client.ErrTooSlow):
		files[0].fail(err)
	default:
		p.giveUp(err)
		for _, f := range files {
			f.fail(err)
		}
	}
}

// tellPermanent corrects the results of the files that the latest version has for good, though they were sent with a term.
// If that cannot be read they keep their terms, which promises less than is true.
func (p *publisher) tellPermanent(ctx context.Context, files []*uploaded) {
	if len(files) == 0 {
		return
	}
	name, err := p.client.OpenName(fmt.Sprintf("%v@%d", p.name, p.version))
	if err != nil {
		return
	}
	version, err := name.Snapshot(ctx)
	for i := 0; err == nil && i < len(files); i++ {
		if now, err := version.Stat(ctx, files[i].object.Key); err == nil {
			files[i].tellStored(now.Content)
		}
	}
}

// change allows a term only if the file has just been stored for one.
func (f *uploaded) change() client.Change {
	return client.Change{Object: f.object, Describe: f.describe, Temporary: f.result.Term.IsTemporary()}
}

// describe is [client.Change.Describe]. A file may wait long for its version, and must not then undo a store of its later bytes.
// If those are its old bytes again, their store has left no trace in the name.
func (f *uploaded) describe(_, current *client.Object) (client.Attributes, error) {
	if current != nil && !current.Content.IsTemporary() && f.object.Content.IsTemporary() && current.Content.Size() == f.object.Content.Size() {
		f.overPermanent.Store(true)
	}
	attributes, mount := client.Attributes{Modified: f.read}, f.mount
	if current != nil { // A store that is no mirror leaves what the last one knew of the path.
		mount = cmp.Or(mount, current.Meta[mountNote])
	}
	if current != nil && current.Content.Sum() == f.object.Content.Sum() {
		attributes = current.Attributes
	} else if current != nil && !f.isStream() && f.hasChanged() && (current.Content.Sum() != f.old.Sum() || f.mayHave(context.Background(), f.old)) {
		return client.Attributes{}, errStale
	} else if current != nil && f.resent && current.Content.Sum() == f.old.Sum() {
		attributes.ContentType, attributes.Meta = current.ContentType, current.Meta
	}
	return withMount(attributes, mount), nil
}

// mayHave reports whether the file has some bytes, or is gone.
func (u upload) mayHave(ctx context.Context, content client.Content) bool {
	file, err := u.open()
	if err != nil {
		return true
	}
	defer file.Close()
	_, same := holds(ctx, file, content.Sum(), content.Pieces()...)
	return same
}

func (u upload) hasChanged() bool {
	now, err := os.Stat(u.path)
	return err != nil || !os.SameFile(u.info, now) || now.Size() != u.info.Size() || !now.ModTime().Equal(u.info.ModTime())
}

func (p *publisher) giveUp(cause error) {
	p.failure.Store(new(fmt.Errorf("%w, since a version failed: %w", ErrNotTried, cause)))
}
