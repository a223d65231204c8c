package names

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Resumed is what came of [Name.Resume]. The public package documents its fields.
type Resumed struct {
	Name    string
	Version uint64
	Resumed bool
	From    uint64
	Highest uint64
}

var errStillWaiting = rpc.Errorf(rpc.Unavailable, "the keepers are still waiting for hosts, which may have later versions; try again once `holdfast status` says that they are sure")

// ErrHostsAway is for a file that cannot be read, and that the keepers do not call lost.
var ErrHostsAway = rpc.Errorf(rpc.Unavailable, "the highest version cannot be read now, but its hosts may come back; try again once they have, or the keepers have given them up")

// Resume signs a version with the keys of the highest that can be read, or of the pinned one, after the catalog or the head was lost.
func (n *Name) Resume(ctx context.Context) (Resumed, error) {
	from := n.pinned
	if n.IsPinned() {
		n, _ = n.names.Open(n.String()) // which was opened before
	}
	if err := n.CheckWritable(); err != nil {
		return Resumed{}, err
	}
	for retry := n.names.core.Timing().UntilDeadline(ctx); ; {
		r, err := n.resumeOnce(ctx, from)
		if errors.Is(err, api.ErrOvertaken) || errors.Is(err, api.ErrCatalogLost) { // More versions have been found meanwhile.
			err = errStillWaiting
		}
		if err != errStillWaiting && err != ErrHostsAway {
			return r, err
		} else if !retry(ctx) {
			return r, errs.Interrupted(ctx, err)
		}
	}
}

func (n *Name) resumeOnce(ctx context.Context, from pin) (Resumed, error) {
	state, err := n.stateToResume(ctx)
	if err != nil || state.Loss == nil {
		return Resumed{Name: n.String(), Version: state.Head.Number}, err
	} else if state.Loss.ResumeAt == 0 {
		return Resumed{}, errStillWaiting
	}
	revoked, err := askOfNames(ctx, n.names, api.Revoked, rpc.None{})
	if err != nil {
		return Resumed{}, err
	}
	n.names.core.Trust().Revoke(revoked...)
	next := draft{number: state.Loss.ResumeAt, abandons: state.Head, writer: n.patient.writer}
	if from.number > 0 {
		next.base, err = history{name: n}.read(ctx, from)
	} else {
		next.base, next.rows, err = n.highestReadable(ctx, state.Loss.Found)
	}
	if err != nil {
		return Resumed{}, err
	} else if next.rows, err = n.WithStoredBytes(ctx, next.base.Record.With(next.rows).Changes, next.base.Ref.Number); err != nil {
		return Resumed{}, err
	}
	commit, err := n.publish(ctx, next)
	if errs.CodeOf(err) == rpc.Denied && !commit.tried && next.base.Ref.Number > 0 { // A full quota must not keep a name from being read.
		next.removes = true
		_, err = n.publish(ctx, next)
	}
	if err != nil {
		return Resumed{}, err
	}
	return Resumed{Name: n.String(), Version: next.number, Resumed: true, From: next.base.Ref.Number, Highest: state.Loss.Highest()}, nil
}

// WithStoredBytes returns the rows that are taken from a version, so changed that no bytes lie in that version unless the keepers list it.
// That one's write may have been cut off. It can then be read only until its hosts free the slots that they never proved.
func (n *Name) WithStoredBytes(ctx context.Context, rows []listing.Row, version uint64) ([]listing.Row, error) {
	rows, copies := slices.Clone(rows), map[slot.Hash]Stored{}
	for i := range rows {
		rows[i].Extents = slices.Clone(rows[i].Extents)
		for j := range rows[i].Extents {
			e := &rows[i].Extents[j]
			if e.Version == 0 || e.Version != version {
				continue
			} else if _, done := copies[e.Root]; !done {
				file, err := n.copyUnlessListed(ctx, slot.VersionRef{Number: e.Version, Root: e.Root})
				if copies[e.Root] = file; err != nil {
					return nil, err
				}
			}
			if file := copies[e.Root]; file != (Stored{}) {
				e.Version, e.File, e.Root = 0, file.CID, file.Root
			}
		}
	}
	return rows, nil
}

// copyUnlessListed stores a version's bytes as a file. It returns none if the keepers list the version, and so repair it.
func (n *Name) copyUnlessListed(ctx context.Context, ref slot.VersionRef) (file Stored, _ error) {
	ns := n.names
	report, err := ns.reporter.StatRoot(core.WithoutRetries(ctx), api.RootRequest{CID: n.ID.Version(ref.Number).ID(), Root: ref.Root})
	if err == nil && (report.State == api.FileWhole || report.State == api.FileRepairing) {
		return file, nil
	}
	b, err := ns.versionBytes(ctx, n.ID, ref)
	if err == nil {
		o := upload.NewOptions()
		o.Root, o.Searched = &file.Root, true
		file.CID, err = ns.uploader.Put(ctx, bytes.NewReader(b), int64(len(b)), o)
	}
	return file, err
}

// stateToResume returns a state that has a loss if the name needs a resume. It has a head too if it is that version which is lost.
func (n *Name) stateToResume(ctx context.Context) (api.NameState, error) {
	state, err := askOfNames(ctx, n.names, api.ReadName, api.NameRequest{Name: n.ID})
	if err != nil || state.Loss != nil {
		return state, err
	} else if readable, err := n.readEach(ctx, state.Head.Number, []slot.Hash{state.Head.Root}); len(readable) > 0 || err != nil {
		return state, err
	}
	again, err := askOfNames(ctx, n.names, api.ReadName, api.NameRequest{Name: n.ID, ToResume: true})
	if err == nil && again.Head != state.Head {
		err = api.ErrOvertaken
	}
	return again, err
}

// checkSigners refuses to go on from a version that a revoked key has signed. Nothing says when it did, so a thief may have.
func (n *Name) checkSigners(r candidates, versions []*Version) error {
	for _, s := range versions {
		if n.names.core.Trust().Revoked(r.signed[s.Ref.Root].Signer) {
			return rpc.Errorf(rpc.Denied, "version %d of %q was signed by a key that has been revoked. If its files are yours, go on with `holdfast name resume %s`, and else name an earlier version",
				s.Ref.Number, n.ID.Label, pinByRoot(n.ID, s.Ref))
		}
	}
	return nil
}

// highestReadable returns the version to go on from. If its number has other candidates, and no successor or commit note says which of them
// was acknowledged, it also returns the changes that they made, so that no acknowledged key is left out.
func (n *Name) highestReadable(ctx context.Context, found []uint64) (*Version, []listing.Row, error) {
	h, winner := history{name: n}, slot.VersionRef{}
	for _, highest := range found {
		for number := highest; number >= max(highest-highest%slot.ResumeStep, 1); number-- {
			r := h.candidatesAt(ctx, number)
			roots := r.roots()
			if winner.Number == number {
				roots = []slot.Hash{winner.Root}
			} else if noted := h.noted(ctx, r); len(noted) > 0 {
				roots = noted
			}
			readable, err := n.readEach(ctx, number, roots)
			if ctx.Err() != nil || errors.Is(r.err, api.ErrNoKeeper) {
				return nil, nil, errs.Interrupted(ctx, api.ErrNoKeeper)
			} else if err != nil {
				return nil, nil, err
			} else if len(roots) > 0 {
				winner = r.signed[roots[0]].Parent
			}
			if err := n.checkSigners(r, readable); err != nil {
				return nil, nil, err
			} else if len(readable) > 0 {
				rows, err := n.changesOfCandidates(ctx, readable, winner)
				return readable[0], rows, err
			}
		}
	}
	return &Version{names: n.names, Name: n.ID}, nil, nil
}

// readEach returns those of some versions that are not lost themselves, whatever has become of their nodes.
func (n *Name) readEach(ctx context.Context, number uint64, roots []slot.Hash) (readable []*Version, _ error) {
	for _, root := range roots {
		reading, cancel := context.WithTimeout(ctx, n.names.core.Timing().Call)
		s, err := n.names.versionAt(core.WithoutRetries(reading), n.ID, slot.VersionRef{Number: number, Root: root})
		if cancel(); err == nil {
			readable = append(readable, s)
		} else if err := n.UnlessLost(ctx, api.RootRequest{CID: n.ID.Version(number).ID(), Root: root}, err); err != nil {
			return nil, err
		}
	}
	return readable, nil
}

// UnlessLost returns nil if a read failed because its file is lost. Hosts that are only restarting
// must not cost a name its files, so the error is [ErrHostsAway] until the keepers have given them up.
func (n *Name) UnlessLost(ctx context.Context, failed api.RootRequest, err error) error {
	if errors.Is(err, api.ErrNoKeeper) || errors.Is(err, codec.ErrRequiredField) {
		return err
	} else if errors.Is(err, listing.ErrInvalid) {
		return nil
	}
	report, err := n.names.reporter.StatRoot(core.WithoutRetries(ctx), failed)
	switch {
	case err == nil && report.State == api.FileLost, errors.Is(err, api.ErrUnlisted), errors.Is(err, api.ErrCatalogLost), errs.CodeOf(err) == rpc.NotFound:
		return nil
	case err == nil:
		return ErrHostsAway
	}
	return errs.Interrupted(ctx, err)
}

// changesOfCandidates returns what several versions changed since their parent. For a key that more than one changed, the first counts.
// If the parent cannot be read, the result has every key that any of them has.
func (n *Name) changesOfCandidates(ctx context.Context, versions []*Version, parent slot.VersionRef) ([]listing.Row, error) {
	if len(versions) == 1 {
		return nil, nil
	}
	var before, all listing.Record
	if s, err := n.names.versionAt(core.WithoutRetries(ctx), n.ID, parent); err == nil {
		before = s.Record
	}
	for _, s := range slices.Backward(versions) {
		rows, err := s.Record.ChangesSince(n.names.Nodes(ctx), before)
		if gap, ok := errors.AsType[*listing.Gap](err); ok && ctx.Err() == nil {
			return nil, cmp.Or(n.UnlessLost(ctx, api.RootRequest{CID: gap.Node}, gap.Err), errCandidatesWithGap(versions))
		} else if err != nil {
			return nil, s.Failure(err)
		}
		all = all.With(rows)
	}
	return all.Changes, nil
}

// errCandidatesWithGap leaves the choice to the owner, since a gap hides what each candidate has changed.
func errCandidatesWithGap(versions []*Version) error {
	var choices []string
	for _, s := range versions {
		choices = append(choices, s.String())
	}
	return rpc.Errorf(rpc.Unavailable, "several versions have the highest number, and a gap in the listing keeps them from being merged. Choose one for `holdfast name resume`: %s", strings.Join(choices, " or "))
}
