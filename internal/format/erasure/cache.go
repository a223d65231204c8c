package erasure

import "sync"

// cache remembers up to limit values that are quick to make again. When full it
// forgets an arbitrary one: keeping track of use would not pay.
type cache[K comparable, V any] struct {
	limit  int
	mu     sync.Mutex
	values map[K]V
}

// get calls build outside the lock, so two goroutines may both build a value.
func (c *cache[K, V]) get(key K, build func() V) V {
	c.mu.Lock()
	value, ok := c.values[key]
	c.mu.Unlock()
	if !ok {
		value = build()
		c.put(key, value)
	}
	return value
}

func (c *cache[K, V]) put(key K, value V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.values == nil {
		c.values = map[K]V{}
	}
	for old := range c.values {
		if len(c.values) < c.limit {
			break
		}
		delete(c.values, old)
	}
	c.values[key] = value
}
