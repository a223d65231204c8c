package core

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// searchInterval is the least time from the end of one search for keepers to the next.
const searchInterval = 10 * time.Second

// keeperSearch lets a client outlive all the keepers that it knows. The client's calls share one search.
type keeperSearch struct {
	mu    sync.Mutex
	done  chan struct{} // of the last search
	again time.Time     // when the next may begin; zero while one is under way
}

// greet fails unless some keeper has ever answered. Only a client that has had no answer waits for a search.
func (c *Core) greet(ctx context.Context) error {
	if c.Keepers.InTouch() {
		return nil
	}
	whileSilent := time.AfterFunc(c.Timing().Answer/2, func() { c.searchForKeepers() })
	_, err := c.Keepers.Welcome(ctx)
	whileSilent.Stop()
	if ctx.Err() == nil && !c.Keepers.InTouch() {
		if done := c.searchForKeepers(); err != nil {
			select {
			case <-done:
			case <-ctx.Done():
			}
		}
	}
	if c.Keepers.InTouch() {
		return nil
	}
	return err
}

// searchForKeepers begins a search if one is due, and returns a channel that is closed once the last has ended.
func (c *Core) searchForKeepers() <-chan struct{} {
	s := &c.search
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.done != nil && (s.again.IsZero() || time.Now().Before(s.again)) {
		return s.done
	}
	done := make(chan struct{})
	s.done, s.again = done, time.Time{}
	go func() {
		defer close(done)
		var hosts []rpc.Peer
		if !c.Seeds.off {
			hosts = c.Seeds.Known()
		}
		if c.Keepers.FindThrough(c.Life, hosts, c.Seeds.MinScope(netip.Addr{}), c.LookupTime()); c.Life.Err() == nil {
			c.saveKeepers()
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.again = time.Now().Add(searchInterval)
	}()
	return done
}
