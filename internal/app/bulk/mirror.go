package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/client"
)

// A mirror makes one version, which has all that its folders have, or else makes none: some of the new files without the old ones
// would be a state that never existed. Only a file that no run could store, such as a key or a link, is left out, and keeps its row.

// mirrorBytes of small files are read for one step of a mirror.
const mirrorBytes = 8 << 20

// stopsMirror returns the error of a mirror in which a file has failed, or nil if it goes on.
func stopsMirror(path string, failure error) error {
	if failure == nil || errors.Is(failure, client.ErrSecret) || errors.Is(failure, errNotFollowed) || isUnderRepair(failure) {
		return nil
	}
	return fmt.Errorf("a mirror must have every path that is not left out with --exclude, and %s failed: %w", path, failure)
}

// Mirror is [Store.Publish], but also removes the keys in the name's folder that paths no longer have, and makes one version of it all.
// It returns those keys, and that version, or the latest if there was nothing to change. Its error is about the name alone.
func (s *Store) Mirror(ctx context.Context, c *client.Client, name *client.Name, folder string, paths []string) (removed []string, version uint64, err error) {
	defer func() {
		if _, unsure := errors.AsType[*client.UnsureError](err); err != nil && !unsure {
			removed, err = nil, fmt.Errorf("the name is left as it was: %w", err)
		}
	}()
	ctx = s.rehearsing(ctx)
	p, base, err := s.beginPublishing(ctx, c, name, folder)
	if err != nil {
		return nil, 0, err
	}
	s.mirrors = true
	files, sources, removed, err := s.planMirror(ctx, base, paths)
	if err != nil {
		return nil, 0, err
	}
	t, err := name.Begin(base, func(key string) bool { return key == folder || isUnder(key, folder) })
	if err != nil {
		return nil, 0, err
	}
	m := &mirror{Store: s, transaction: t}
	for len(files) > 0 && err == nil {
		step := nextStep(files)
		files, err = files[len(step):], m.stage(ctx, step)
	}
	if err != nil {
		return nil, 0, err
	} else if len(m.staged) == 0 && !m.sawUnchanged {
		return nil, 0, errNothingToMirror(paths[0])
	} else if err := m.checkUnchanged(ctx, sources); err != nil {
		return nil, 0, err
	}
	if version = base.Version(); m.changed || len(removed) > 0 || !p.isStillAt(ctx, base) {
		if version, err = commitWithout(ctx, t, removed); err != nil {
			return nil, 0, err
		}
	}
	if m.reportStaged(); s.DryRun != nil {
		for _, key := range removed {
			s.tell(WouldRemove, key, 0)
		}
		return nil, 0, nil
	}
	return removed, version, nil
}

// isStillAt reports whether a version is the latest, with no abandoned write that could follow it, and can be read with no keeper.
func (p *publisher) isStillAt(ctx context.Context, base *client.Snapshot) bool {
	return base.Version() > 0 && p.confirm() == nil && p.confirmed.Version() == base.Version() && base.HasCommitNote(ctx)
}

// nextStep returns the first of some files. It goes by their sizes alone, so that a run which is repeated makes the same packs.
func nextStep(files []*entry) []*entry {
	count := 0
	for bytes := int64(0); count < min(len(files), versionFiles) && bytes < mirrorBytes; count++ {
		if size := files[count].size; size <= client.MaxPacked {
			bytes += size
		}
	}
	return files[:count]
}

// mirror has the files of a [Store.Mirror] that wait for its version.
type mirror struct {
	*Store
	transaction  *client.Transaction
	staged       []stagedFile
	changed      bool // some need a new row
	sawUnchanged bool // some file gave [ErrUnderRepair]
	rereads      []reread
}

// stagedFile is the little that a [Result] needs.
type stagedFile struct {
	name   string
	size   int64
	had    bool
	endsS  int64          // Unix time, if it has a term
	stored *client.Stored // nil if it is only in the name
}

// stage stores some files, and adds them to the transaction. It reports only those that fail.
func (m *mirror) stage(ctx context.Context, step []*entry) error {
	p, report, failed := m.publisher, m.Report, error(nil)
	defer func() { m.Report = report }()
	m.Report = func(r Result) error {
		m.sawUnchanged = m.sawUnchanged || isUnderRepair(r.Err)
		failed = cmp.Or(failed, stopsMirror(r.Path, r.Err))
		return report(r)
	}
	p.uploaded = make(chan *uploaded, len(step))
	m.storeAll(ctx, step, false)
	if close(p.uploaded); failed != nil {
		return failed
	}
	var changes []client.Change
	for f := range p.uploaded {
		if !f.listed {
			changes = append(changes, f.change())
		}
		if f.mayChangeUnseen {
			m.rereads = append(m.rereads, rereadOf(f))
		}
		file := stagedFile{name: f.name, size: f.result.Size, had: f.result.Had, endsS: f.result.Ends.Unix()}
		if stored := f.object.Content.Stored(); stored != (client.Stored{}) {
			file.stored = new(stored)
		}
		m.staged = append(m.staged, file)
		p.unnamed.Add(-f.rowQuota())
		f.tally.finish()
	}
	m.changed = m.changed || len(changes) > 0
	clear(step)
	return m.transaction.Add(ctx, changes...)
}

func (m *mirror) reportStaged() {
	for _, f := range m.staged {
		r := Result{Path: m.publisher.keyOf(upload{name: f.name}), Size: f.size, Had: f.had}
		if f.stored != nil {
			r.CID, r.Root, r.Term = f.stored.CID, f.stored.Root, f.stored.Term
		}
		if r.Term.IsTemporary() {
			r.Ends = time.Unix(f.endsS, 0).UTC()
		}
		_ = m.report(upload{}, &r) // Nothing hangs on it, as no file is removed.
	}
}
