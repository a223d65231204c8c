package node

import (
	"context"

	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// OnlyWaitsForHosts reports whether [Node.KnowsAll] fails only because hosts have been away since a
// restart: the scan is over, and nothing that the others have shown is missing from the catalog.
func (n *Node) OnlyWaitsForHosts(ctx context.Context) bool {
	v := n.View()
	return v.Phase == view.Waiting && !v.Generation.WentBack() && n.isCurrent(v) && n.IsWitnessed(v) && n.catchUp(ctx, v) && n.hasAllOf(v)
}
