package seats

import "github.com/ferrowood/holdfast/internal/format/group"

// A stolen key can give seats to its own hosts, and have honest keepers sign for them. Nothing in the
// catalog or on a shelf then tells those hosts from others, so only a new draw is safe. When the admin
// brings back the trash, each seat that has an old shelf on some other host goes to a host that is drawn
// anew, and that shelf is not handed over until then.

// WantsRedraw reports whether an order to untrash has yet to ask for a new draw of the seat that a host has an old shelf for.
func WantsRedraw(rec *group.Record, order uint64, index int, host group.HostNum) bool {
	if index < 0 || index >= len(rec.Seats) || rec.Seats[index].Host == host || !OwesAny(rec, index) {
		return false
	}
	return rec.Redraw.Order != order || !rec.Redraw.Asked.Has(index)
}

// Redraw has a seat moved.
func Redraw(rec *group.Record, order uint64, index int) {
	if rec.Redraw.Order != order {
		rec.Redraw.Order, rec.Redraw.Asked = order, nil
	}
	rec.Redraw.Asked.Add(index)
	rec.Redraw.Due.Add(index)
}
