package verdict

import (
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// ownFiles is more than a simulated host's files take, apart from its shelves.
const ownFiles = 256 << 10

// rooms is how much the hosts that have a limit could take, by their disks.
type rooms struct {
	of      map[string][]roomAt // by host, earliest first
	largest map[string]int64    // the bytes of each group's largest shelf
	lacking map[demand]record.Spans
}

// roomAt is the least room that a host had during a span.
type roomAt struct {
	record.Span
	bytes int64
}

// demand is room that a host is asked for.
type demand struct {
	host  string
	bytes int64
}

func (h *history) readRooms() {
	h.rooms = rooms{of: map[string][]roomAt{}, largest: map[string]int64{}, lacking: map[demand]record.Spans{}}
	var short map[string]record.Spans
	for _, node := range h.Nodes {
		if node.Space == 0 {
			continue
		} else if short == nil {
			short = h.shortGroups()
		}
		h.rooms.of[node.Name] = h.roomOn(node, short)
	}
}

// shortGroups returns when each group lacked a slot, and for a grace after. It then needs its trash.
func (h *history) shortGroups() map[string]record.Spans {
	short := map[string]record.Spans{}
	for _, p := range h.ackedPlacings() {
		for i := range p.holdings {
			short[p.group] = short[p.group].Plus(h.lacking(p, i).Prolong(h.grace))
		}
	}
	return short
}

// roomOn counts as room what is empty, and the trash that has had a day of its host's running time and that no group needs.
// A host keeps an eighth of its space, or 4 MiB, back from all slots.
func (h *history) roomOn(host record.Node, short map[string]record.Spans) (room []roomAt) {
	empty, stopped := host.Space-min(host.Space/8, 4<<20)-ownFiles, h.under(host.Name, record.Down, record.Full)
	shelves, trash, trashed := map[record.Shelf]int64{}, map[record.Shelf]int64{}, map[record.Shelf]record.Time{}
	sweeps := slices.DeleteFunc(slices.Clone(h.Sweeps), func(s record.Sweep) bool { return s.Host != host.Name })
	for t, step := h.Sweeps[0].From, h.grace/5; t < h.end; t = t.Add(step) {
		now, least := record.Span{From: t, To: t.Add(step)}, empty
		for ; len(sweeps) > 0 && sweeps[0].To < now.To; sweeps = sweeps[1:] {
			for _, size := range sweeps[0].Sizes {
				sizes := shelves
				if !size.Trash {
					h.rooms.largest[size.Group] = max(h.rooms.largest[size.Group], size.Bytes)
				} else if sizes = trash; size.Bytes > trash[size.Shelf] {
					trashed[size.Shelf] = sweeps[0].To
				}
				empty, sizes[size.Shelf] = empty+sizes[size.Shelf]-size.Bytes, size.Bytes
			}
			least = min(least, empty)
		}
		for shelf, bytes := range trash {
			if (record.Span{From: trashed[shelf], To: t}).Minus(stopped).Length() > day*h.run.Deadline+h.grace && !short[shelf.Group].Touches(now) {
				least += bytes
			}
		}
		room = append(room, roomAt{now, least})
	}
	return room
}

// lacksRoom returns when a host could not have taken a shelf of a group.
func (h *history) lacksRoom(host, group string) record.Spans {
	d := demand{host, h.rooms.largest[group]}
	lacking, known := h.rooms.lacking[d]
	if !known {
		for _, room := range h.rooms.of[host] {
			if room.bytes < d.bytes {
				lacking = append(lacking, room.Span)
			}
		}
		lacking = record.Union(lacking...)
		h.rooms.lacking[d] = lacking
	}
	return lacking
}

// shortOfHosts returns when no keeper could give an order, or fewer than n fit hosts had a slot of a file or the room for one.
// At any other time some host can take a slot, if need be once it has handed over a stray.
func (h *history) shortOfHosts(p *placing) record.Spans {
	if len(h.rooms.of) == 0 {
		return h.groupless
	} else if p.shortOfHosts != nil {
		return p.shortOfHosts
	}
	has, useless := map[string]record.Spans{}, map[string]record.Spans{}
	for _, c := range slices.Concat(p.holdings...) {
		has[c.host] = has[c.host].Plus(record.Spans{c.perhaps()})
	}
	for _, host := range h.hosts {
		useless[host] = h.unfit(host)
		for _, s := range h.lacksRoom(host, p.group) {
			useless[host] = append(useless[host], s.Minus(has[host])...)
		}
		useless[host] = record.Union(useless[host]...)
	}
	tooMany := max(len(h.hosts)-h.run.N+1, 1)
	p.shortOfHosts = h.groupless.Plus(record.AtLeast(tooMany, slices.Collect(maps.Values(useless))...).Prolong(h.grace))
	return p.shortOfHosts
}

// filled returns when the swarm had been given all the files that it would take.
func (h *history) filled() (spans record.Spans) {
	for _, f := range h.Faults {
		if f.Has(record.Filled) {
			spans = spans.Plus(record.Spans{f.Span})
		}
	}
	return spans
}
