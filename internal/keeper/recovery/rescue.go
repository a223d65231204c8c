package recovery

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
)

// A file from lost history that k shelves prove may have been acknowledged, so it is repaired in full. Its own
// group cannot always do that: another file may have its place, or it may be partial there. It is then rescued:
// listed in a new group whose seats are all vacant, which repairs fill from the old shelves. Those stay as they are.
//
// Such a file cannot be told from junk that k hosts with old labels keep. So a rescue takes the files of one
// shelf, and each shelf has one rescue. Junk uses up only those of the hosts that keep it.

// rescuable returns the files from lost history that k hosts keep, and that no group repairs in full.
func (s *Service) rescuable(shelves []extras) map[group.Place]bool {
	files, forgotten := map[group.Place]bool{}, map[group.Place]bool{}
	for _, shelf := range shelves {
		for _, p := range shelf.Kept {
			forgotten[p] = forgotten[p] || shelf.Forgotten
		}
	}
	for p, support := range supportsOf(shelves) {
		if forgotten[p] && support.shelves() >= p.Entry.Code.K && isWithin(p, s.farthestEnd()) && !s.isInSafeGroup(p.Entry, shelves[0].Shown.Label.Shelf.Group) {
			files[p] = true
		}
	}
	return files
}

// isInSafeGroup reports whether a file has been rescued, or is listed on hosts that nobody had a say in.
// Hosts that add a file to their own group must not keep it from being rescued by that. Nor does a
// temporary copy that is older than the group in which the file was found, and so may end sooner.
func (s *Service) isInSafeGroup(e slot.Entry, foundIn group.ID) bool {
	return slices.ContainsFunc(s.Catalog.Find(e.CID), func(f catalog.Found) bool {
		rec, ok := s.Catalog.Group(f.Group)
		older := e.Term.IsTemporary() && f.Group.Made().Before(foundIn.Made())
		return ok && f.Place.Entry == e && !older && (rec.Rescue || rec.ChosenBy == nil && !rec.IsPartial(f.Place.Offset))
	})
}

// nextRescue returns the most of some files that one shelf keeps, among those that have had no rescue, and its host.
func nextRescue(rec *group.Record, shelves []extras, files map[group.Place]bool) (host group.HostNum, most group.List) {
	for _, shelf := range shelves {
		if slices.Contains(rec.RescuedFrom, shelf.Host) {
			continue
		}
		var list group.List
		for _, p := range shelf.Kept {
			if at, fits := list.Fit(p); fits && files[p] && (len(list) == 0 || p.Entry.Code == list[0].Entry.Code && p.Entry.Term == list[0].Entry.Term) {
				list = slices.Insert(list, at, p)
			}
		}
		if len(list) > len(most) {
			host, most = shelf.Host, list
		}
	}
	return host, most
}

// dueForRescue returns the files that are worth a challenge, by the hosts' word. While repairs wait
// there are none, as a group that has rescued them may have yet to be heard of.
func (s *Service) dueForRescue(rec *group.Record, shelves []extras) map[group.Place]bool {
	files := s.rescuable(shelves)
	if _, list := nextRescue(rec, shelves, files); len(list) == 0 || s.RepairsWait(s.View()) {
		return nil
	}
	return files
}

// rescue gives new groups to the files that a group's shelves have proved, but for those that it is about to repair in full.
func (s *Service) rescue(ctx context.Context, id group.ID, proved []extras, staying group.List) error {
	for {
		made, err := s.Catalog.Rescue(ctx, id, func(from *group.Record) (*group.Record, group.List) {
			files := s.rescuable(proved)
			for _, p := range staying {
				delete(files, p)
			}
			host, list := nextRescue(from, proved, files)
			if len(list) == 0 {
				return nil, nil
			}
			from.RescuedFrom = append(from.RescuedFrom, host)
			code := list[0].Entry.Code
			rec := &group.Record{
				ID: group.NewID(), Code: code, Stage: group.Sealed, Contents: list.Contents(),
				Seats: make([]group.Seat, code.N), RecoveredMS: time.Now().UnixMilli(), Rescue: true,
			}
			rec.StopSharing() // The old shelves choose the new hosts, if they serve only some.
			return rec, list
		})
		if err != nil || made == nil {
			return err
		}
		s.Log.Info("files rescued to a group of their own", "group", made.ID, "from", id, "files", made.Contents.Files)
		s.RepairDue.Raise()
	}
}
