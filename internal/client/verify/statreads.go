package verify

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
)

// fullReadWait is how long a report waits for its hosts. It allows for a new connection across the world.
const fullReadWait = 2 * time.Second

// AddFullReads asks the hosts of the slots that are held when they last read them in full.
func (vf *Verifier) AddFullReads(ctx context.Context, slots []api.SlotReport) {
	ctx, cancel := context.WithTimeout(ctx, fullReadWait)
	defer cancel()
	var asking sync.WaitGroup
	for i, s := range slots {
		if s.State != "held" || s.Peer.ID != s.Host || vf.core.Pinger.Silent(s.Host) {
			continue
		}
		asking.Go(func() {
			asked := time.Now()
			if age, err := api.SinceScrub.Do(ctx, vf.core.RPC, s.Peer, s.At); err == nil && age >= 0 {
				slots[i].FullRead = &api.FullRead{Time: asked.Add(-age).UTC().Truncate(time.Millisecond), WordOf: "host"}
			} else if ctx.Err() != nil {
				vf.core.Pinger.Ping(s.Peer) // so that later reports do not wait for it
			}
		})
	}
	asking.Wait()
}
