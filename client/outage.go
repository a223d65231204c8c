package client

import (
	"cmp"
	"sync"
	"time"
)

// outage follows whether the keepers are down: whether the latest look-up got no answer from any.
type outage struct {
	mu    sync.Mutex
	on    bool
	since time.Time // when look-ups began to fail; zero while they succeed
}

func (o *outage) isOn() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.on
}

// watch must be called before a look-up, and the function that it returns after it. Our own reads may
// fill the link so that a look-up times out. Asking every host would make that worse, so it takes several such failures.
func (o *outage) watch(c *Client) (end func(answered bool)) {
	began, received := time.Now(), c.gatherer.Received()
	return func(answered bool) {
		crowded := time.Since(began) >= c.timing().answer && c.gatherer.Received()-received > busyLinkBytes
		o.mu.Lock()
		defer o.mu.Unlock()
		if answered {
			o.on, o.since = false, time.Time{}
			return
		}
		o.since = cmp.Or(o.since, began)
		o.on = o.on || !crowded || time.Since(o.since) >= 3*c.lookupTime()
	}
}
