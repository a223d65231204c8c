package client

import (
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Copy is the copy of a file that an acknowledgement was for, as the swarm may
// have several. It is for logs and audits: fetching takes only the content ID.
type Copy struct {
	Group  group.ID      `json:"group"`
	Offset int64         `json:"offset"` // of the file's slots on the group's shelves
	Hosts  []identity.ID `json:"hosts"`  // by index: those that passed the client's challenge. Slots move later.
}

// WithCopy has acked set once the file is acknowledged.
func WithCopy(acked *Copy) PutOption { return func(o *putOptions) { o.acked = acked } }

// confirmedCopies has the copies whose hosts have passed a store's challenge.
type confirmedCopies map[slot.Entry]Copy

func (cs confirmedCopies) add(c api.Copy) {
	hosts := make([]identity.ID, len(c.Hosts))
	for i, host := range c.Hosts {
		hosts[i] = host.ID
	}
	for _, p := range c.Places {
		cs[p.Entry] = Copy{Group: c.Group, Offset: p.Offset, Hosts: hosts}
	}
}
