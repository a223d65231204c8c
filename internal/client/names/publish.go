package names

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

type commitOutcome struct {
	tried     bool // by a store that then failed
	contended bool // see [api.CommitReply]
}

// GapError is the refusal of a write that needs a part of the listing which cannot be read.
type GapError struct {
	Base *Version
	Gap  *listing.Gap
}

func (e *GapError) Error() string { return e.Base.Failure(e.Gap).Error() }
func (e *GapError) Unwrap() error { return e.Gap.Err }

// publish stores a draft's nodes, and then the version that points at them. Nil means that the version was made the name's
// head, and is acknowledged. [api.ErrOvertaken] means that it surely was not, and never will be.
func (n *Name) publish(ctx context.Context, d draft) (none commitOutcome, _ error) {
	ns := n.names
	record, err := ns.settle(ctx, d)
	if err != nil {
		return none, err
	}
	encoded := listing.EncodeVersion(record.With(d.inline).DatedAt(time.Now().Unix()), d.packed)
	if _, err := listing.DecodeVersion(encoded, d.number, slot.Hash{1}); err != nil { // No later version could be built on it.
		return none, err
	}
	v := &upload.Version{Statement: n.ID.Version(d.number), Writer: d.writer, Abandons: d.abandons, Fences: d.base.fences, Removes: d.removes}
	v.Statement.Parent, v.Statement.Nonce, v.Statement.Succession = d.base.Ref, rand.Uint64(), ns.Succession.Signature
	if err := n.storeVersion(ctx, v, encoded); err != nil {
		return commitOutcome{v.Tried, v.Contended}, err
	}
	ns.cache.versions.add(Stored{CID: v.Statement.ID(), Root: v.Ref.Root}, encoded, cap(encoded))
	if s, err := ns.versionAt(ctx, n.ID, v.Ref); err == nil && rehearsalOf(ctx) != nil {
		rehearsalOf(ctx).latest = s
	} else if err == nil {
		n.remember(*s, 0)
	}
	return commitOutcome{v.Tried, v.Contended}, nil
}

// settle returns a draft's listing but for its inline rows, still with its parent's dates, and stores the new nodes.
func (ns *Names) settle(ctx context.Context, d draft) (record listing.Record, err error) {
	var nodes [][]byte
	if record = d.base.Record.With(d.rows); d.hasNodes() {
		record, nodes, err = record.Settle(ns.Nodes(ctx), listing.DefaultShape, slices.Concat(d.rows, d.inline)...)
	}
	if gap, ok := errors.AsType[*listing.Gap](err); ok && ctx.Err() == nil {
		return record, &GapError{d.base, gap}
	} else if err != nil {
		return record, err
	}
	before := d.base.Record
	record.DeletedS, record.WrittenS, record.EarlierS = max(before.DeletedS, d.deletedS), before.WrittenS, before.EarlierS
	return record, ns.storeNodes(ctx, nodes, d.turn)
}

func (ns *Names) storeNodes(ctx context.Context, nodes [][]byte, t *turn) error {
	for _, b := range nodes {
		node, err := listing.DecodeNode(b)
		if err != nil {
			return err
		}
		cid := merkle.Sum(b)
		if ns.cache.nodes.add(cid, node, nodeInMemory*len(b)); rehearsalOf(ctx) != nil {
			rehearsalOf(ctx).nodes.Store(cid, b)
		}
	}
	_, err := ns.putSmallFiles(ctx, nodes, t, 0)
	return err
}

// storeVersion finds out what became of a version that is refused after a commit was tried. That commit may have
// succeeded unheard, and another writer built on it. Making its changes again could then undo that writer's, or fail their own conditions.
func (n *Name) storeVersion(ctx context.Context, v *upload.Version, encoded []byte) error {
	err := n.names.uploader.PutVersion(ctx, v, encoded)
	if !errors.Is(err, api.ErrOvertaken) || !v.Tried {
		return err
	}
	if won, err := n.hasWon(ctx, v); err != nil {
		return err
	} else if !won {
		return api.ErrOvertaken
	}
	v.Writer = 0
	if err = n.names.uploader.PutVersion(ctx, v, encoded); errs.CodeOf(err) == rpc.Usage {
		return rpc.Errorf(rpc.Unavailable, "version %d of %q was committed, but a keeper does not know of it", v.Ref.Number, n.ID.Label)
	}
	return err
}

// hasWon reports whether a version that is not the head is one of the head's ancestors.
func (n *Name) hasWon(ctx context.Context, v *upload.Version) (bool, error) {
	state, err := askOfNames(ctx, n.names, api.ReadName, api.NameRequest{Name: n.ID, ToWrite: true})
	switch {
	case err != nil:
		return false, err
	case state.Loss != nil:
		return false, n.lossError(*state.Loss)
	case state.Head.Number < v.Ref.Number:
		return false, nil
	}
	winner, err := history{n, state.Head}.winner(ctx, v.Ref.Number)
	return winner == v.Ref, err
}

// PublishMended makes the version that follows base, with a record that has been mended and its new nodes.
// [api.ErrOvertaken] means that another write came first.
func (n *Name) PublishMended(ctx context.Context, base Version, record listing.Record, nodes [][]byte, deletedS func() int64) error {
	if err := n.names.storeNodes(ctx, nodes, nil); err != nil {
		return err
	}
	record.WrittenS, record.EarlierS = base.Record.WrittenS, base.Record.EarlierS
	base.Record = record
	_, err := n.publish(ctx, draft{number: base.Ref.Number + 1, base: &base, writer: n.patient.writer, deletedS: deletedS()})
	return err
}
