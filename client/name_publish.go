package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// versionStore is what the store of a version has beyond that of a file.
type versionStore struct {
	statement slot.VersionStatement
	writer    uint64          // see [api.Advance]; zero if the version is committed already, and only needs acknowledging
	abandons  slot.VersionRef // likewise
	fences    uint64          // likewise

	ref slot.VersionRef // once it is encoded
	commitOutcome
}

type commitOutcome struct {
	tried     bool // by a store that then failed
	contended bool // see [api.CommitReply]
}

// publish stores a draft's nodes, and then the version that points at them. Nil means that the version was made the name's
// head, and is acknowledged. [api.ErrOvertaken] means that it surely was not, and never will be.
func (n *Name) publish(ctx context.Context, d draft) (none commitOutcome, _ error) {
	c := n.client
	record, err := c.settle(ctx, d.base.record.With(d.rows), d.turn)
	if gap, ok := errors.AsType[*listing.Gap](err); ok && ctx.Err() == nil {
		return none, fmt.Errorf("no more can be written into a gap until it is mended: %w", d.base.readFailure(ctx, gap))
	} else if err != nil {
		return none, err
	}
	record.DeletedS = max(d.base.record.DeletedS, d.deletedS)
	encoded := listing.EncodeVersion(record.With(d.inline), d.packed)
	if _, err := listing.DecodeVersion(encoded, d.number, Root{1}); err != nil { // No later version could be built on it.
		return none, err
	}
	v := &versionStore{statement: n.id.Version(d.number), writer: d.writer, abandons: d.abandons, fences: d.base.fences}
	v.statement.Parent, v.statement.Nonce, v.statement.Succession = d.base.ref, rand.Uint64(), c.succession.Signature
	if err := n.storeVersion(ctx, v, encoded); err != nil {
		return v.commitOutcome, err
	}
	c.names.versions.add(Stored{v.statement.ID(), v.ref.Root}, encoded, cap(encoded))
	if s, err := c.snapshotAt(ctx, n.id, v.ref); err == nil {
		n.remember(*s, 0)
	}
	return v.commitOutcome, nil
}

// settle is [listing.Record.Settle], and stores the new nodes.
func (c *Client) settle(ctx context.Context, record listing.Record, t *turn) (listing.Record, error) {
	record, nodes, err := record.Settle(c.nodes(ctx), listing.DefaultShape)
	if err != nil {
		return record, err
	}
	return record, c.storeNodes(ctx, nodes, t)
}

func (c *Client) storeNodes(ctx context.Context, nodes [][]byte, t *turn) error {
	for _, b := range nodes {
		node, err := listing.DecodeNode(b)
		if err != nil {
			return err
		}
		c.names.nodes.add(merkle.Sum(b), node, nodeInMemory*len(b))
	}
	return c.putSmallFiles(ctx, nodes, t)
}

// storeVersion finds out what became of a version that is refused after a commit was tried. That commit may have
// succeeded unheard, and another writer built on it. Making its changes again could then undo that writer's, or fail their own conditions.
func (n *Name) storeVersion(ctx context.Context, v *versionStore, encoded []byte) error {
	store := func() error {
		o := putOptionsOf(nil)
		o.as, o.version = slot.Entry{Kind: slot.Version, Param: v.statement.Number}, v
		s := n.client.newStore(o)
		_, err := s.run(ctx, bytes.NewReader(encoded), int64(len(encoded)))
		v.tried = v.tried || s.copiesLeft > 0
		return err
	}
	err := store()
	if !errors.Is(err, api.ErrOvertaken) || !v.tried {
		return err
	}
	if won, err := n.hasWon(ctx, v); err != nil {
		return err
	} else if !won {
		return api.ErrOvertaken
	}
	v.writer = 0
	if err = store(); CodeOf(err) == Usage {
		return rpc.Errorf(Unavailable, "version %d of %q was committed, but a keeper does not know of it", v.ref.Number, n.id.Label)
	}
	return err
}

// hasWon reports whether a version that is not the head is one of the head's ancestors.
func (n *Name) hasWon(ctx context.Context, v *versionStore) (bool, error) {
	state, err := askOfNames(ctx, n.client, api.ReadName, api.NameRequest{Name: n.id, ToWrite: true})
	switch {
	case err != nil:
		return false, err
	case state.Loss != nil:
		return false, n.lossError(*state.Loss)
	case state.Head.Number < v.ref.Number:
		return false, nil
	}
	winner, err := history{n, state.Head}.winner(ctx, v.ref.Number)
	return winner == v.ref, err
}

// encode is [encodeFile], and signs a version.
func (s *store) encode(ctx context.Context, entry slot.Entry, file io.ReaderAt) (*encodedFile, error) {
	v := s.options.version
	if v == nil {
		return encodeFile(ctx, slot.EncodeWide, entry, file, &s.client.spareStripes)
	}
	sign := func(entry slot.Entry, r io.Reader, _ int, visit slot.Visitor) (slot.Head, error) {
		head, err := slot.EncodeVersion(s.client.rpc.Self(), v.statement, entry.Code, r, entry.Size, visit)
		v.ref = head.Ref()
		return head, err
	}
	return encodeFile(ctx, sign, entry, file, &s.client.spareStripes)
}

// advance returns what the store's offers say of a name, if anything.
func (s *store) advance() *api.Advance {
	if v := s.options.version; v != nil && v.writer != 0 {
		return &api.Advance{Head: s.files[0].head, Writer: v.writer, Abandons: v.abandons, Fences: &v.fences}
	}
	return nil
}

func (s *store) noteCommit(reply api.CommitReply) {
	if v := s.options.version; v != nil {
		v.contended = reply.Contended
	}
}
