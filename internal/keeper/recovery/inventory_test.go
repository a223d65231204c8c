package recovery

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// dueOn returns which of some shelves on a host are to be challenged now.
func dueOn(monitor *members.Monitor, held ...group.ID) (due []group.ID) {
	monitor.WithHistory(func(history *judge.Host, now judge.Time) { due = history.Due(now, held) })
	return due
}

// Their shelves may have been dropped since.
func TestTheSeatsThatAnOldCatalogBringsBackAreProvedAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		api.Inventory.Handle(k.Server, func(context.Context, rpc.Caller, api.InventoryRequest) ([]api.Holding, error) { return nil, nil })
		v, monitor := *k.View(), k.Members.MonitorOf(k.Host.Num)
		v.Generation = belief.Of(7, belief.Record{WentBack: true})
		dueOn(monitor) // it had moved out of them
		own, _ := monitor.Snapshot()
		check(t, k.runInventory(t.Context(), v.Generation, own))
		if due := dueOn(monitor, k.Rec.ID); len(due) != 1 {
			t.Errorf("due: %v", due)
		}
	})
}

// Its turn may have been about to come when the catalog was lost.
func TestAShelfThatTakesAVacantSeatIsProvedAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		late, server := k.AddHost()
		shelf := group.ShelfID{Group: k.Rec.ID, Index: 1}
		label := identity.Sign(k.Self, group.Label{Mark: group.Mark{Generation: 7}, Shelf: shelf, Code: nodetest.TwoOfFour, Host: late.Peer.ID, Assigned: true})
		api.Describe.Handle(server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
			return api.Description{Label: label}, nil
		})
		monitor := k.Members.MonitorOf(late.Num)
		dueOn(monitor) // it joined with no seats
		_, err := k.reconcileShelf(t.Context(), late, api.Holding{Shelf: shelf})
		if due := dueOn(monitor, k.Catalog.GroupsOf(late.Num)...); len(due) != 1 {
			t.Errorf("due: %v (%v)", due, err)
		}
	})
}

func TestNoHostHasASecondInventoryWhileAnotherWaitsForItsFirst(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		const more = 20
		for range more {
			k.AddHost()
		}
		for h := range k.members.Own() {
			h.Monitor.WithHistory(func(history *judge.Host, now judge.Time) { history.Heard(now, now) })
		}
		busy := k.Load.Room()/2 - 1 // which leaves room for one inventory at a time
		for i := range busy {
			k.Tasks.Start(inventoryTask, -i, func(ctx context.Context) error { <-ctx.Done(); return nil })
		}
		had := map[*members.Monitor]bool{}
		for round := range 1 + more {
			time.Sleep(2 * time.Second)
			k.Members.AdvanceClock(k.SteadyTime(), true)
			first := k.dueInventories(0)[0]
			if had[first] {
				t.Fatalf("after %d inventories, a host is first again", round)
			}
			had[first] = true
			k.startInventories(k.View())
			for k.Tasks.Count(inventoryTask) > busy {
				time.Sleep(10 * time.Millisecond)
			}
			first.RequestInventory() // as any host can bring about, by saying that it has restarted
		}
	})
}

func TestAStormsRebuildsBringNoInventoryForward(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		rebuilder, _ := k.AddHost()
		held := api.Holding{Shelf: group.ShelfID{Group: k.Rec.ID}}
		k.Members.MonitorOf(rebuilder.Num).Publish(func(p *view.Status) { p.Building = []group.ShelfID{held.Shelf} })
		k.Recount()
		if k.EndScan(); k.settle(t.Context(), rebuilder, held) == nil {
			t.Error("in the calm, the shelf needs no second look")
		}
		k.Load.NoteStorm()
		check(t, k.settle(t.Context(), rebuilder, held))
	})
}

// pageOf returns a full page of an inventory. It names one shelf again and again, which keeps tests quick.
func pageOf(shelf group.ShelfID) []api.Holding {
	return slices.Repeat([]api.Holding{{Shelf: shelf}}, api.InventoryPage)
}

func TestAHostIsHeardOnlyAfterTheLastPageOfItsInventory(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		junk, last := group.ShelfID{Group: group.ID{1}}, group.ShelfID{Group: group.ID{2}}
		label := identity.Sign(k.Self, group.Label{Shelf: last, Code: nodetest.TwoOfFour, Host: k.Host.Peer.ID, Assigned: true})
		api.Describe.Handle(k.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
			return api.Description{Label: label}, nil
		})
		v, monitor := *k.View(), k.Members.MonitorOf(k.Host.Num)
		v.Generation.Number = 7
		for _, answers := range []bool{false, true} {
			api.Inventory.Handle(k.Server, func(_ context.Context, _ rpc.Caller, req api.InventoryRequest) ([]api.Holding, error) {
				if req.Includes(junk) {
					return pageOf(junk), nil
				} else if !answers {
					return nil, rpc.Errorf(rpc.Unavailable, "not now")
				}
				return []api.Holding{{Shelf: last, Assigned: true}}, nil
			})
			own, _ := monitor.Snapshot()
			err := k.runInventory(t.Context(), v.Generation, own)
			own, _ = monitor.Snapshot()
			_, found := k.Catalog.Group(last.Group)
			if heard := own.Status.Heard == v.Generation.Number; heard != answers || found != answers {
				t.Errorf("the last page came: %v, the host is heard: %v, its group is found: %v (%v)", answers, heard, found, err)
			}
		}
	})
}

func TestAnEndlessInventoryIsGivenUp(t *testing.T) {
	for name, step := range map[string]int{"the same page again": 0, "new shelves for ever": 1} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k := newRig(t)
			k.Deadline = settings.Deadline(time.Second) // so that a day is soon over
			shelf, pages := group.ShelfID{}, 0
			api.Inventory.Handle(k.Server, func(context.Context, rpc.Caller, api.InventoryRequest) ([]api.Holding, error) {
				time.Sleep(k.Deadline.SlowCallTimeout() * 9 / 10)
				shelf.Group = group.ID{byte(pages >> 8), byte(pages)}
				pages += step
				return pageOf(shelf), nil
			})
			api.Describe.Handle(k.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
				return api.Description{}, nil
			})
			if err := k.RecordShelves(t.Context(), k.Host); !errors.Is(err, errEndless) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAKeeperWithManyHostsTakesMoreInventoriesAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		few := k.inventoriesAtOnce()
		for hosts, shares := range map[int]int{1250: 1, 8000: 4, 100_000: 4} {
			v := *k.View()
			v.Own = make([]group.HostNum, hosts)
			if k.SetView(&v); k.inventoriesAtOnce() != shares*few {
				t.Errorf("with %d hosts it takes %d, and with one %d", hosts, k.inventoriesAtOnce(), few)
			}
		}
	})
}
