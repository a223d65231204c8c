package node

import (
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// SharePermit lets a key read shares of a group for a deadline. It is nil if the group's code asks for none.
func (n *Node) SharePermit(holder identity.ID, id group.ID, code erasure.Code) *api.SignedPermit {
	if !code.SharesAreSymbols() {
		return nil
	}
	return new(identity.Sign(n.Self, api.SharePermit{Mark: n.Catalog.Mark(), Group: id, Holder: holder}))
}
