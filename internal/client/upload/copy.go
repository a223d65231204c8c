package upload

import (
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Copy is the copy of a file that an acknowledgement was for.
type Copy struct {
	Group  group.ID
	Offset int64         // of the file's slots on the group's shelves
	Hosts  []identity.ID // by index: those that passed the client's challenge. Slots move later.
}

// confirmedCopies has the copies whose hosts have passed a store's challenge.
type confirmedCopies map[slot.Entry]confirmedCopy

type confirmedCopy struct {
	group group.ID
	place group.Place
	hosts []rpc.Peer // by index
	sent  bool       // by this store, or its batch
}

func (cs confirmedCopies) add(c api.Copy, sent bool) {
	for _, p := range c.Places {
		cs[p.Entry] = confirmedCopy{c.Group, p, c.Hosts, sent}
	}
}

func (c confirmedCopy) acked() Copy {
	acked := Copy{Group: c.group, Offset: c.place.Offset}
	for _, host := range c.hosts {
		acked.Hosts = append(acked.Hosts, host.ID)
	}
	return acked
}

func (c confirmedCopy) location() api.Location {
	loc := api.Location{Group: c.group, Place: c.place}
	for i, host := range c.hosts {
		loc.Sources = append(loc.Sources, api.Source{Index: i, Peer: host})
	}
	return loc
}
