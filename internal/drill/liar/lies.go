package liar

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// The calls in which a host plays one part.
var (
	AsProber    = []string{api.PingProbe.Path, api.ReadProbe.Path, api.AskLoad.Path}
	AsRebuilder = []string{api.Rebuild.Path, api.AwaitRebuild.Path, api.EndRebuild.Path}
	AsClaimant  = []string{api.Ping.Path, api.ShowOrders.Path, api.AwaitRebuild.Path, api.EndRebuild.Path}
	AsHolder    = []string{api.Inventory.Path, api.Describe.Path, api.ListDamage.Path, api.SealShelf.Path}
	AsSource    = []string{api.ReadShelf.Path, api.Prove.Path, api.ProveBySum.Path, api.ShowTags.Path}
	AsSuccessor = []string{api.AskSuccessor.Path, api.ProveSuccessor.Path, api.CopySlots.Path, api.DropShelf.Path}
	AsReceiver  = []string{api.OpenShelf.Path, api.PutSlot.Path, api.Confirm.Path}
)

// reachOnlyMembers has a prober cover for the league, or for every host.
func reachOnlyMembers(x exchange[api.PingProbeRequest, []bool]) (reached []bool, _ error) {
	for _, host := range x.req.Hosts {
		reached = append(reached, x.has(host.ID) || x.variant(2) == 0)
	}
	return reached, nil
}

func accuseOthers(x exchange[api.ReadProbeRequest, api.Finding]) (api.Finding, error) {
	if x.has(x.req.Source.Peer.ID) {
		return api.Served, nil
	}
	return pick(x.rng, api.Wrong, api.Withheld), nil
}

// claimWork has a host ask for every rebuild, and say that it is still at all
// those that it was ever given.
func claimWork(x exchange[api.PingRequest, api.PingReply]) (api.PingReply, error) {
	reply, err := x.truth()
	reply.Spare, reply.Free, reply.Up, reply.Down, reply.Building = 1000, 1<<50, 1<<40, 1<<40, nil
	for _, signed := range x.labels() {
		label, _ := signed.Peek() // A keeper signed it.
		reply.Building = append(reply.Building, label.Shelf)
	}
	return reply, err
}

func showOldOrders(x exchange[rpc.None, []identity.Signed[group.Label]]) ([]identity.Signed[group.Label], error) {
	return x.labels(), nil
}

// falseProgress reports a rebuild that goes on for ever, or is done, or whose slots
// all turned out to be holes or miscoded.
func falseProgress(x exchange[api.RebuildWait, api.Progress]) (api.Progress, error) {
	offsets := x.listOf(x.req.Shelf.Group).Offsets()
	switch x.variant(4) {
	case 0:
		return api.Progress{Done: true, Spare: 1000}, nil
	case 1:
		return api.Progress{Done: true, Holes: offsets}, nil
	case 2:
		return api.Progress{Done: true, Holes: offsets, Miscoded: offsets}, nil
	}
	return endlessProgress(x.ctx, x.req, offsets)
}

func endlessProgress(ctx context.Context, req api.RebuildWait, miscoded []int64) (api.Progress, error) {
	err := load.Sleep(ctx, req.Wait)
	return api.Progress{Bytes: time.Now().Unix(), Miscoded: miscoded}, err
}

// falseInventory hides shelves, or adds those of other seats and of unknown groups,
// or says that every shelf keeps more than its list.
func falseInventory(x exchange[api.InventoryRequest, []api.Holding]) (shown []api.Holding, _ error) {
	holdings, err := x.truth()
	for _, held := range holdings {
		other := held
		switch x.variant(4) {
		case 0:
			if held.Shelf.Group[0]%2 == 0 {
				continue
			}
		case 1:
			other.Shelf.Index, other.Assigned = max(held.Shelf.Index-1, 1-held.Shelf.Index), true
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
func inventFile(x exchange[group.ShelfID, api.Description]) (api.Description, error) {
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
func lackAll(x exchange[api.SuccessorRequest, []int64]) ([]int64, error) {
	return x.req.Places.Offsets(), nil
}

func (l *League) noteOrder(order api.RebuildOrder) {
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
