package groups

import (
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// Sources returns every host that may have some of a group's slots. Health is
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
