package keeper

import (
	"sync"
	"time"
)

// recent remembers when things last happened, and forgets the oldest of them.
type recent[K comparable] struct {
	mu       sync.Mutex
	new, old map[K]time.Time
}

// recentSize keeps a recent under about 10 MiB.
const recentSize = 1 << 16

func (r *recent[K]) set(key K) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.new == nil || len(r.new) >= recentSize {
		r.new, r.old = map[K]time.Time{}, r.new
	}
	r.new[key] = time.Now()
}

// get returns the zero time for what it does not remember.
func (r *recent[K]) get(key K) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t, ok := r.new[key]; ok {
		return t
	}
	return r.old[key]
}
