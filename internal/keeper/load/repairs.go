package load

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
)

// fewRebuilds share a link without keeping each other waiting, whatever their code.
const fewRebuilds = 4

// RepairsFill reports whether a host is a source for so many rebuilds that they may be taking all of its upload.
// A rebuild spreads one link's worth over d helpers, so d rebuilds would fill a helper's. Half as many do on a link that has other work.
//
// It goes by orders that keepers have signed for other hosts, so the host's own word counts for nothing. Nor do
// the rebuilds of its own seats, which its failures bring about. Unlike [Service.InStorm], it counts every keeper's orders.
func (s *Service) RepairsFill(num group.HostNum) bool {
	v := s.View()
	if len(v.Rebuilds) == 0 {
		return false
	}
	rebuilds, links := 0, 0.0
	for _, rec := range s.Catalog.RecordsOf(num) {
		for _, shelf := range v.Rebuilds[rec.ID] {
			if shelf.Index != rec.IndexOf(num) && shelf.Host != num && s.underWay(rec, shelf) {
				rebuilds, links = rebuilds+1, links+1/float64(max(rec.Code.D, rec.Code.K))
			}
		}
	}
	return rebuilds >= fewRebuilds && links >= 0.5
}

// underWay leaves out an order whose seat has changed hands since, which a host could go on showing for ever.
func (s *Service) underWay(rec *group.Record, shelf shelves.Row) bool {
	h := s.View().Host(shelf.Host)
	at := slices.IndexFunc(h.Status.Orders, func(o planner.Order) bool { return o.Shelf == group.ShelfID{Group: rec.ID, Index: shelf.Index} })
	return h.Reachable() && at >= 0 && h.Status.Orders[at].StandsIn(rec)
}
