package upload

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
)

// discard has the hosts of a failed ticket free the slots that they have not proved. The seal would do that too, but
// hosts that restart before it must keep them, and k of those make a copy that the swarm then repairs for good.
func (d *delivery) discard(ctx context.Context, failed map[int]error) {
	var awaited sync.WaitGroup
	for i, host := range d.tried {
		call := func(ctx context.Context, within time.Duration) {
			ctx, cancel := context.WithTimeout(ctx, within)
			defer cancel()
			_, _ = api.DiscardSlot.Do(ctx, d.core.RPC, host, api.SlotUpload{Ticket: d.offer.Ticket, Index: i})
		}
		switch {
		case d.core.Pinger.Silent(host.ID):
		case !d.offer.Alone: // A shared group never gives out a place twice, so the next try need not wait.
			go call(d.core.Life, d.timing.Silence)
		case failed[i] == nil || errors.Is(failed[i], errCutShort):
			awaited.Go(func() { call(ctx, d.timing.Brief) })
		}
	}
	awaited.Wait()
}
