package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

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
	// Salvaged counts the changes since From that were kept, from a higher version whose listing is only partly lost.
	Salvaged int `json:"changes_salvaged,omitempty"`
}

var errStillWaiting = rpc.Errorf(Unavailable, "the keepers are still waiting for hosts, which may have later versions; try again once `holdfast status` says that they are sure")

var errHostsAway = rpc.Errorf(Unavailable, "the highest version cannot be read now, but its hosts may come back; try again once they have, or the keepers have given them up")

// Resume makes a name readable and writable again after the catalog, or its latest version, was lost. It signs a version with the same
// keys as the highest that can be read, and the changes that can still be read of a higher one that has lost nodes.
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
	var damaged *Snapshot
	if from.number > 0 {
		next.base, next.rows, damaged, err = n.readableUpTo(ctx, from)
	} else {
		next.base, next.rows, damaged, err = n.highestReadable(ctx, state.Loss.Found, slot.VersionRef{})
	}
	var salvaged []listing.Row
	if err == nil && damaged != nil {
		salvaged, err = n.salvage(ctx, damaged, next.base.record.With(next.rows))
	}
	if err != nil {
		return Resumed{}, err
	} else if next.rows, err = n.withStoredBytes(ctx, next.base.record.With(next.rows).With(salvaged).Changes, next.base.Version()); err != nil {
		return Resumed{}, err
	} else if _, err := n.publish(ctx, next); err != nil {
		return Resumed{}, err
	}
	return Resumed{Name: n.String(), Version: next.number, Resumed: true, From: next.base.Version(), Highest: state.Loss.Highest(), Salvaged: len(salvaged)}, nil
}

// salvage returns what a version has changed since an older listing, as far as its nodes that are not lost can tell.
// Versions share their nodes, so going back to a whole one can otherwise cost every key for one old leaf.
func (n *Name) salvage(ctx context.Context, damaged *Snapshot, older listing.Record) ([]listing.Row, error) {
	lost := map[ContentID]bool{}
	rows, err := damaged.record.ChangesSince(func(cid ContentID) (*listing.Node, error) {
		if !lost[cid] {
			if node, err := n.readNode(ctx, cid); err == nil {
				return node, nil
			} else if err := n.unlessLost(ctx, api.RootRequest{CID: cid}, err); err != nil {
				return nil, err
			}
		}
		lost[cid] = true
		return nil, listing.ErrGivenUp
	}, older)
	if errors.Is(err, listing.ErrInvalid) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return n.withStoredBytes(ctx, rows, damaged.Version())
}

// withStoredBytes returns a resume's rows, so changed that no bytes lie in a version that it goes on from and the keepers do not list.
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
		file.CID, err = c.Put(ctx, bytes.NewReader(b), int64(len(b)), WithRoot(&file.Root))
	}
	return file, err
}

// stateToResume returns a state that has a loss if the name needs a resume. It has a head too if it is that version which is lost.
func (n *Name) stateToResume(ctx context.Context) (api.NameState, error) {
	state, err := askOfNames(ctx, n.client, api.ReadName, api.NameRequest{Name: n.id})
	if err != nil || state.Loss != nil {
		return state, err
	} else if whole, _, err := n.readEach(ctx, state.Head.Number, []Root{state.Head.Root}); len(whole) > 0 || err != nil {
		return state, err
	}
	again, err := askOfNames(ctx, n.client, api.ReadName, api.NameRequest{Name: n.id, ToResume: true})
	if err == nil && again.Head != state.Head {
		err = api.ErrOvertaken
	}
	return again, err
}

// checkSigners refuses to go on from a version that a revoked key has signed. Nothing says when it did, so a thief may have.
// It advises going on from higher instead, unless that is nil.
func (n *Name) checkSigners(r rivals, versions []*Snapshot, higher *Snapshot) error {
	for _, s := range versions {
		if n.client.trust().Revoked(r.signed[s.ref.Root].Signer) {
			return rpc.Errorf(Denied, "version %d of %q was signed by a key that has been revoked. If its files are yours, go on with `holdfast name resume %s`, and else name an earlier version",
				s.ref.Number, n.id.Label, pinByRoot(n.id, cmp.Or(higher, s).ref))
		}
	}
	return nil
}

// readableUpTo is [Name.highestReadable] for a resume from a version that the owner has chosen.
func (n *Name) readableUpTo(ctx context.Context, from pin) (_ *Snapshot, _ []listing.Row, damaged *Snapshot, _ error) {
	chosen, err := history{name: n}.snapshot(ctx, from)
	if err != nil {
		return nil, nil, nil, err
	} else if _, partly, err := n.readEach(ctx, from.number, []Root{chosen.ref.Root}); len(partly) == 0 {
		return chosen, nil, nil, err
	}
	return n.highestReadable(ctx, []uint64{from.number}, chosen.ref)
}

// highestReadable returns the version to go on from. If it has rivals, and no successor or commit note says which of them
// was acknowledged, it also returns the changes that they made, so that no acknowledged key is left out.
// damaged is the highest version, if any, that it would have taken alone but for lost nodes.
// If the owner has chosen the first, only its ancestors count, and no signer is checked.
func (n *Name) highestReadable(ctx context.Context, found []uint64, chosen slot.VersionRef) (_ *Snapshot, _ []listing.Row, damaged *Snapshot, _ error) {
	h, winner := history{name: n}, chosen
	for _, highest := range found {
		for number := highest; number >= max(highest-highest%slot.ResumeStep, 1); number-- {
			if chosen.Number > 0 && winner.Number != number {
				break
			}
			r := h.rivalsAt(ctx, number)
			roots := r.roots()
			if winner.Number == number {
				roots = []Root{winner.Root}
			} else if noted := h.noted(ctx, r); len(noted) > 0 {
				roots = noted
			}
			readable, partly, err := n.readEach(ctx, number, roots)
			if ctx.Err() != nil || errors.Is(r.err, ErrNoKeeper) {
				return nil, nil, nil, interrupted(ctx, ErrNoKeeper)
			} else if err != nil {
				return nil, nil, nil, err
			} else if len(roots) > 0 {
				winner = r.signed[roots[0]].Parent
			}
			if err := n.checkSigners(r, slices.Concat(readable, partly), damaged); err != nil && chosen.Number == 0 {
				return nil, nil, nil, err
			} else if len(readable) > 0 {
				rows, err := n.changesOfRivals(ctx, readable, winner)
				return readable[0], rows, damaged, err
			} else if damaged == nil && len(roots) == 1 && len(partly) == 1 {
				damaged = partly[0]
			}
		}
	}
	return &Snapshot{client: n.client, name: n.id}, nil, damaged, nil
}

// readEach returns those of some versions that are whole, and those that have lost only nodes.
func (n *Name) readEach(ctx context.Context, number uint64, roots []Root) (readable, partly []*Snapshot, _ error) {
	for _, root := range roots {
		if s, failed, err := n.readListing(ctx, slot.VersionRef{Number: number, Root: root}); err == nil {
			readable = append(readable, s)
		} else if err := n.unlessLost(ctx, failed, err); err != nil {
			return nil, nil, err
		} else if s != nil {
			partly = append(partly, s)
		}
	}
	return readable, partly, nil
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

// readListing reads a version and every node of its listing. With an error it returns the file that failed,
// and the version too if that file is a node.
func (n *Name) readListing(ctx context.Context, ref slot.VersionRef) (*Snapshot, api.RootRequest, error) {
	c, last := n.client, api.RootRequest{CID: n.id.Version(ref.Number).ID(), Root: ref.Root}
	reading, cancel := context.WithTimeout(ctx, c.timing().call)
	defer cancel()
	s, err := c.snapshotAt(WithoutRetries(reading), n.id, ref)
	if err != nil {
		return nil, last, err
	}
	nodes := func(cid ContentID) (*listing.Node, error) {
		last = api.RootRequest{CID: cid}
		return n.readNode(ctx, cid)
	}
	for _, err := range s.record.Rows(nodes, "") {
		if err != nil {
			return s, last, err
		}
	}
	return s, last, nil
}

// readNode does not wait for a node's hosts to come back.
func (n *Name) readNode(ctx context.Context, cid ContentID) (*listing.Node, error) {
	reading, cancel := context.WithTimeout(ctx, n.client.timing().call)
	defer cancel()
	return n.client.nodes(WithoutRetries(reading))(cid)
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
		if err != nil {
			return nil, s.failure(err)
		}
		all = all.With(rows)
	}
	return all.Changes, nil
}
