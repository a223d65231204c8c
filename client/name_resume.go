package client

import (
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
	Version uint32 `json:"version"` // the latest now
	Resumed bool   `json:"resumed"` // false if the name needed none
	From    uint32 `json:"from"`    // the version that it goes on from; zero if it begins empty
	// Highest is the highest version that was found. If it is above From, those in between could not be read, and were passed over.
	Highest uint32 `json:"highest_found"`
}

var errStillWaiting = rpc.Errorf(Unavailable, "the keepers are still waiting for hosts, which may have later versions; try again once `holdfast status` says that they are sure")

// Resume makes a name readable and writable again after a lost catalog. It signs a version with the same
// keys as the highest that can be read. Any later one that turns up is kept, but changes nothing: see [Name.Skipped].
//
// Nobody can tell whether a label was used before the loss, so a new name must then be begun by Resume too.
func (n *Name) Resume(ctx context.Context) (Resumed, error) {
	if err := n.CheckWritable(); err != nil {
		return Resumed{}, err
	}
	for retry := n.client.timing().untilDeadline(ctx); ; {
		r, err := n.resumeOnce(ctx)
		if errors.Is(err, api.ErrOvertaken) || errors.Is(err, ErrCatalogLost) { // More versions have been found meanwhile.
			err = errStillWaiting
		}
		if err != errStillWaiting {
			return r, err
		} else if !retry(ctx) {
			return r, interrupted(ctx, err)
		}
	}
}

func (n *Name) resumeOnce(ctx context.Context) (Resumed, error) {
	state, err := askOfNames(ctx, n.client, api.ReadName, api.NameRequest{Name: n.id})
	if err != nil || state.Loss == nil {
		return Resumed{Name: n.String(), Version: state.Head.Number}, err
	} else if state.Loss.ResumeAt == 0 {
		return Resumed{}, errStillWaiting
	}
	next := draft{number: state.Loss.ResumeAt}
	if next.base, next.rows, err = n.highestReadable(ctx, state.Loss.Found); err != nil {
		return Resumed{}, err
	} else if _, err := n.publish(ctx, next); err != nil {
		return Resumed{}, err
	}
	return Resumed{Name: n.String(), Version: next.number, Resumed: true, From: next.base.Version(), Highest: state.Loss.Highest()}, nil
}

// highestReadable returns the version to go on from. If it has rivals, and no successor or commit note says which of them
// was acknowledged, it also returns the changes that they made, so that no acknowledged key is left out.
func (n *Name) highestReadable(ctx context.Context, found []uint32) (*Snapshot, []listing.Row, error) {
	h := history{name: n}
	var winner slot.VersionRef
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
			if len(readable) > 0 {
				rows, err := n.changesOfRivals(ctx, readable, winner)
				return readable[0], rows, err
			}
		}
	}
	return &Snapshot{client: n.client, name: n.id}, nil, nil
}

// readEach returns those of some versions that can be read. Its error is for a failure that is not the version's own.
func (n *Name) readEach(ctx context.Context, number uint32, roots []Root) (readable []*Snapshot, _ error) {
	for _, root := range roots {
		reading, cancel := context.WithTimeout(ctx, n.client.timing().call)
		s, err := n.client.snapshotAt(reading, n.id, slot.VersionRef{Number: number, Root: root})
		cancel()
		if errors.Is(err, ErrNoKeeper) || errors.Is(err, codec.ErrRequiredField) {
			return nil, err
		} else if err == nil {
			readable = append(readable, s)
		}
	}
	return readable, nil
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
