package recovery

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A slot that exists is used. So an inventory also records the host's spares: its strays and the
// shelves in its trash. Look-ups and rebuild orders name them as sources.

func withoutTrash(page []api.Holding) []api.Holding {
	return slices.DeleteFunc(slices.Clone(page), func(held api.Holding) bool { return held.Trashed })
}

// findSpares adds to spares those on one page of a host's inventory, and to c the trash that it could not examine or bring back.
func (s *Service) findSpares(ctx context.Context, h catalog.Host, page []api.Holding, spares *[]group.ShelfID, c *comparison) error {
	return task.EachOf(page, ShelvesAtOnce, func(held api.Holding) error {
		spare, err := s.isSpare(ctx, h, held)
		c.mu.Lock()
		defer c.mu.Unlock()
		if held.Trashed && err != nil && !errors.Is(err, node.ErrTooSoon) {
			s.noteMissed(c, held.Shelf)
		}
		if errors.Is(err, errStaysInTrash) {
			err = nil
		}
		if spare && len(*spares) < catalog.MaxSpares {
			*spares = append(*spares, held.Shelf)
		}
		return err
	})
}

// isSpare believes a shelf once it has shown a keeper's label, or any stranger could crowd out the sources of every
// group. A shelf in the trash or on a revoked host also brings back a group that the catalog has lost, since all its shelves may be there.
// It fails only if such a group may have been missed.
func (s *Service) isSpare(ctx context.Context, h catalog.Host, held api.Holding) (bool, error) {
	id, describe := held.Shelf.Group, s.groups.Describe
	rec, known := s.Catalog.Group(id)
	recorded := s.Catalog.SparesIn(id).StateOf(held.Shelf.Index, h.Num).IsSpare()
	asked := recorded && !s.isUnread(h, held.Shelf) // to come back, if it had to
	switch {
	case s.Catalog.HasEnded(rec) && rec.Contents.Files == 0:
		s.keepEnded(ctx, h, held, rec)
		return false, nil
	case held.Trashed && asked && known && !s.Catalog.Lacks(id):
		return true, nil
	case held.Trashed:
		describe = s.groups.DescribeTrashed
	case !s.Self.Trust().Revoked(h.Peer.ID) && (!known || seatOf(rec, held.Shelf.Index).Host == h.Num): // A revoked host has only spares.
		return false, nil
	case recorded && known:
		return true, nil
	case !held.Assigned && slices.Contains(s.View().Host(h.Num).Status.Building, held.Shelf) && !(known && s.isBelowK(rec)):
		return false, nil // It will soon have its seat.
	}
	shown, err := describe(ctx, h.Peer, held.Shelf)
	// A revoked label makes no spare, so only the host's first inventory asks for an unsealed shelf, or it could never stay dropped.
	if errors.Is(err, groups.ErrRevoked) && held.Trashed &&
		(!known || len(shown.Places) == 0 && s.isUnseen(h, held.Shelf) && s.Catalog.Generation().Forgot(shown.Label.Mark)) {
		return recorded, s.bringBack(ctx, h, held.Shelf) // Its files cannot be listed, but are then read and warned of.
	} else if hasNoShelf(err) || err != nil && known {
		return recorded, nil
	} else if err != nil {
		return false, err
	}
	if !known && (shown.ListStands() || !held.Trashed && !shown.SignerRemoved) {
		// Another host's inventory may make the record first.
		if _, err := s.recoverGroup(ctx, shown); err != nil && !errors.Is(err, catalog.ErrConflict) {
			return true, err
		}
	}
	s.learnList(ctx, shown)
	empty := !known || rec.Contents.Files == 0
	if !held.Trashed || shown.Sealed && !(shown.SealerRemoved && empty) || known && (asked || !s.Catalog.Generation().Forgot(shown.Label.Mark)) {
		return true, nil
	}
	// Once it is recorded it is asked for again only if its host has refused.
	err = s.bringBack(ctx, h, held.Shelf)
	return errors.Is(err, node.ErrTooSoon) || (err == nil || errors.Is(err, errStaysInTrash)) && !empty, err
}

// keepEnded keeps the record of an ended group while a shelf of it is in the trash, where a handover leaves one for a week.
// With no record, a wrong date would have the group recovered from that shelf.
func (s *Service) keepEnded(ctx context.Context, h catalog.Host, held api.Holding, rec *group.Record) {
	if !held.Trashed || !s.Catalog.IsHalfSpent(rec) {
		return
	}
	if _, err := s.groups.DescribeTrashed(ctx, h.Peer, held.Shelf); err == nil {
		ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
		defer cancel()
		_ = s.Catalog.KeepEnded(ctx, rec.ID) // The next inventory tries again.
	}
}

// isBelowK reports whether a group has too few sources for any move to be resumed.
func (s *Service) isBelowK(rec *group.Record) bool {
	return slices.ContainsFunc(seats.Needs(rec, s.View().Holder), func(n seats.Need) bool { return n.Margin < 0 })
}

// errStaysInTrash means that a host cannot now bring back a shelf that does not name its files.
var errStaysInTrash = errors.New("the shelf stays in the trash")

// bringBack takes a shelf with no current keeper's list out of the trash, as only its proofs show all its files. Any label does
// that, so it sends the shelf's own. It fails if the host obeys, since the inventory must then be taken again.
func (s *Service) bringBack(ctx context.Context, h catalog.Host, shelf group.ShelfID) error {
	d, err := node.Ask(ctx, s.Node, s.Deadline.SlowCallTimeout(), api.DescribeTrashed, h.Peer, shelf)
	if err == nil {
		_, err = node.Ask(ctx, s.Node, s.Deadline.SlowCallTimeout(), api.OpenShelf, h.Peer, d.Label)
	}
	if refusal, ok := errors.AsType[*rpc.Error](err); ok && len(d.Places) == 0 && (refusal.Code == rpc.Unavailable || refusal.Code == rpc.Busy) {
		return errStaysInTrash
	} else if ok {
		return nil // It would refuse again, as when it holds another shelf of the group.
	}
	return cmp.Or(err, node.ErrTooSoon)
}

// recordSpares writes the rows that differ between those that a host had before its inventory, and the spares that
// it has shown. A row that has changed meanwhile is a move's, and is newer.
// It does not fail the inventory, on which the scan waits. The next one goes on.
func (s *Service) recordSpares(ctx context.Context, h catalog.Host, before map[group.ShelfID]shelves.State, spares []group.ShelfID) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	h, _ = s.Catalog.Host(h.Num)
	blameless, after := h.Blameless(s.Self.Trust()), map[group.ShelfID]shelves.State{}
	for shelf := range before {
		after[shelf] = 0
	}
	for _, shelf := range spares {
		after[shelf] = before[shelf].WhenShown(blameless)
	}
	maps.DeleteFunc(after, func(shelf group.ShelfID, state shelves.State) bool { return state == before[shelf] })
	err := task.EachOf(slices.SortedFunc(maps.Keys(after), group.ShelfID.Compare), rowsAtOnce, func(shelf group.ShelfID) error {
		return s.Catalog.UpdateSpares(ctx, shelf.Group, func(t shelves.Table) shelves.Table {
			if t.StateOf(shelf.Index, h.Num) != before[shelf] {
				return t
			}
			return t.With(shelf.Index, h.Num, after[shelf])
		})
	})
	if err != nil {
		s.Log.Debug("cannot record a host's spare shelves", "host", h.Peer.ID.Short(), "error", err)
	}
}

// rowsAtOnce fills a batch of the catalog's writes.
const rowsAtOnce = 64

var revokedTask = &task.Kind{Name: "record the shelves of a revoked host", Limit: 8}

// startRevoked has the spares of this keeper's revoked hosts recorded, once a period. Such a host can
// neither join nor be pinged, and so has no inventory. It is read from, and never given a slot.
func (s *Service) startRevoked(v *view.View) {
	if len(s.Self.Trust().Revocations()) == 0 {
		return
	}
	for h := range v.All() {
		record := h.Record
		if h.Keeper != v.Self || !h.Retired() || !s.Self.Trust().Revoked(record.Peer.ID) || time.Since(s.revoked.Get(h.Num)) < s.Settings.ProofPeriod() {
			continue
		}
		s.Tasks.Start(revokedTask, h.Num, func(ctx context.Context) error {
			defer s.revoked.Set(record.Num)
			ctx, cancel := context.WithTimeout(ctx, s.Deadline.Grace())
			defer cancel()
			var spares []group.ShelfID
			before := s.Catalog.SparesOn(record.Num)
			for page, err := range s.pagesOf(ctx, record, false) {
				if err != nil || s.findSpares(ctx, record, page, &spares, newComparison()) != nil {
					return nil // Most such hosts have been switched off.
				}
			}
			s.recordSpares(ctx, record, before, spares)
			return task.EachOf(spares, ShelvesAtOnce, func(shelf group.ShelfID) error { return s.relist(ctx, record, shelf) })
		})
	}
}

// relist lists again what a revoked host helps to prove of files that the catalog has lost, or that were struck out.
// Its silence does not save a file from that, so its return must undo it. Nothing is recorded on its word.
func (s *Service) relist(ctx context.Context, h catalog.Host, id group.ShelfID) error {
	if !s.mayHaveLostFiles(id.Group) {
		return nil
	}
	shelf, err := s.extrasOf(ctx, h, id)
	if err == nil && len(shelf.Kept) > 0 && (s.isStruck(id.Group) || shelf.Recovered) {
		s.Tasks.Start(growTask, id.Group, func(ctx context.Context) error { return s.grow(ctx, shelf) })
	}
	return err
}
