package api

import (
	"cmp"
	"context"
	"reflect"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func TestAnImpossibleIndexIsRefusedAsItIsDecoded(t *testing.T) {
	network := rpctest.NewNetwork()
	node, c := rpctest.Start(t, network.Anyone()), rpctest.Client(t, network.Keeper())
	Complain.Handle(node.Server, func(context.Context, rpc.Caller, Complaint) (rpc.None, error) { return rpc.None{}, nil })
	for index, possible := range map[int]bool{-1: false, 0: true, erasure.MaxN - 1: true, erasure.MaxN: false} {
		Inventory.Handle(node.Server, func(context.Context, rpc.Caller, InventoryRequest) ([]Holding, error) {
			return []Holding{{Shelf: group.ShelfID{Index: index}, Void: true}}, nil
		})
		if _, err := Inventory.Do(t.Context(), c, node.Peer, InventoryRequest{}); (err == nil) != possible {
			t.Errorf("a reply with index %d: %v", index, err)
		}
		if _, err := Complain.Do(t.Context(), c, node.Peer, Complaint{Evidence: &Evidence{Receipt: Receipt{Target: index}}}); (err == nil) != possible {
			t.Errorf("a request with index %d: %v", index, err)
		}
	}
}

// A server makes room for a request of the size that its caller announces.
func TestAStrangerCanAnnounceOnlyASmallRequest(t *testing.T) {
	for _, call := range calls {
		v := reflect.ValueOf(call)
		path, limit := v.FieldByName("Path").String(), cmp.Or(v.FieldByName("RequestLimit").Int(), v.FieldByName("Limit").Int())
		if v.FieldByName("From").Interface() == identity.Anyone && limit > rpc.SmallMessage && path != AccountOf.Path && path != AskNeeded.Path { // A host lists its shelves in those.
			t.Errorf("anyone may send %s a request of %d bytes", path, limit)
		}
	}
}
