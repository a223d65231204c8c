package groups

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// Sources returns the holders of a group's seats, and the extra sources in its record. Health is
// per stripe, so even a shelf that is given up for lost is worth a try.
func (s *Service) Sources(v *view.View, rec *group.Record, fresh bool) []api.Source {
	sources := make([]api.Source, 0, len(rec.Seats))
	add := func(index int, num group.HostNum, doubtful bool) {
		if source, ok := s.Source(v, num, fresh); ok {
			source.Index, source.Doubtful = index, source.Doubtful || doubtful
			sources = append(sources, source)
		}
	}
	for i, seat := range rec.Seats {
		fault := seats.FaultOf(rec, i)
		add(i, seat.Host, fault.Kind != 0)
		for _, num := range fault.ExtraSources {
			add(i, num, true)
		}
	}
	return sources
}

// WithSpares adds to some of a group's sources its shelves that have no seat or are in the trash,
// whatever their hosts' standing. They are doubtful, and those whose hosts answer come first.
func (s *Service) WithSpares(v *view.View, rec *group.Record, sources []api.Source) []api.Source {
	spares := s.Catalog.SparesIn(rec.ID)
	if copies := s.copies.SparesIn(rec); len(copies) > 0 {
		spares = slices.Concat(spares, copies)
	}
	for _, silent := range []bool{false, true} {
		for _, spare := range spares {
			if source, ok := s.Source(v, spare.Host, true); ok && source.Silent == silent {
				source.Index, source.Doubtful = spare.Index, true
				sources = AddSource(sources, source)
			}
		}
	}
	return sources
}

// WithUnlisted adds to some of a group's sources the wanted ones of its shelves that keep files beyond the list.
func (s *Service) WithUnlisted(v *view.View, id group.ID, sources []api.Source, fresh bool, wanted func(catalog.Unlisted) bool) []api.Source {
	for _, u := range s.Catalog.UnlistedIn(id) {
		if source, ok := s.Source(v, u.Host, fresh); ok && wanted(u) {
			source.Index = u.Shelf.Index
			sources = AddSource(sources, source)
		}
	}
	return sources
}

// NoteSpare records a shelf that has just lost its seat or must wait for one, since its host's next inventory may be a period away.
// That inventory makes up for a failure.
func (s *Service) NoteSpare(ctx context.Context, host group.HostNum, shelf group.ShelfID) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	_ = s.Catalog.AddSpare(ctx, host, shelf)
}

// AddSource adds a source, unless its shelf is named already.
func AddSource(sources []api.Source, source api.Source) []api.Source {
	if slices.ContainsFunc(sources, func(other api.Source) bool { return other.Index == source.Index && other.Peer == source.Peer }) {
		return sources
	}
	return append(sources, source)
}

// maxRepairSources keeps a rebuild order well within its limit.
const maxRepairSources = 512

// RepairSources returns the sources for a rebuild. It names the spares only if the group is endangered, has
// holes, or may be on a thief's hosts. Otherwise the seats are enough, and many a spare's host lost its seat for lying or stalling.
func (s *Service) RepairSources(v *view.View, rec *group.Record) []api.Source {
	sources := s.Sources(v, rec, true)
	short := func(n seats.Need) bool { return n.Endangered || len(seats.FaultOf(rec, n.Shelf.Index).Holes) > 0 }
	if slices.ContainsFunc(seats.Needs(rec, v.Holder), short) || rec.Redraw.Due.Count() > 0 {
		sources = s.WithSpares(v, rec, sources)
	}
	return sources[:min(len(sources), maxRepairSources)]
}

// HasOtherSource reports whether a seat has a spare whose host answers, or any shelf on a host that
// has been sent away. Nobody pings such a host, so only a read can tell whether it is there.
func (s *Service) HasOtherSource(v *view.View, rec *group.Record, index int) bool {
	sentAway := func(num group.HostNum) bool {
		h := v.Host(num)
		return s.Self.Trust().Revoked(h.Record.Peer.ID) || h.Shelves == 0 && (h.Record.Standing == api.Banned || h.Retired() && h.Record.Dismissed())
	}
	inReach := func(spare catalog.Spare) bool {
		return spare.Index == index && (v.Host(spare.Host).Reachable() || sentAway(spare.Host))
	}
	return slices.ContainsFunc(seats.Holders(rec, index), sentAway) || slices.ContainsFunc(s.Catalog.SparesIn(rec.ID), inReach)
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
