package keeper

import (
	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// board puts on a ticket, not yet placed, those riders that are plainly new, and
// returns their indexes. Whatever takes a second look (a copy, another sender, a
// quota, another taker) is left to that file's own offer. Together they stay under
// half a group, like any one file that shares it.
func (k *Keeper) board(t *ticket, from wire.Caller, riders []slot.Entry) (boarded []int) {
	v := k.view.Load()
	room, taker := k.shelfSize(v)/2-t.place.Entry.Layout().Span(), v.Taker(t.place.Entry.CID)
	for i, e := range riders[:min(len(riders), wire.MaxRiders)] {
		if e.Code == t.place.Entry.Code && e.Validate() == nil && e.Layout().Span() < room &&
			(taker != v.Self || v.Taker(e.CID) == taker) && k.claimRider(t, from, e) {
			boarded, room = append(boarded, i), room-e.Layout().Span()
		}
	}
	return boarded
}

func (k *Keeper) claimRider(t *ticket, from wire.Caller, e slot.Entry) bool {
	d := &k.desk
	d.mu.Lock()
	defer d.mu.Unlock()
	l, quota := d.loads[from.ID], from.Grant.Quota
	// A store is committed before it leaves d.senders, so one of the two shows it.
	if !d.tickets[t] || len(d.senders.tickets[e]) > 0 || len(k.copiesOf(e, from.ID)) > 0 || quota > 0 && k.catalog.Usage(from.ID)+l.bytes+catalog.Cost(e) > quota {
		return false
	}
	t.riders = append(t.riders, group.Place{Entry: e})
	d.senders.add(e, t)
	d.loads[from.ID] = load{l.tickets, l.bytes + catalog.Cost(e)}
	return true
}
