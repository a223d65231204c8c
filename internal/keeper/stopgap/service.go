// Package stopgap keeps files alive while the members have no quorum, so that no seat can change hands.
//
// A keeper that has had no session for a grace pings every host that its copy of the catalog names, once a grace (survey.go).
// For each seat whose holder has missed two surveys, it has another host rebuild the shelf (copies.go). Such a copy has no seat, and
// nothing is deleted. Once there is a quorum, inventories find the copies, and repair uses them as it does any stray.
//
// A keeper that is only cut off must not fill the room that a working quorum needs. So it orders nothing unless hosts with half
// of the seats say that no keeper has looked after them for a grace. It takes at most a quarter of any host's free room.
package stopgap

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// outage is what a keeper has seen and done since it last had a session.
type outage struct {
	*node.Node
	groups *groups.Service

	queue []group.ShelfID // those that need a copy, the most urgent first

	mu     sync.Mutex
	hosts  map[group.HostNum]*host
	copies map[group.ShelfID]shelfCopy
	failed map[node.HostInGroup]bool
}

// Run orders copies whenever the keeper has no session, until ctx ends.
func Run(ctx context.Context, n *node.Node, groups *groups.Service) {
	for pause.For(ctx, n.Deadline.Beat()) {
		if lacksQuorum(n) {
			o := outage{Node: n, groups: groups, hosts: map[group.HostNum]*host{}, copies: map[group.ShelfID]shelfCopy{}, failed: map[node.HostInGroup]bool{}}
			o.run(ctx)
		}
	}
}

func lacksQuorum(n *node.Node) bool { return n.View().Session == 0 && n.CheckSet() == nil }

func (o *outage) run(ctx context.Context) {
	for surveyed := time.Now(); pause.For(ctx, o.Deadline.Retry()) && lacksQuorum(o.Node); o.dispatch() {
		if time.Since(surveyed) < o.Deadline.Grace() {
			continue
		}
		if surveyed, o.queue = time.Now(), nil; o.survey(ctx) {
			o.queue = o.needs()
		}
		if len(o.queue) > 0 {
			o.Log.Warn("no keeper has a quorum; ordering copies of lost shelves, which take no seat until one has", "shelves", len(o.queue))
		}
	}
}
