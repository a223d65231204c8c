package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// nodeInMemory is about how many times its stored size a decoded node takes.
const nodeInMemory = 2

// awaitedLife is how often a node that cannot be read is waited for. It is still asked for at every use.
const awaitedLife = 5 * time.Minute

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

// nodes returns the source of listings' nodes, for one goroutine's calls under ctx. It tries each node once, and after
// one has failed it waits for the hosts of no other, so that many gaps take little longer than one.
func (c *Client) nodes(ctx context.Context) listing.Source {
	failed := map[ContentID]error{}
	return func(cid ContentID) (*listing.Node, error) {
		reading := ctx
		if ctx.Err() != nil {
			return nil, interrupted(ctx, errUnfinished)
		} else if failed[cid] != nil {
			return nil, failed[cid]
		} else if len(failed) > 0 {
			reading = WithoutRetries(ctx)
		}
		node, err := c.node(reading, cid)
		if err != nil {
			failed[cid] = err
		}
		return node, err
	}
}

func (c *Client) node(ctx context.Context, cid ContentID) (*listing.Node, error) {
	return c.names.nodes.get(ctx, cid, func() (*listing.Node, int, error) {
		b, err := c.nodeBytes(ctx, cid)
		if err != nil {
			return nil, 0, err
		}
		node, err := listing.DecodeNode(b)
		return node, nodeInMemory * len(b), err
	})
}

// nodeBytes asks for a node once. If that fails it waits for the node's hosts, for at most half of the time that is left, so that a gap
// leaves some for the other keys. It does not wait again for one that it has lately waited for, or each key in a gap would take that long.
func (c *Client) nodeBytes(ctx context.Context, cid ContentID) ([]byte, error) {
	b, err := c.smallFile(WithoutRetries(ctx), cid)
	if _, awaited := c.names.awaitedNodes.Load(cid); CodeOf(err) != Unavailable || awaited || ctx.Value(noRetriesKey{}) != nil {
		return b, err
	}
	waiting := ctx
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	b, again := c.smallFile(waiting, cid)
	if again == nil || ctx.Err() != nil {
		return b, again
	}
	c.names.awaitedNodes.Store(cid, true)
	time.AfterFunc(awaitedLife, func() { c.names.awaitedNodes.Delete(cid) })
	if waiting.Err() != nil { // The caller's own time has not run out.
		return nil, err
	}
	return nil, again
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
