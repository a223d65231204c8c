package stopgap

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// These bound what one host can have a keeper read and remember of its shelves.
const (
	maxInventoryPages = 16
	maxStrays         = 4096
)

var findTask = &task.Kind{Name: "find the copies that were made earlier without a quorum", Limit: 1}

// findCopies takes over the copies that this keeper ordered before it restarted, or that another has. The catalog has no
// record of them, and a group that has outlived most of its holders could be neither read nor copied again without them.
func (o *outage) findCopies(ctx context.Context) error {
	var hosts errgroup.Group
	hosts.SetLimit(o.Connections(maxCalls))
	for h := range o.View().All() {
		hosts.Go(func() error { o.findCopiesOn(ctx, h); return nil })
	}
	return hosts.Wait()
}

// findCopiesOn believes a host only of shelves that it proves. If it leaves a challenge unanswered, the rest wait for the next survey.
func (o *outage) findCopiesOn(ctx context.Context, h *view.Host) {
	for _, shelf := range o.straysOn(ctx, h) {
		rec, known := o.Catalog.Group(shelf.Group)
		if ctx.Err() != nil || !lacksQuorum(o.Node) {
			return
		} else if !known || !o.wantsCopy(rec, shelf, h.Num) {
			continue
		}
		lost, stalled := o.challenge(ctx, h, shelf)
		o.mu.Lock()
		seen := o.hosts[h.Num]
		if !stalled {
			seen.strays = slices.DeleteFunc(seen.strays, func(other group.ShelfID) bool { return other == shelf })
		}
		if !lost && !stalled && o.lacksCopy(shelf) {
			o.copies[shelf], seen.copies = shelfCopy{h.Num, true}, append(seen.copies, shelf)
		}
		o.mu.Unlock()
		if stalled {
			return
		}
	}
}

// wantsCopy reports whether a seat's holder is in doubt, it has no copy, and a host has no other part in its group.
func (o *outage) wantsCopy(rec *group.Record, shelf group.ShelfID, num group.HostNum) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for index, seat := range rec.Seats {
		if c, ok := o.copies[group.ShelfID{Group: rec.ID, Index: index}]; seat.Host == num || ok && c.host == num {
			return false
		}
	}
	holder, held := o.holderOf(rec, shelf.Index)
	return (!held || o.hosts[holder].missed > 0) && o.lacksCopy(shelf)
}

// lacksCopy needs the lock.
func (o *outage) lacksCopy(shelf group.ShelfID) bool {
	c, ok := o.copies[shelf]
	return !ok || c.made && (!o.answers(c.host) || o.unproved[node.HostInGroup{Group: shelf.Group, Host: c.host}])
}

// straysOn returns the shelves with no seat that a host says it has, if no other keeper looks after it. It asks once in an outage.
func (o *outage) straysOn(ctx context.Context, h *view.Host) []group.ShelfID {
	o.mu.Lock()
	seen := o.hosts[h.Num]
	unkept := seen != nil && seen.unkept
	ask := unkept && !seen.listed
	o.mu.Unlock()
	if !unkept {
		return nil
	}
	var strays []group.ShelfID
	listed := false
	if ask {
		strays, listed = o.listStrays(ctx, h)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if listed {
		seen.strays, seen.listed = strays, true
	}
	return slices.Clone(seen.strays)
}

func (o *outage) listStrays(ctx context.Context, h *view.Host) (strays []group.ShelfID, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, o.Deadline.AnswerLimit())
	defer cancel()
	var req api.InventoryRequest
	for range maxInventoryPages {
		page, err := api.Inventory.Do(ctx, o.Client, h.ReadersPeer, req)
		if err != nil {
			return nil, false
		}
		for _, held := range page {
			rec, known := o.Catalog.Group(held.Shelf.Group)
			if known && held.Shelf.Index >= 0 && held.Shelf.Index < len(rec.Seats) && rec.IndexOf(h.Num) < 0 && o.ContentsOf(rec).Files > 0 && len(strays) < maxStrays {
				strays = append(strays, held.Shelf)
			}
		}
		if len(page) < api.InventoryPage {
			break
		}
		req.After = &page[len(page)-1].Shelf
	}
	return strays, true
}
