package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// nodeInMemory is about how many times its stored size a decoded node takes.
const nodeInMemory = 2

// snapshotAt reads one version of a name. For the zero ref it is the empty listing that comes before the first.
func (c *Client) snapshotAt(ctx context.Context, name slot.Name, ref slot.VersionRef) (*Snapshot, error) {
	s := &Snapshot{client: c, name: name, ref: ref}
	if ref.Number == 0 {
		return s, nil
	}
	b, err := c.versionBytes(ctx, name, ref)
	if err == nil {
		s.record, err = listing.DecodeVersion(b, ref.Number, ref.Root)
	}
	if err != nil {
		return nil, s.failure(err)
	}
	return s, nil
}

var errOtherVersion = errors.New("it is another version with the same number")

// versionBytes returns a version whose signature holds. The caller must not change it.
func (c *Client) versionBytes(ctx context.Context, name slot.Name, ref slot.VersionRef) ([]byte, error) {
	stored := Stored{name.Version(ref.Number).ID(), ref.Root}
	return c.names.versions.get(ctx, stored, func() ([]byte, int, error) {
		var b appender
		s := c.newSearch(stored.CID)
		s.root = ref.Root
		err := s.run(ctx, func(ctx context.Context, loc api.Location) (bool, error) {
			if entry := loc.Place.Entry; entry.Root != ref.Root || entry.Size > listing.MaxSize {
				return false, errOtherVersion
			}
			b = make(appender, 0, loc.Place.Entry.Size)
			return false, c.gatherer.FetchVersion(ctx, loc, c.trust().Network(), &b)
		})
		return b, len(b), asDependency(err)
	})
}

// smallFile returns a node or a pack.
func (c *Client) smallFile(ctx context.Context, cid ContentID) ([]byte, error) {
	var b appender
	if err := c.GetRange(ctx, cid, &b, 0, listing.MaxSize+1); err != nil {
		return nil, asDependency(err)
	} else if len(b) > listing.MaxSize {
		return nil, fmt.Errorf("%w: %v is too large to be a node or a pack", listing.ErrInvalid, cid)
	}
	return b, nil
}

// nodes returns the source of listings' nodes, for calls under ctx.
func (c *Client) nodes(ctx context.Context) listing.Source {
	return func(cid ContentID) (*listing.Node, error) {
		if ctx.Err() != nil {
			return nil, interrupted(ctx, errUnfinished)
		}
		return c.names.nodes.get(ctx, cid, func() (*listing.Node, int, error) {
			b, err := c.smallFile(ctx, cid)
			if err != nil {
				return nil, 0, err
			}
			node, err := listing.DecodeNode(b)
			return node, nodeInMemory * len(b), err
		})
	}
}

// asDependency rewords the error of a file that a name points at. That such a file is unknown says nothing of whether
// a key exists, or of whether the name must be resumed, and a bad ID there is no mistake of the caller's.
func asDependency(err error) error {
	switch {
	case CodeOf(err) == NotFound || errors.Is(err, ErrCatalogLost):
		return rpc.Errorf(Unavailable, "a file that the name needs is missing: %v", err)
	case CodeOf(err) == Usage:
		return fmt.Errorf("%w: %v", listing.ErrInvalid, err)
	}
	return err
}
