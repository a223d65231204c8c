package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Resumed is what came of [Name.Resume]. Its JSON is what `holdfast name resume` prints.
type Resumed struct {
	Name    string `json:"name"`
	Version uint64 `json:"version"` // the latest now
	Resumed bool   `json:"resumed"` // false if the name needed none
	From    uint64 `json:"from"`    // the version that it goes on from; zero if it begins empty
	// Highest is the highest version that was found. If it is above From, those in between could not be read, and were passed over.
	Highest uint64 `json:"highest_found"`
}

var errStillWaiting = rpc.Errorf(Unavailable, "the keepers are still waiting for hosts, which may have later versions; try again once `holdfast status` says that they are sure")

var errHostsAway = rpc.Errorf(Unavailable, "the highest version cannot be read now, but its hosts may come back; try again once they have, or the keepers have given them up")

// Resume makes a name readable and writable again after the catalog, or its latest version, was lost. It signs a version with the same
// keys as the highest that can be read, and with the same gaps: see [Gap].
// Any later version that turns up is kept, but changes nothing: see [Name.Skipped].
//
// Nobody can tell whether a label was used before the loss, so a new name must then be begun by Resume too.
// If a revoked key signed that version, the error is [Denied]. A name that [Name.IsPinned] goes on from its own version, whoever signed it.
func (n *Name) Resume(ctx context.Context) (Resumed, error) {
	from := n.pinned
	if n.IsPinned() {
		n, _ = n.client.OpenName(n.String()) // which was opened before
	}
	if err := n.CheckWritable(); err != nil {
		return Resumed{}, err
	}
	for retry := n.client.timing().untilDeadline(ctx); ; {
		r, err := n.resumeOnce(ctx, from)
		if errors.Is(err, api.ErrOvertaken) || errors.Is(err, ErrCatalogLost) { // More versions have been found meanwhile.
			err = errStillWaiting
		}
		if err != errStillWaiting && err != errHostsAway {
			return r, err
		} else if !retry(ctx) {
			return r, interrupted(ctx, err)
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
	revoked, err := askOfNames(ctx, n.client, api.Revoked, rpc.None{})
	if err != nil {
		return Resumed{}, err
	}
	n.client.trust().Revoke(revoked...)
	next := draft{number: state.Loss.ResumeAt, abandons: state.Head, writer: n.patient.writer}
	if from.number > 0 {
		next.base, err = history{name: n}.snapshot(ctx, from)
	} else {
		next.base, next.rows, err = n.highestReadable(ctx, state.Loss.Found)
	}
	if err != nil {
		return Resumed{}, err
	} else if next.rows, err = n.withStoredBytes(ctx, next.base.record.With(next.rows).Changes, next.base.Version()); err != nil {
		return Resumed{}, err
	} else if _, err := n.publish(ctx, next); err != nil {
		return Resumed{}, err
	}
	return Resumed{Name: n.String(), Version: next.number, Resumed: true, From: next.base.Version(), Highest: state.Loss.Highest()}, nil
}

// withStoredBytes returns the rows that are taken from a version, so changed that no bytes lie in that version unless the keepers list it.
// That one's write may have been cut off. It can then be read only until its hosts free the slots that they never proved.
func (n *Name) withStoredBytes(ctx context.Context, rows []listing.Row, version uint64) ([]listing.Row, error) {
	rows, copies := slices.Clone(rows), map[Root]Stored{}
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
	c := n.client
	report, err := askForReport(WithoutRetries(ctx), c, api.StatRoot, api.RootRequest{CID: n.id.Version(ref.Number).ID(), Root: ref.Root})
	if err == nil && (report.State == api.FileWhole || report.State == api.FileRepairing) {
		return file, nil
	}
	b, err := c.versionBytes(ctx, n.id, ref)
	if err == nil {
		file.CID, err = c.Put(ctx, bytes.NewReader(b), int64(len(b)), WithRoot(&file.Root), WithoutSearch())
	}
	return file, err
}

// stateToResume returns a state that has a loss if the name needs a resume. It has a head too if it is that version which is lost.
func (n *Name) stateToResume(ctx context.Context) (api.NameState, error) {
	state, err := askOfNames(ctx, n.client, api.ReadName, api.NameRequest{Name: n.id})
	if err != nil || state.Loss != nil {
		return state, err
	} else if readable, err := n.readEach(ctx, state.Head.Number, []Root{state.Head.Root}); len(readable) > 0 || err != nil {
		return state, err
	}
	again, err := askOfNames(ctx, n.client, api.ReadName, api.NameRequest{Name: n.id, ToResume: true})
	if err == nil && again.Head != state.Head {
		err = api.ErrOvertaken
	}
	return again, err
}

// checkSigners refuses to go on from a version that a revoked key has signed. Nothing says when it did, so a thief may have.
func (n *Name) checkSigners(r rivals, versions []*Snapshot) error {
	for _, s := range versions {
		if n.client.trust().Revoked(r.signed[s.ref.Root].Signer) {
			return rpc.Errorf(Denied, "version %d of %q was signed by a key that has been revoked. If its files are yours, go on with `holdfast name resume %s`, and else name an earlier version",
				s.ref.Number, n.id.Label, pinByRoot(n.id, s.ref))
		}
	}
	return nil
}

// highestReadable returns the version to go on from. If it has rivals, and no successor or commit note says which of them
// was acknowledged, it also returns the changes that they made, so that no acknowledged key is left out.
func (n *Name) highestReadable(ctx context.Context, found []uint64) (*Snapshot, []listing.Row, error) {
	h, winner := history{name: n}, slot.VersionRef{}
	for _, highest := range found {
		for number := highest; number >= max(highest-highest%slot.ResumeStep, 1); number-- {
			r := h.rivalsAt(ctx, number)
			roots := r.roots()
			if winner.Number == number {
				roots = []Root{winner.Root}
			} else if noted := h.noted(ctx, r); len(noted) > 0 {
				roots = noted
			}
			readable, err := n.readEach(ctx, number, roots)
			if ctx.Err() != nil || errors.Is(r.err, ErrNoKeeper) {
				return nil, nil, interrupted(ctx, ErrNoKeeper)
			} else if err != nil {
				return nil, nil, err
			} else if len(roots) > 0 {
				winner = r.signed[roots[0]].Parent
			}
			if err := n.checkSigners(r, readable); err != nil {
				return nil, nil, err
			} else if len(readable) > 0 {
				rows, err := n.changesOfRivals(ctx, readable, winner)
				return readable[0], rows, err
			}
		}
	}
	return &Snapshot{client: n.client, name: n.id}, nil, nil
}

// readEach returns those of some versions that are not lost themselves, whatever has become of their nodes.
func (n *Name) readEach(ctx context.Context, number uint64, roots []Root) (readable []*Snapshot, _ error) {
	for _, root := range roots {
		reading, cancel := context.WithTimeout(ctx, n.client.timing().call)
		s, err := n.client.snapshotAt(WithoutRetries(reading), n.id, slot.VersionRef{Number: number, Root: root})
		if cancel(); err == nil {
			readable = append(readable, s)
		} else if err := n.unlessLost(ctx, api.RootRequest{CID: n.id.Version(number).ID(), Root: root}, err); err != nil {
			return nil, err
		}
	}
	return readable, nil
}

// unlessLost returns nil if a read failed because its file is lost. Hosts that are only restarting
// must not cost a name its files, so the error is [errHostsAway] until the keepers have given them up.
func (n *Name) unlessLost(ctx context.Context, failed api.RootRequest, err error) error {
	if errors.Is(err, ErrNoKeeper) || errors.Is(err, codec.ErrRequiredField) {
		return err
	} else if errors.Is(err, listing.ErrInvalid) {
		return nil
	}
	report, err := askForReport(WithoutRetries(ctx), n.client, api.StatRoot, failed)
	switch {
	case err == nil && report.State == api.FileLost, errors.Is(err, api.ErrUnlisted), errors.Is(err, ErrCatalogLost), CodeOf(err) == NotFound:
		return nil
	case err == nil:
		return errHostsAway
	}
	return interrupted(ctx, err)
}

// changesOfRivals returns what several versions changed since their parent. For a key that more than one changed, the first counts.
// If the parent cannot be read, the result has every key that any of them has.
func (n *Name) changesOfRivals(ctx context.Context, versions []*Snapshot, parent slot.VersionRef) ([]listing.Row, error) {
	if len(versions) == 1 {
		return nil, nil
	}
	var before, all listing.Record
	if s, err := n.client.snapshotAt(WithoutRetries(ctx), n.id, parent); err == nil {
		before = s.record
	}
	for _, s := range slices.Backward(versions) {
		rows, err := s.record.ChangesSince(n.client.nodes(ctx), before)
		if gap, ok := errors.AsType[*listing.Gap](err); ok && ctx.Err() == nil {
			return nil, cmp.Or(n.unlessLost(ctx, api.RootRequest{CID: gap.Node}, gap.Err), errRivalsWithGap(versions))
		} else if err != nil {
			return nil, s.failure(err)
		}
		all = all.With(rows)
	}
	return all.Changes, nil
}

// errRivalsWithGap leaves the choice to the owner, since a gap hides what each rival has changed.
func errRivalsWithGap(versions []*Snapshot) error {
	var choices []string
	for _, s := range versions {
		choices = append(choices, s.String())
	}
	return rpc.Errorf(Unavailable, "several versions have the highest number, and a gap in the listing keeps them from being merged. Choose one for `holdfast name resume`: %s", strings.Join(choices, " or "))
}
