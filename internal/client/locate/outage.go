package locate

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/client/core"
)

// outageWait is how long a fetch waits for keepers that were down at the last look-up, before it asks the hosts.
const outageWait = time.Second

// outage follows whether the keepers are down: whether the latest look-up got no answer from any.
type outage struct {
	mu    sync.Mutex
	calm  context.Context // ends when an outage begins, and is replaced when that is over
	begin context.CancelFunc
	since time.Time // when look-ups began to fail; zero while they succeed
}

func newOutage() *outage {
	o := new(outage)
	o.calm, o.begin = context.WithCancel(context.Background())
	return o
}

func (o *outage) isOn() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.calm.Err() != nil
}

// limit returns a context for a look-up. It ends when another look-up finds the keepers down, or soon if one has already.
func (o *outage) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.calm.Err() != nil {
		return context.WithTimeout(ctx, outageWait)
	}
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(o.calm, cancel)
	return ctx, func() { stop(); cancel() }
}

// watch must be called before a look-up, and the function that it returns after it. Our own reads may
// fill the link so that a look-up times out. Asking every host would make that worse, so it takes several such failures.
func (o *outage) watch(c *core.Core) (end func(answered bool)) {
	began, received := time.Now(), c.Gatherer.Received()
	return func(answered bool) {
		crowded := time.Since(began) >= c.Timing().Answer && c.Gatherer.Received()-received > busyLinkBytes
		o.mu.Lock()
		defer o.mu.Unlock()
		if answered {
			if o.since = (time.Time{}); o.calm.Err() != nil {
				o.calm, o.begin = context.WithCancel(context.Background())
			}
		} else if o.since = cmp.Or(o.since, began); !crowded || time.Since(o.since) >= 3*c.LookupTime() {
			o.begin()
		}
	}
}
