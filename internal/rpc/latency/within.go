package latency

import "time"

// MostAreWithin reports whether [Tracker.IsWithin] holds for nine in ten of the peers to which a connection has been made.
func (t *Tracker) MostAreWithin(trip time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	met, far := 0, 0
	for _, p := range t.peers {
		if p.connect > 0 {
			met++
		}
		if p.connect >= trip {
			far++
		}
	}
	return 10*far < met
}
