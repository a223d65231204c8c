package catalog

import (
	"iter"
	"slices"
	"weak"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// These let a caller read only the groups that concern it. At the target there are a million.

// GroupsWith returns the records of the groups in which any of some hosts has a seat, each once.
func (c *Catalog) GroupsWith(hosts []group.HostNum) []*group.Record {
	if len(hosts) == 0 {
		return nil
	}
	return read(c, func(s *state) []*group.Record {
		wanted, seats := make([]bool, len(s.groups)), 0
		for _, num := range hosts {
			for _, at := range s.shelves[num] {
				wanted[at] = true
			}
			seats += len(s.shelves[num])
		}
		records := make([]*group.Record, 0, min(seats, len(s.groups)))
		for at, ok := range wanted {
			if ok {
				records = append(records, s.groups[at].value)
			}
		}
		return records
	})
}

// warmAtOnce records fit the processor's first cache.
const warmAtOnce = 32

// Walk yields some records, faster than a loop does when they are many. Each lies somewhere else in a gigabyte, so a
// loop would spend its time waiting for memory. Walk first reads a little of the next few, and those waits overlap.
func Walk(records []*group.Record) iter.Seq[*group.Record] {
	return func(yield func(*group.Record) bool) {
		for some := range slices.Chunk(records, warmAtOnce) {
			warm(some)
			for _, rec := range some {
				if !yield(rec) {
					return
				}
			}
		}
	}
}

// warm reads the parts of records that a search for needs does. It returns their sum, so that the reads are not optimised away.
//
//go:noinline
func warm(records []*group.Record) (sum int) {
	const seatsInALine = 8 // of the cache
	for _, rec := range records {
		sum += int(rec.ID[0]) + rec.Contents.Files + len(rec.Seats) + len(rec.WriteOffs) + int(rec.Redraw.Order) + rec.Redraw.Due.Count()
	}
	for _, rec := range records {
		for i := 0; i < len(rec.Seats); i += seatsInALine {
			sum += int(rec.Seats[i].Host)
		}
	}
	return sum
}

// A Cursor says which records a caller of [Catalog.ChangedGroups] has seen. The zero Cursor has seen none.
type Cursor struct {
	state    weak.Pointer[state] // Revisions repeat when etcd goes back in time, but the state is then replaced.
	revision int64
}

// ChangedGroups returns the records that have been written since a cursor, and moves it on. If the catalog has been
// loaded anew it returns them all and says so, and groups that the caller knew may no longer exist.
func (c *Catalog) ChangedGroups(since *Cursor) (records []*group.Record, all bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	now := Cursor{weak.Make(c.state), c.state.revision}
	if now == *since {
		return nil, false
	}
	all = now.state != since.state
	for _, g := range c.state.groups {
		if g.value != &noRecord && (all || g.revision > since.revision) {
			records = append(records, g.value)
		}
	}
	*since = now
	return records, all
}
