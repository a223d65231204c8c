// Package recent remembers, in bounded memory, when and how often things have lately happened.
package recent

import (
	"cmp"
	"sync"
	"time"
)

// Times remembers when things last happened, and forgets the oldest of them.
type Times[K comparable] struct {
	mu       sync.Mutex
	new, old map[K]time.Time
}

// maxKeys keeps a recent under about 10 MiB.
const maxKeys = 1 << 16

func (r *Times[K]) Set(key K) { r.SetAt(key, time.Now()) }

// SetAt is Set for something that happened earlier.
func (r *Times[K]) SetAt(key K, t time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.new == nil || len(r.new) >= maxKeys {
		r.new, r.old = map[K]time.Time{}, r.new
	}
	r.new[key] = t
}

// Get returns a time that is dated by the clock as it is now, or the zero time for what it does not remember.
func (r *Times[K]) Get(key K) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	t, now := cmp.Or(r.new[key], r.old[key]), time.Now()
	if t.IsZero() {
		return t
	}
	return now.Add(t.Sub(now))
}
