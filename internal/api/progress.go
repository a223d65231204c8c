package api

import (
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// ShowProgress returns the sums of the blocks that a host's rebuild has made so far.
// A rebuild that the host does not know is NotFound.
var ShowProgress = rpc.Call[group.ShelfID, group.BlockSums]{Path: "/v1/rebuild/progress", From: identity.Keeper, Class: rpc.Control, ReplyLimit: 1 << 20}
