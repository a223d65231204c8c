package core

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// These are for the tests that need a swarm, which must be outside the package.

var OpenDirectory = openDirectory

func (d *directory) Note(set identity.SignedSet, working []rpc.Peer) { d.note(set, working) }

func (c *Core) Flush(within time.Duration) { c.background.flush(within) }
