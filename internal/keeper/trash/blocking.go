package trash

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// Nothing is purged from a group that is short of slots, with one exception. A stray shelf may keep an unlisted slot
// in the place of a listed file, and its host can then never rebuild that seat. A stolen keeper's key can leave
// such a slot on every free host, so that the group never becomes whole. The admin may purge those slots, and the shelf stays.

// blocksRepair reports whether an unlisted slot of a stray shelf lies where a listed file must go, while that shelf's seat needs repair.
func (s *Service) blocksRepair(shelf group.Label, p group.Place) bool {
	rec, known := s.Catalog.Group(shelf.Shelf.Group)
	h, _ := s.Catalog.HostByID(shelf.Host)
	if !known || rec.IndexOf(h.Num) == shelf.Shelf.Index {
		return false
	}
	ofThisSeat := func(need seats.Need) bool { return need.Shelf == shelf.Shelf }
	if !slices.ContainsFunc(seats.Needs(rec, s.View().Holder), ofThisSeat) {
		return false
	}
	list, _ := s.Catalog.Places(rec.ID)
	overlaps := func(listed group.Place) bool { return listed.Offset < p.End() && p.Offset < listed.End() }
	return !list.Has(p) && slices.ContainsFunc(list, overlaps)
}

// blockingSlotsOn returns a purge of those of a stray shelf's slots that block a repair.
func (s *Service) blockingSlotsOn(ctx context.Context, h catalog.Host, shelf group.Label) (api.Purge, error) {
	d, err := api.Describe.Do(ctx, s.Client, h.Peer, shelf.Shelf)
	if err == nil {
		err = d.Unlisted.Validate()
	}
	if err != nil {
		return api.Purge{}, err
	}
	blocking := slices.DeleteFunc(d.Unlisted, func(p group.Place) bool { return !s.blocksRepair(shelf, p) })
	return api.Purge{Label: shelf, Slots: blocking, Nonce: d.PurgeNonce}, nil
}

// onlyUnblocks reports whether a purge leaves its shelf in place, and takes only slots that block a repair.
func (s *Service) onlyUnblocks(p api.Purge) bool {
	other := func(place group.Place) bool { return !s.blocksRepair(p.Label, place) }
	return !p.Stray && len(p.Slots) > 0 && p.Slots.Validate() == nil && !slices.ContainsFunc(p.Slots, other)
}

// mayBeAcknowledged decides of a slot that blocks a repair, given the shelves that keep its file. A stolen key chooses both
// the slot and its label. So many copies of one slot count once, and a label from lost history counts only if there was a loss.
func (s *Service) mayBeAcknowledged(p group.Place, keeping []catalog.Unlisted, forgotten bool) bool {
	var indexes group.Indexes
	for _, u := range keeping {
		indexes.Add(u.Shelf.Index)
	}
	return indexes.Count() >= p.Entry.Code.K || forgotten && s.Catalog.Generation().WasLost()
}
