package stopgap

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

var auditTask = &task.Kind{Name: "challenge every shelf without a quorum", Limit: 1}

// audit challenges the shelves and copies of the hosts that answer, and that no other keeper looks after.
func (o *outage) audit(ctx context.Context) error {
	var hosts errgroup.Group
	hosts.SetLimit(o.Connections(maxCalls))
	for h := range o.View().All() {
		hosts.Go(func() error { o.auditHost(ctx, h); return nil })
	}
	defer o.audited.Store(true)
	return hosts.Wait()
}

// auditHost asks for one shelf at a time. A host that leaves one unanswered is not counted on for the rest until the next audit.
func (o *outage) auditHost(ctx context.Context, h *view.Host) {
	stalled := false
	for _, shelf := range o.shelvesOn(h.Num) {
		if ctx.Err() != nil || !lacksQuorum(o.Node) {
			return
		}
		lost := false
		if !stalled {
			lost, stalled = o.challenge(ctx, h, shelf)
		}
		o.mu.Lock()
		if key := (node.HostInGroup{Group: shelf.Group, Host: h.Num}); lost || stalled {
			o.unproved[key] = true
		} else {
			delete(o.unproved, key)
		}
		o.mu.Unlock()
	}
}

func (o *outage) shelvesOn(num group.HostNum) (shelves []group.ShelfID) {
	o.mu.Lock()
	unkept := o.hosts[num] != nil && o.hosts[num].unkept
	if unkept {
		shelves = append(shelves, o.hosts[num].copies...)
	}
	o.mu.Unlock()
	if !unkept {
		return nil
	}
	for rec := range catalog.Walk(o.Catalog.GroupsWith([]group.HostNum{num})) {
		if index := rec.IndexOf(num); index >= 0 {
			shelves = append(shelves, group.ShelfID{Group: rec.ID, Index: index})
		}
	}
	return shelves
}

func (o *outage) challenge(ctx context.Context, h *view.Host, shelf group.ShelfID) (lost, stalled bool) {
	rec, known := o.Catalog.Group(shelf.Group)
	list, _ := o.Catalog.Places(shelf.Group)
	if !known || len(list) == 0 {
		return false, false
	}
	q := challenge.NewQuestion(h.ReadersPeer, shelf, seats.Owed(rec, shelf.Index, list))
	q.Routine = true
	ctx, cancel := context.WithTimeout(ctx, o.Deadline.AnswerLimit())
	defer cancel()
	for {
		if a, _ := o.Challenger.Ask(ctx, o.Client, q); a.Slots == judge.Passed || a.Slots.Loss() {
			return a.Slots.Loss(), false
		} else if !pause.For(ctx, o.Deadline.GonePingInterval()) {
			return false, true
		}
	}
}
