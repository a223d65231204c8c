package intake

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// advance is what the commit of a version does to its name. For any other store it is zero.
type advance struct {
	swap    *catalog.HeadSwap
	writer  uint64
	removes bool // see [api.Advance]
}

// admitVersion checks an offer that has a version of a name. That must either follow the name's head, or be in the catalog already.
func (s *Service) admitVersion(ctx context.Context, operator identity.ID, req api.OfferRequest, files []*offeredFile) (err error) {
	switch f := files[0]; {
	case !slices.ContainsFunc(req.Files, func(e slot.Entry) bool { return e.Kind == slot.Version }):
	case len(files) > 1 || f.entry.Size > listing.MaxSize:
		return rpc.Errorf(rpc.Usage, "a version of a name is offered alone, and has at most %d bytes", listing.MaxSize)
	case req.Advance != nil:
		f.advance.writer = req.Advance.Writer
		if f.advance.swap, err = s.names.CheckAdvance(ctx, operator, f.entry, *req.Advance); f.advance.swap != nil {
			f.advance.removes = req.Advance.Removes && f.entry.Param > 1 // A resume may follow no head.
			f.copies = nil                                               // Hosts may have kept an earlier try, but only a commit swaps the head.
		}
	case !slices.ContainsFunc(s.Catalog.Find(f.entry.CID), func(c catalog.Found) bool { return c.Place.Entry == f.entry }):
		return rpc.Errorf(rpc.Usage, "a new version of a name must be offered with its signed statement")
	}
	return err
}

// isOvertaken reports whether a version's name has moved on since [Service.admitVersion].
func (s *Service) isOvertaken(a advance) bool {
	return a.swap != nil && s.Catalog.NameHead(a.swap.Name) != a.swap.Old
}

// senderKey returns what senders take turns at. For a version that is its number, whatever its
// bytes: only one of them can be committed, and hosts would keep the others for good.
func senderKey(e slot.Entry) slot.Entry {
	if e.Kind == slot.Version {
		return slot.Entry{Kind: e.Kind, CID: e.CID}
	}
	return e
}
