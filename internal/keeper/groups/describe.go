package groups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// ErrUnsound means that a shelf's label is forged, impossible or another's, or was signed by a revoked key.
var ErrUnsound = errors.New("the shelf is not one that a keeper ordered")

// ErrRevoked is the [ErrUnsound] of a guest's label that is sound but for its signer's revocation. The label and the
// host's word on its slots come with it, and the seal does not.
var ErrRevoked = fmt.Errorf("%w: its signer has been revoked", ErrUnsound)

// Describe asks a host about one shelf, and checks the signatures in the answer.
func (s *Service) Describe(ctx context.Context, host rpc.Peer, shelf group.ShelfID) (seats.Shown, error) {
	return s.describe(ctx, api.Describe, host, shelf)
}

// DescribeTrashed is [Service.Describe] for a shelf in the trash.
func (s *Service) DescribeTrashed(ctx context.Context, host rpc.Peer, shelf group.ShelfID) (seats.Shown, error) {
	return s.describe(ctx, api.DescribeTrashed, host, shelf)
}

func (s *Service) describe(ctx context.Context, call rpc.Call[group.ShelfID, api.Description], host rpc.Peer, shelf group.ShelfID) (seats.Shown, error) {
	reply, err := node.Ask(ctx, s.Node, s.Deadline.SlowCallTimeout(), call, host, shelf)
	if err != nil {
		return seats.Shown{}, err
	}
	if max(len(reply.Places), len(reply.Unlisted)) > group.MaxFiles {
		return seats.Shown{}, ErrUnsound
	}
	d := seats.Shown{Places: validPlaces(reply.Places), Unlisted: validPlaces(reply.Unlisted), Unreadable: reply.Unreadable}
	trust := s.Self.Trust()
	d.Label, d.SignerRemoved, err = reply.Label.OpenPast(trust)
	revoked := errors.Is(err, identity.ErrRevoked)
	if revoked {
		d.Label, err = reply.Label.Peek()
		d.SignerRemoved, err = true, cmp.Or(err, d.Label.Validate())
	}
	if err != nil || d.Label.Shelf != shelf || d.Label.Host != host.ID {
		return seats.Shown{Places: d.Places}, ErrUnsound
	}
	if d.SignerRemoved && !trust.Set().HasHadCode(d.Label.Code) {
		s.unknownCodes.note(d.Label)
		return seats.Shown{Places: d.Places}, ErrUnsound // With a k of 1 its host alone could list junk.
	}
	// Otherwise a stolen key's label could give a group's true list a record with too few seats.
	otherCode := func(p group.Place) bool { return p.Entry.Code != d.Label.Code }
	d.Places, d.Unlisted = slices.DeleteFunc(d.Places, otherCode), slices.DeleteFunc(d.Unlisted, otherCode)
	// An honest host refuses a revoked key, so it had the label before, and the label counts as a removed key's does.
	// A guest may be the thief's own, and could have junk listed for ever.
	if record, _ := s.Catalog.HostByID(host.ID); revoked && (!trust.Invited(host.ID, record.Voucher) || trust.Revoked(host.ID)) {
		return d, ErrRevoked
	} else if reply.Seal != nil && len(d.Places) > 0 {
		seal, removed, err := reply.Seal.OpenPast(trust)
		// A working keeper's open group has never been sealed, whatever a removed key says.
		rec, known := s.Catalog.Group(shelf.Group)
		forged := removed && known && rec.Stage == group.Open && !Orphaned(rec, s.Catalog.Keepers())
		d.Sealed = err == nil && !forged && seal.Group == shelf.Group && seal.Contents == d.Places.Contents()
		if d.SealerRemoved = removed; d.Sealed {
			d.SealChosenBy = seal.ChosenBy
		}
	}
	return d, nil
}

// validPlaces returns the places that could be on a shelf, in the order of a list.
func validPlaces(places group.List) group.List {
	slices.SortStableFunc(places, group.ByOffset)
	return slices.DeleteFunc(places, func(p group.Place) bool { return p.Validate() != nil })
}

// Label signs the order for a host to hold a shelf. If the host has that seat in rec,
// the label is its assignment.
func (s *Service) Label(rec *group.Record, index int, h catalog.Host) identity.Signed[group.Label] {
	var joined group.Instant
	if trust := s.Self.Trust(); !trust.Set().Closed || trust.Invited(h.Peer.ID, h.Voucher) {
		joined = h.FirstDay()
	}
	return identity.Sign(s.Self, group.Label{
		Mark: s.Catalog.Mark(), Shelf: group.ShelfID{Group: rec.ID, Index: index}, Code: rec.Code, Host: h.Peer.ID, Order: rec.Version,
		Assigned: rec.Seats[index].Host == h.Num, Joined: joined, ChosenBy: rec.Chooser(),
	})
}

// Assign has the holder of a seat in rec keep its assignment, so that a catalog that
// forgets who had the seat can read it from the shelf.
func (s *Service) Assign(ctx context.Context, rec *group.Record, index int, holder catalog.Host) error {
	_, err := node.Ask(ctx, s.Node, s.Deadline.Grace(), api.OpenShelf, holder.Peer, s.Label(rec, index, holder))
	return err
}
