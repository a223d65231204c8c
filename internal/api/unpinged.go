package api

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Unpinged asks a host for how long it ran with no ping, by its steady clock. That is zero unless it was over a grace, and ended within the last.
// The request is for how long the keeper has run. A silence that ended before it started is left out, as its saved ages may have that already.
var Unpinged = rpc.Call[time.Duration, time.Duration]{Path: "/v1/unpinged", From: identity.Keeper, Class: rpc.Control}
