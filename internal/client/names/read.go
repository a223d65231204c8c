package names

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// nodeInMemory is about how many times its stored size a decoded node takes.
const nodeInMemory = 2

// awaitedLife is how often a node that cannot be read is waited for. It is still asked for at every use.
const awaitedLife = 5 * time.Minute

// versionAt reads one version of a name. For the zero ref it is the empty listing that comes before the first.
func (ns *Names) versionAt(ctx context.Context, name slot.Name, ref slot.VersionRef) (*Version, error) {
	s := &Version{names: ns, Name: name, Ref: ref}
	if ref.Number == 0 {
		return s, nil
	}
	b, err := ns.versionBytes(ctx, name, ref)
	if err == nil {
		s.Record, err = listing.DecodeVersion(b, ref.Number, ref.Root)
	}
	if err != nil {
		return nil, s.Failure(err)
	}
	return s, nil
}

var errOtherVersion = errors.New("it is another version with the same number")

// versionBytes returns a version whose signature holds. The caller must not change it.
func (ns *Names) versionBytes(ctx context.Context, name slot.Name, ref slot.VersionRef) ([]byte, error) {
	stored := Stored{CID: name.Version(ref.Number).ID(), Root: ref.Root}
	return ns.cache.versions.get(ctx, stored, func() ([]byte, int, error) {
		var b streams.Appender
		s := ns.finder.NewSearch(stored.CID, ref.Root)
		err := s.Run(ctx, func(ctx context.Context, loc api.Location) (bool, error) {
			if entry := loc.Place.Entry; entry.Root != ref.Root || entry.Size > listing.MaxSize {
				return false, errOtherVersion
			}
			b = make(streams.Appender, 0, loc.Place.Entry.Size)
			return false, ns.core.Gatherer.FetchVersion(ctx, loc, ns.core.Trust().Network(), &b)
		})
		return b, len(b), AsDependency(err)
	})
}

// smallFile returns a node or a pack.
func (ns *Names) smallFile(ctx context.Context, cid slot.ContentID) ([]byte, error) {
	var b streams.Appender
	if err := ns.fetcher.GetRange(ctx, cid, &b, 0, listing.MaxSize+1); err != nil {
		return nil, AsDependency(err)
	} else if len(b) > listing.MaxSize {
		return nil, fmt.Errorf("%w: %v is too large to be a node or a pack", listing.ErrInvalid, cid)
	}
	return b, nil
}

// Nodes returns the source of listings' nodes, for one goroutine's calls under ctx. It tries each node once, and after
// one has failed it waits for the hosts of no other, so that many gaps take little longer than one.
func (ns *Names) Nodes(ctx context.Context) listing.Source {
	failed := map[slot.ContentID]error{}
	return func(cid slot.ContentID) (*listing.Node, error) {
		reading := ctx
		if ctx.Err() != nil {
			return nil, errs.Interrupted(ctx, errs.ErrUnfinished)
		} else if failed[cid] != nil {
			return nil, failed[cid]
		} else if len(failed) > 0 {
			reading = core.WithoutRetries(ctx)
		}
		node, err := ns.Node(reading, cid)
		if err != nil {
			failed[cid] = err
		}
		return node, err
	}
}

// Node returns one node of a listing.
func (ns *Names) Node(ctx context.Context, cid slot.ContentID) (*listing.Node, error) {
	return ns.cache.nodes.get(ctx, cid, func() (*listing.Node, int, error) {
		b, err := ns.nodeBytes(ctx, cid)
		if err != nil {
			return nil, 0, err
		}
		node, err := listing.DecodeNode(b)
		return node, nodeInMemory * len(b), err
	})
}

// nodeBytes asks for a node once. If that fails it waits for the node's hosts, for at most half of the time that is left, so that a gap
// leaves some for the other keys. It does not wait again for one that it has lately waited for, or each key in a gap would take that long.
func (ns *Names) nodeBytes(ctx context.Context, cid slot.ContentID) ([]byte, error) {
	if r := rehearsalOf(ctx); r != nil {
		if b, ok := r.nodes.Load(cid); ok {
			return b.([]byte), nil
		}
	}
	b, err := ns.smallFile(core.WithoutRetries(ctx), cid)
	if _, awaited := ns.cache.awaitedNodes.Load(cid); errs.CodeOf(err) != rpc.Unavailable || awaited || core.IsHurried(ctx) {
		return b, err
	}
	waiting := ctx
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	b, again := ns.smallFile(waiting, cid)
	if again == nil || ctx.Err() != nil {
		return b, again
	}
	ns.cache.awaitedNodes.Store(cid, true)
	time.AfterFunc(awaitedLife, func() { ns.cache.awaitedNodes.Delete(cid) })
	if waiting.Err() != nil { // The caller's own time has not run out.
		return nil, err
	}
	return nil, again
}

// AsDependency rewords the error of a file that a name points at. That such a file is unknown says nothing of whether
// a key exists, or of whether the name must be resumed, and a bad ID there is no mistake of the caller's. The end of a term stays as it is.
func AsDependency(err error) error {
	switch {
	case errors.Is(err, api.ErrExpired):
	case errs.CodeOf(err) == rpc.NotFound || errors.Is(err, api.ErrCatalogLost):
		return rpc.Errorf(rpc.Unavailable, "a file that the name needs is missing: %v", err)
	case errs.CodeOf(err) == rpc.Usage:
		return fmt.Errorf("%w: %v", listing.ErrInvalid, err)
	}
	return err
}
