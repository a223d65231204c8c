package groups

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// Reach says which of a group's shelves a reader is told of, besides the seated and backing ones.
type Reach struct {
	Fresh    bool                        // as in [Service.Source]
	Unlisted func(catalog.Unlisted) bool // those that keep files beyond the list, if it is not nil and accepts them
	Spares   bool
	Building bool
}

// Shelves returns a group's table, as far as it is in some reach. Spares whose hosts answer come before the others.
func (s *Service) Shelves(v *view.View, rec *group.Record, reach Reach) shelves.Table {
	var unlisted, answering, silent, building shelves.Table
	if reach.Unlisted != nil {
		for _, u := range s.Catalog.UnlistedIn(rec.ID) {
			if reach.Unlisted(u) {
				unlisted = append(unlisted, shelves.Row{Index: u.Shelf.Index, Host: u.Host, State: shelves.Unlisted})
			}
		}
	}
	if reach.Spares {
		for _, row := range slices.Concat(s.Catalog.SparesIn(rec.ID), s.copies.SparesIn(rec)) {
			if source, _ := s.Source(v, row.Host, true); source.Silent {
				silent = append(silent, row)
			} else {
				answering = append(answering, row)
			}
		}
	}
	if reach.Building {
		building = v.Rebuilds[rec.ID]
	}
	return shelves.Of(rec, unlisted, answering, silent, building)
}

// Sources returns where to read a group's files. Health is per stripe, so even a shelf that is given up for lost
// is worth a try, whatever its host's standing. One that no keeper challenges is doubtful.
func (s *Service) Sources(v *view.View, rec *group.Record, reach Reach) []api.Source {
	rows := s.Shelves(v, rec, reach)
	sources := make([]api.Source, 0, len(rows))
	for _, row := range rows {
		if source, ok := s.Source(v, row.Host, reach.Fresh); ok {
			sound := row.State == shelves.Unlisted || row.State == shelves.Seated && seats.FaultOf(rec, row.Index).Kind == 0
			source.Index, source.Doubtful = row.Index, source.Doubtful || !sound
			sources = append(sources, source)
		}
	}
	return sources
}

// SparesFor returns the spares of one seat. A seated shelf is among them if it was in the trash at its host's last inventory.
func (s *Service) SparesFor(rec *group.Record, index int) []group.HostNum {
	return slices.Concat(s.Catalog.SparesIn(rec.ID), s.copies.SparesIn(rec)).Hosts(index, shelves.Stray, shelves.Standby)
}

// NoteSpare records a shelf that has just lost its seat or must wait for one, since its host's next inventory may be a period away.
// That inventory makes up for a failure.
func (s *Service) NoteSpare(ctx context.Context, host group.HostNum, shelf group.ShelfID) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	h, _ := s.Catalog.Host(host)
	_ = s.Catalog.UpdateSpares(ctx, shelf.Group, func(t shelves.Table) shelves.Table { return t.Shown(shelf.Index, host, h.Blameless(s.Self.Trust())) })
}

// maxRepairSources keeps a rebuild order well within its limit.
const maxRepairSources = 512

// RepairSources returns the sources for a rebuild. It names the spares only if the group is endangered, has
// holes or unproved seats, or may be on a thief's hosts. Otherwise the seats are enough, and many a spare's host lost its seat for lying or stalling.
func (s *Service) RepairSources(v *view.View, rec *group.Record) []api.Source {
	return s.RepairSourcesAnd(v, rec, nil)
}

// RepairSourcesAnd is [Service.RepairSources] with some of the shelves that keep files beyond the list.
func (s *Service) RepairSourcesAnd(v *view.View, rec *group.Record, unlisted func(catalog.Unlisted) bool) []api.Source {
	short := func(n seats.Need) bool { return n.Endangered || len(seats.FaultOf(rec, n.Shelf.Index).Holes) > 0 }
	spares := slices.ContainsFunc(seats.Needs(rec, v.Holder), short) || rec.Redraw.Due.Count() > 0 || rec.Unproved.Count() > 0
	sources := s.Sources(v, rec, Reach{Fresh: true, Spares: spares, Unlisted: unlisted})
	return sources[:min(len(sources), maxRepairSources)]
}

// HasOtherSource reports whether a seat has a spare whose host answers, or any shelf on a host that
// has been sent away. Nobody pings such a host, so only a read can tell whether it is there.
func (s *Service) HasOtherSource(v *view.View, rec *group.Record, index int) bool {
	sentAway := func(num group.HostNum) bool {
		h := v.Host(num)
		return s.Self.Trust().Revoked(h.Record.Peer.ID) || h.Shelves == 0 && (h.Record.Standing == api.Banned || h.Retired() && h.Record.SentAway)
	}
	inReach := func(num group.HostNum) bool { return v.Host(num).Reachable() || sentAway(num) }
	return slices.ContainsFunc(seats.Holders(rec, index), sentAway) || slices.ContainsFunc(s.Catalog.SparesIn(rec.ID).Hosts(index, shelves.Stray, shelves.Standby), inReach)
}

// Source returns a host's address and state. Unless fresh is set it uses the view, which is ten
// times as quick as the catalog. But a host that the view lacks may have joined since, or
// have taken the number of one that the view has for gone.
func (s *Service) Source(v *view.View, num group.HostNum, fresh bool) (api.Source, bool) {
	if s, ok := v.Source(num); ok && !fresh {
		return s, true
	}
	record, ok := s.Catalog.Host(num)
	return v.Host(num).Source(record), ok
}
