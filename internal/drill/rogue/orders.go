package rogue

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Order is something that a host must do for a keeper and nobody else.
type Order struct {
	Name string
	Give func(context.Context) error // nil if the host obeyed
}

// Orders returns a keeper's orders to a host about one of its shelves, and
// about a new one, all signed with the client's own key.
func (c *Client) Orders(host rpc.Peer, held group.ShelfID, code erasure.Code) []Order {
	self := c.Self()
	mark := group.Mark{Generation: 1 << 62}
	fresh := identity.Sign(self, group.Label{Mark: mark, Shelf: group.ShelfID{Group: group.NewID()}, Code: code, Host: host.ID})
	old := group.Label{Mark: mark, Shelf: held, Code: code, Host: host.ID}
	empty := identity.Sign(self, group.Seal{Mark: mark, Group: held.Group, Contents: group.List{}.Contents()})
	return []Order{
		order(c, host, "open a shelf", api.OpenShelf, fresh),
		order(c, host, "empty a shelf", api.SealShelf, api.SealOrder{Index: held.Index, Seal: empty}),
		order(c, host, "drop a shelf", api.DropShelf, identity.Sign(self, api.Drop{Label: old})),
		order(c, host, "rebuild a shelf", api.Rebuild, api.RebuildOrder{Label: identity.Sign(self, old), Seal: empty}),
		order(c, host, "list its shelves", api.Inventory, api.InventoryRequest{}),
	}
}

func order[Req, Reply any](c *Client, host rpc.Peer, name string, call rpc.Call[Req, Reply], req Req) Order {
	return Order{name, func(ctx context.Context) error {
		_, err := call.Do(ctx, c.Client, host, req)
		return err
	}}
}
