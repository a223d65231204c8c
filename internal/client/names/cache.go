package names

import (
	"container/list"
	"context"
	"sync"

	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// cacheBytes is the size of each of a client's caches of names.
const cacheBytes = 16 << 20

// caches keep what has lately been read or written of any name. None of it can go stale.
type caches struct {
	nodes    cache[slot.ContentID, *listing.Node]
	packs    cache[slot.ContentID, []byte]
	versions cache[Stored, []byte]
	parts    cache[slot.ContentID, []slot.ContentID] // of temporary files

	awaitedNodes sync.Map // has the ContentID of each node that has lately been waited for in vain
}

// cache keeps the values that were used last, and loads each once for all who want it meanwhile. The zero value is empty.
type cache[K comparable, V any] struct {
	mu      sync.Mutex
	values  map[K]*list.Element
	loading map[K]*cacheLoad
	recent  list.List // of cached[K, V], least lately used first
	bytes   int
}

type cached[K comparable, V any] struct {
	key   K
	value V
	bytes int
}

type cacheLoad struct {
	patience int // of the loader; see [patienceOf]
	done     chan struct{}
	err      error
}

// patienceOf ranks a read by how long it waits for a swarm that is unavailable: not at all, briefly, or until its deadline.
func patienceOf(ctx context.Context) int {
	if core.IsHurried(ctx) {
		return 0
	} else if _, bounded := ctx.Deadline(); !bounded {
		return 1
	}
	return 2
}

// get returns a key's value, from load if need be. Those who wait share a failure, unless it is due to the loader's context,
// or they would have tried for longer.
func (c *cache[K, V]) get(ctx context.Context, key K, load func() (_ V, bytes int, _ error)) (V, error) {
	for {
		value, found, other := c.lookUp(key, patienceOf(ctx))
		if found {
			return value, nil
		} else if other == nil {
			break
		}
		select {
		case <-other.done:
		case <-ctx.Done():
			return value, errs.Interrupted(ctx, errs.ErrUnfinished)
		}
		if other.err != nil && other.patience >= patienceOf(ctx) {
			return value, other.err
		}
	}
	var shared error
	defer func() { c.endLoad(key, shared) }()
	value, bytes, err := load()
	if err == nil {
		c.add(key, value, bytes)
	} else if ctx.Err() == nil {
		shared = err
	}
	return value, err
}

// lookUp returns a key's value, or else the load that is under way. If there is neither, the caller must load it.
func (c *cache[K, V]) lookUp(key K, patience int) (value V, found bool, loading *cacheLoad) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if place := c.values[key]; place != nil {
		c.recent.MoveToBack(place)
		return place.Value.(cached[K, V]).value, true, nil
	} else if loading = c.loading[key]; loading != nil {
		return value, false, loading
	} else if c.loading == nil {
		c.loading = map[K]*cacheLoad{}
	}
	c.loading[key] = &cacheLoad{patience: patience, done: make(chan struct{})}
	return value, false, nil
}

func (c *cache[K, V]) endLoad(key K, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.loading[key].err = err
	close(c.loading[key].done)
	delete(c.loading, key)
}

func (c *cache[K, V]) add(key K, value V, bytes int) {
	const overhead = 256 // so that tiny values are bounded too
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.values[key] != nil {
		return
	} else if c.values == nil {
		c.values = map[K]*list.Element{}
	}
	c.values[key] = c.recent.PushBack(cached[K, V]{key, value, bytes + overhead})
	for c.bytes += bytes + overhead; c.bytes > cacheBytes; {
		old := c.recent.Remove(c.recent.Front()).(cached[K, V])
		delete(c.values, old.key)
		c.bytes -= old.bytes
	}
}
