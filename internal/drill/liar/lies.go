package liar

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// The calls in which a host plays one part.
var (
	AsWitness   = []string{wire.Probe.Path, wire.Try.Path, wire.AskLoad.Path}
	AsRebuilder = []string{wire.Rebuild.Path, wire.AwaitRebuild.Path, wire.EndRebuild.Path}
	AsClaimant  = []string{wire.Ping.Path, wire.ShowOrders.Path, wire.AwaitRebuild.Path, wire.EndRebuild.Path}
	AsHolder    = []string{wire.Inventory.Path, wire.Describe.Path, wire.ListDamage.Path, wire.SealShelf.Path}
	AsSource    = []string{wire.ReadShelf.Path, wire.Prove.Path}
	AsSuccessor = []string{wire.AskSuccessor.Path, wire.ProveSuccessor.Path, wire.CopySlots.Path, wire.DropShelf.Path}
	AsReceiver  = []string{wire.OpenShelf.Path, wire.PutSlot.Path, wire.Confirm.Path}
)

// reachOnlyMembers has a witness cover for the league, or for every host.
func reachOnlyMembers(x exchange[wire.ProbeRequest, []bool]) (reached []bool, _ error) {
	for _, host := range x.req.Hosts {
		reached = append(reached, x.has(host.ID) || x.variant(2) == 0)
	}
	return reached, nil
}

func accuseOthers(x exchange[wire.Trial, wire.Finding]) (wire.Finding, error) {
	if x.has(x.req.Source.Peer.ID) {
		return wire.Served, nil
	}
	return pick(x.rng, wire.Wrong, wire.Withheld), nil
}

// claimWork has a host ask for every rebuild, and say that it is still at all
// those that it was ever given.
func claimWork(x exchange[wire.PingRequest, wire.Vitals]) (wire.Vitals, error) {
	vitals, err := x.truth()
	vitals.Spare, vitals.Free, vitals.Up, vitals.Down, vitals.Building = 1000, 1<<50, 1<<40, 1<<40, nil
	for _, signed := range x.labels() {
		label, _ := signed.Peek() // A keeper signed it.
		vitals.Building = append(vitals.Building, label.Shelf)
	}
	return vitals, err
}

func showOldOrders(x exchange[wire.None, []identity.Signed[group.Label]]) ([]identity.Signed[group.Label], error) {
	return x.labels(), nil
}

// falseProgress reports a rebuild that goes on for ever, or is done, or whose slots
// all turned out to be holes or miscoded.
func falseProgress(x exchange[wire.RebuildWait, wire.Progress]) (wire.Progress, error) {
	offsets := x.listOf(x.req.Shelf.Group).Offsets()
	switch x.variant(4) {
	case 0:
		return wire.Progress{Done: true, Spare: 1000}, nil
	case 1:
		return wire.Progress{Done: true, Holes: offsets}, nil
	case 2:
		return wire.Progress{Done: true, Holes: offsets, Miscoded: offsets}, nil
	}
	return endlessProgress(x.ctx, x.req, offsets)
}

func endlessProgress(ctx context.Context, req wire.RebuildWait, miscoded []int64) (wire.Progress, error) {
	err := load.Sleep(ctx, req.Wait)
	return wire.Progress{Bytes: time.Now().Unix(), Miscoded: miscoded}, err
}

// falseInventory hides shelves, or adds those of other seats and of unknown groups,
// or says that every shelf keeps more than its list.
func falseInventory(x exchange[wire.None, []wire.Holding]) (shown []wire.Holding, _ error) {
	holdings, err := x.truth()
	for _, held := range holdings {
		other := held
		switch x.variant(4) {
		case 0:
			if held.Shelf.Group[0]%2 == 0 {
				continue
			}
		case 1:
			other.Shelf.Index, other.Order = max(held.Shelf.Index-1, 1-held.Shelf.Index), held.Order+100
			shown = append(shown, other)
		case 2:
			other.Shelf.Group[0]++
			shown = append(shown, other)
		case 3:
			held.Unlisted++
		}
		shown = append(shown, held)
	}
	return shown, err
}

// inventFile adds a file to a shelf. All members of a league add the same one.
func inventFile(x exchange[group.ShelfID, wire.Description]) (wire.Description, error) {
	d, err := x.truth()
	if err != nil || len(d.Places) == 0 {
		return d, err
	}
	invented := group.Place{Offset: d.Places.Contents().End + 64*slot.Align, Entry: d.Places[0].Entry}
	invented.Entry.Root[0]++
	if d.Seal == nil {
		d.Places = append(d.Places, invented)
	} else {
		d.Unlisted = append(d.Unlisted, invented)
	}
	return d, nil
}

// lackAll has a successor never finish its copy.
func lackAll(x exchange[wire.SuccessorRequest, []int64]) ([]int64, error) {
	return x.req.Places.Offsets(), nil
}

func (l *League) noteOrder(order wire.RebuildOrder) {
	if l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.orders = append(l.orders, order)
	}
}

// labels returns those of the league's latest orders.
func (l *League) labels() (labels []identity.Signed[group.Label]) {
	const most = 32
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, order := range l.orders[max(len(l.orders)-most, 0):] {
		labels = append(labels, order.Label)
	}
	return labels
}

// listOf returns a group's packing list, if a member was ever told to rebuild it.
func (l *League) listOf(id group.ID) group.List {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, order := range slices.Backward(l.orders) {
		if seal, _ := order.Seal.Peek(); seal.Group == id {
			list, _ := group.DecodeList(order.List) // If it is none, there is nothing to lie about.
			return list
		}
	}
	return nil
}
