package quorum

import (
	"context"
	"io"

	"github.com/ferrowood/holdfast/internal/wire"
)

// GiveCopy is what a member does for one that asks to join.
func (n *Node) GiveCopy(ctx context.Context) error {
	return n.serveCopy(ctx, wire.Caller{}, copyRequest{Cluster: n.report().Cluster}, io.Discard)
}
