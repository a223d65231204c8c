package trash

import (
	"context"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/handover"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/recovery"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var errIncomplete = rpc.Errorf(rpc.Unavailable, "the catalog may not know of every file yet, so nothing can be purged; `holdfast status` says why")

// checkComplete fails if some unlisted slot may be of a file that the catalog has forgotten. The admin's
// command tries again while that is [rpc.Unavailable], which is no use if the admin is awaited.
func (s *Service) checkComplete(ctx context.Context) error {
	if s.IsSettled(ctx) {
		return nil
	} else if v := s.View(); v.Session != 0 && v.Phase != view.Scanning && v.WantsWord(s.Self.Trust().Set()) {
		return rpc.Errorf(rpc.Conflict, "the catalog is new or may be old, so an unlisted slot may be of an acknowledged file. "+
			"Nothing can be purged until the missing hosts are back and you have run `holdfast end-wait`; `holdfast status` counts them")
	}
	return errIncomplete
}

// listPurgeable asks this keeper's hosts afresh about the shelves that had something
// to purge at their last inventory. It tries each handover once more.
func (s *Service) listPurgeable(ctx context.Context, _ rpc.Caller, groups []group.ID) (found api.Purgeable, _ error) {
	if err := s.checkComplete(ctx); err != nil {
		return found, err
	}
	type candidate struct {
		Host  group.HostNum
		Shelf group.ShelfID
	}
	var candidates []candidate
	s.handover.EachStray(func(h catalog.Host, shelf group.ShelfID, note handover.StrayNote) {
		if (note.Stuck || note.Unlisted > 0) && (len(groups) == 0 || slices.Contains(groups, shelf.Group)) {
			candidates = append(candidates, candidate{h.Num, shelf})
		}
	})
	// At random, so that shelves that cannot be asked do not keep the others out.
	node.Rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	asked, slots := candidates[:min(len(candidates), api.MaxPurgeShelves)], 0
	found.Omitted = len(candidates) - len(asked)
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	var mu sync.Mutex
	return found, task.EachOf(asked, recovery.ShelvesAtOnce, func(c candidate) error {
		h, _ := s.Catalog.Host(c.Host)
		item, err := s.purgeableOn(ctx, h, c.Shelf)
		mu.Lock()
		defer mu.Unlock()
		if err != nil || slots+len(item.Slots) > api.MaxPurgeSlots {
			found.Omitted++
		} else if len(item.Slots) > 0 {
			found.Items, slots = append(found.Items, item), slots+len(item.Slots)
		}
		return nil
	})
}

// purgeableOn returns the slots of one shelf that nothing but a purge can free.
func (s *Service) purgeableOn(ctx context.Context, h catalog.Host, shelf group.ShelfID) (p api.Purge, _ error) {
	rec, ok := s.Catalog.Group(shelf.Group)
	if !ok || rec.Stage == group.Open {
		return p, catalog.ErrConflict
	}
	stray, err := s.handover.StrayOn(ctx, h, rec, shelf)
	if err != nil {
		return p, err
	}
	p.Label, p.Stray = stray.Label, rec.IndexOf(h.Num) != shelf.Index
	switch notWhole := s.handover.CheckWhole(rec); {
	case notWhole != nil && !p.Stray:
		err = notWhole
	case notWhole != nil:
		if p, err = s.blockingSlotsOn(ctx, h, stray.Label); len(p.Slots) == 0 {
			err = notWhole
		}
	case p.Stray:
		var reply api.DropReply
		reply, err = s.handover.HandOverShelf(ctx, stray, rec)
		p.Slots, p.Nonce = reply.Lacking, reply.PurgeNonce
	default:
		var d api.Description
		d, err = api.Describe.Do(ctx, s.Client, h.Peer, shelf)
		p.Slots, p.Nonce = d.Unlisted, d.PurgeNonce
	}
	if err != nil {
		return p, err
	}
	p.Slots = slices.DeleteFunc(p.Slots, func(place group.Place) bool { return s.isOnlyCopy(p.Label, place) })
	return p, s.checkUnlisted(ctx, p)
}

// isOnlyCopy reports whether an unlisted file on a shelf may have been acknowledged, and has no whole copy.
// Either k hosts keep it, or it is from lost history, and hosts that are away may have its other slots.
// Or the catalog had no room to record it, and cannot tell. A purge of the others makes that room.
func (s *Service) isOnlyCopy(shelf group.Label, p group.Place) bool {
	id := shelf.Shelf.Group
	h, _ := s.Catalog.HostByID(shelf.Host)
	keeping := slices.DeleteFunc(s.Catalog.UnlistedIn(id), func(u catalog.Unlisted) bool { return !u.Places.Has(p) })
	forgotten := slices.ContainsFunc(keeping, func(u catalog.Unlisted) bool { return u.Forgotten })
	unrecorded := s.Catalog.IsCut(h.Num) && !slices.ContainsFunc(keeping, func(u catalog.Unlisted) bool { return u.Host == h.Num })
	acknowledged := forgotten || len(keeping) >= p.Entry.Code.K
	if acknowledged && s.blocksRepair(shelf, p) {
		acknowledged = s.mayBeAcknowledged(p, keeping, forgotten)
	}
	return (acknowledged || unrecorded) && !s.groups.HasWholeCopy(p.Entry)
}

// checkUnlisted fails if a purge names a slot of a file that its group lists. A stray
// shelf may take with it those that are written off, since no seat will ever have them,
// and those that its seat lacks and cannot copy, as the stray's own are damaged.
func (s *Service) checkUnlisted(ctx context.Context, p api.Purge) error {
	id := p.Label.Shelf.Group
	s.groups.FetchList(ctx, id)
	rec, known := s.Catalog.Group(id)
	list, ok := s.Catalog.Places(id)
	damaged := sync.OnceValue(func() []int64 { // That is only the host's word, but it could delete them anyway.
		h, _ := s.Catalog.HostByID(p.Label.Host)
		offsets, _ := node.Ask(ctx, s.Node, s.Deadline.CallTimeout(), api.ListDamage, h.Peer, p.Label.Shelf)
		return offsets
	})
	mayGo := func(index int, offset int64) bool {
		return seats.WrittenOff(rec, index, offset) || seats.Lacks(rec, index, offset) && slices.Contains(damaged(), offset)
	}
	isListed := func(place group.Place) bool {
		return list.Has(place) && !(p.Stray && mayGo(p.Label.Shelf.Index, place.Offset))
	}
	switch {
	case p.Slots.Validate() != nil:
		return rpc.Errorf(rpc.Usage, "those slots could not be on one shelf")
	case !known || !ok:
		return node.ErrNoList
	case slices.ContainsFunc(p.Slots, isListed):
		return rpc.Errorf(rpc.Conflict, "one of the slots is of a file that its group lists")
	case slices.ContainsFunc(p.Slots, func(place group.Place) bool { return s.isOnlyCopy(p.Label, place) }):
		return rpc.Errorf(rpc.Conflict, "one of the slots is of a file that may have been acknowledged, and has no whole copy")
	}
	return nil
}

// purge takes the admin's order to its host, unless it has become unsafe since it was
// shown. A stray shelf must still hand over all the slots that the order omits.
func (s *Service) purge(ctx context.Context, _ rpc.Caller, signed identity.Signed[api.Purge]) (rpc.None, error) {
	p, err := signed.Open(s.Self.Trust())
	if err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Denied, "%v", err)
	} else if err := s.checkComplete(ctx); err != nil {
		return rpc.None{}, err
	}
	h, enrolled := s.Catalog.HostByID(p.Label.Host)
	rec, known := s.Catalog.Group(p.Label.Shelf.Group)
	unblocks := s.onlyUnblocks(p)
	if !enrolled || !known || rec.Stage == group.Open || !unblocks && p.Stray == (rec.IndexOf(h.Num) == p.Label.Shelf.Index) {
		return rpc.None{}, rpc.Errorf(rpc.Conflict, "the shelf has changed since it was shown")
	} else if err := s.checkUnlisted(ctx, p); err != nil {
		return rpc.None{}, err
	}
	if p.Stray {
		err = s.purgeStray(ctx, h, rec, p.Label.Shelf, signed)
	} else if err = s.handover.CheckWhole(rec); err == nil || unblocks { // Hosts that are away may have the file's other slots.
		_, err = node.Ask(ctx, s.Node, s.Deadline.Grace(), api.PurgeShelf, h.Peer, api.PurgeOrder{Purge: signed})
	}
	if err == nil {
		s.Log.Info("slots purged", "group", rec.ID, "index", p.Label.Shelf.Index, "host", h.Peer.ID.Short(), "slots", len(p.Slots))
		s.handover.Forget(h.Peer.ID, p.Label.Shelf)
		s.members.MonitorOf(h.Num).RequestInventory()
	}
	return rpc.None{}, err
}

func (s *Service) purgeStray(ctx context.Context, h catalog.Host, rec *group.Record, shelf group.ShelfID, purge identity.Signed[api.Purge]) error {
	if err := s.handover.CheckWhole(rec); err != nil {
		return err
	}
	stray, err := s.handover.StrayOn(ctx, h, rec, shelf)
	if err != nil {
		return err
	}
	drop, err := s.handover.PrepareDrop(ctx, stray, rec)
	if err != nil {
		return err
	}
	_, err = node.Ask(ctx, s.Node, s.handover.DropTimeout(rec), api.PurgeShelf, h.Peer, api.PurgeOrder{Purge: purge, Drop: new(identity.Sign(s.Self, drop))})
	return err
}
