package core

import "time"

// Flush is for the tests that need a swarm, which must be outside the package.
func (c *Core) Flush(within time.Duration) { c.background.flush(within) }
