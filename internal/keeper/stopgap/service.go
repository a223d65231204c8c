// Package stopgap keeps files alive while the members have no quorum, so that no seat can change hands.
//
// A keeper that has had no session for a grace pings every host that its copy of the catalog names, once a grace (survey.go).
// Once a period it challenges their shelves (audit.go), and blames nobody. For each seat whose holder has missed two surveys or
// failed its challenge, it has another host rebuild the shelf (copies.go). Such a copy has no seat, and
// nothing is deleted. Only hosts keep a record of the copies, so each keeper asks them for those (earlier.go).
// Once there is a quorum, inventories find the copies, and repair uses them as it does any stray.
//
// A keeper that is only cut off must not fill the room that a working quorum needs. So it orders nothing unless hosts with half
// of the seats say that no keeper has looked after them for a grace. It takes at most a quarter of any host's free room.
package stopgap

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Signer makes the parts of an order to rebuild a shelf.
type Signer interface {
	Label(rec *group.Record, index int, h catalog.Host) identity.Signed[group.Label]
	SealOrder(*group.Record) (api.SealOrder, error)
}

// outage is what a keeper has seen and done since it last had a session.
type outage struct {
	*node.Node
	signer Signer
	made   *Copies

	queue   []group.ShelfID // those that need a copy, the most urgent first
	audited atomic.Bool     // an audit has ended since the queue was made

	mu       sync.Mutex
	hosts    map[group.HostNum]*host
	copies   map[group.ShelfID]shelfCopy
	failed   map[node.HostInGroup]bool // to make a copy
	unproved map[node.HostInGroup]bool // at the last audit
}

// Run orders copies whenever the keeper has no session, until ctx ends.
func Run(ctx context.Context, n *node.Node, signer Signer, made *Copies) {
	var ended time.Time
	for pause.For(ctx, n.Deadline.Beat()) {
		if lacksQuorum(n) {
			o := outage{
				Node: n, signer: signer, made: made, hosts: map[group.HostNum]*host{}, copies: map[group.ShelfID]shelfCopy{},
				failed: map[node.HostInGroup]bool{}, unproved: map[node.HostInGroup]bool{},
			}
			o.run(ctx)
			ended = time.Now()
		} else if time.Since(ended) > time.Duration(n.Deadline) { // Inventories have found the copies by now.
			made.outage.Store(nil)
		}
	}
}

func lacksQuorum(n *node.Node) bool { return n.View().Session == 0 && n.CheckSet() == nil }

func (o *outage) run(ctx context.Context) {
	var mayAct bool
	var auditAt time.Time
	for surveyed := time.Now(); pause.For(ctx, o.Deadline.Retry()) && lacksQuorum(o.Node); o.dispatch() {
		if time.Since(surveyed) < o.Deadline.Grace() {
			if o.audited.Swap(false) && mayAct {
				o.queue = o.needs()
			}
			continue
		}
		surveyed, o.queue, mayAct = time.Now(), nil, o.survey(ctx)
		if o.Tasks.Start(findTask, nil, o.findCopies); mayAct {
			o.made.outage.Store(o)
			o.queue = o.needs()
			if time.Since(auditAt) >= o.Settings.ProofPeriod()-o.Deadline.Grace()/2 && o.Tasks.Start(auditTask, nil, o.audit) {
				auditAt = time.Now()
			}
		}
		if len(o.queue) > 0 {
			o.Log.Warn("no keeper has a quorum; ordering copies of lost shelves, which take no seat until one has", "shelves", len(o.queue))
		}
	}
}
