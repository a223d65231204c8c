package client

import (
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Copy is the copy of a file that an acknowledgement was for, as the swarm may
// have several. It is for logs and audits: fetching takes only the content ID.
type Copy struct {
	Group  group.ID      `json:"group"`
	Offset int64         `json:"offset"` // of the file's slots on the group's shelves
	Hosts  []identity.ID `json:"hosts"`  // by index: those that passed the client's challenge. Slots move later.
}

// WithCopy has acked set once the file is acknowledged. For a file in parts, that is the copy of their list.
func WithCopy(acked *Copy) PutOption { return func(o *putOptions) { o.acked = acked } }

// WithPartCopies has f told of each part of a large file once that is acknowledged, even
// if the store fails later. Calls may come at the same time, and in any order.
func WithPartCopies(f func(offset int64, acked Copy)) PutOption {
	return func(o *putOptions) { o.partAcked = f }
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
