package catalog

import (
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
		if all || g.revision > since.revision {
			records = append(records, g.value)
		}
	}
	*since = now
	return records, all
}
