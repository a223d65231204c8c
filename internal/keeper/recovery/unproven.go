package recovery

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/members"
)

// unprovenHosts are those whose inventories are under way, that have no seat, and that have yet to show a
// label which a keeper signed. Any new key is one, and can name shelves that it never describes.
type unprovenHosts struct {
	mu    sync.Mutex
	hosts map[group.HostNum]bool
}

// add reports false if the host is there already, or so many are.
func (u *unprovenHosts) add(num group.HostNum, most int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.hosts[num] || len(u.hosts) >= most {
		return false
	} else if u.hosts == nil {
		u.hosts = map[group.HostNum]bool{}
	}
	u.hosts[num] = true
	return true
}

// remove reports whether the host was there.
func (u *unprovenHosts) remove(num group.HostNum) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	defer delete(u.hosts, num)
	return u.hosts[num]
}

// startInventory reports whether a host's inventory has begun. Unproven hosts have half of the places,
// and only the time that the slowest host needs to list its shelves and to describe one.
func (s *Service) startInventory(g belief.Generation, h members.OwnHost) bool {
	num := h.Record.Num
	if s.Catalog.ShelfCount(num) > 0 {
		return s.Tasks.Start(inventoryTask, num, func(ctx context.Context) error { return s.runInventory(ctx, g, h) })
	} else if !s.unproven.add(num, max(1, s.inventoriesAtOnce()/2)) {
		return false
	}
	started := s.Tasks.Start(inventoryTask, num, func(ctx context.Context) error {
		defer s.unproven.remove(num)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		limit := time.AfterFunc(2*s.Deadline.SlowCallTimeout(), func() {
			if s.unproven.remove(num) {
				cancel()
			}
		})
		defer limit.Stop()
		return s.runInventory(ctx, g, h)
	})
	if !started {
		s.unproven.remove(num)
	}
	return started
}
