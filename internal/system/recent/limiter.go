package recent

import (
	"sync"
	"time"
)

// A Limiter limits how often something may happen for each key: burst times at
// once, and then that many in each period. Like a [Times], it forgets the
// oldest keys when it has too many.
type Limiter[K comparable] struct {
	burst int
	each  time.Duration // in which one use comes back

	mu       sync.Mutex
	new, old map[K]time.Time // when each key will have all its uses back
}

func NewLimiter[K comparable](burst int, period time.Duration) *Limiter[K] {
	return &Limiter[K]{burst: burst, each: period / time.Duration(burst), new: map[K]time.Time{}}
}

// Take spends one use, and reports whether there was one.
func (r *Limiter[K]) Take(key K, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	full := r.fullAt(key)
	if full.Before(now) {
		full = now
	}
	if full.Sub(now) > time.Duration(r.burst-1)*r.each {
		return false
	}
	if len(r.new) >= maxKeys {
		r.new, r.old = map[K]time.Time{}, r.new
	}
	r.new[key] = full.Add(r.each)
	return true
}

// Refund undoes a take.
func (r *Limiter[K]) Refund(key K) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.new[key] = r.fullAt(key).Add(-r.each)
}

func (r *Limiter[K]) fullAt(key K) time.Time {
	if t, ok := r.new[key]; ok {
		return t
	}
	return r.old[key]
}
