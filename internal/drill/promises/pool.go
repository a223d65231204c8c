package promises

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// pool holds the hosts that no fault is using, so that one fault never undoes
// another, and two short silences never add up to a long one.
type pool struct {
	mu    sync.Mutex
	hosts []*node
}

func newPool(hosts []*node) *pool { return &pool{hosts: hosts} }

// take removes and returns up to most of the hosts that suit, or of all if
// suits is nil. Those that have been left alone longest go first.
func (p *pool) take(most int, suits func(*node) bool) (taken []*node) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hosts = slices.DeleteFunc(p.hosts, func(n *node) bool {
		if len(taken) == most || suits != nil && !suits(n) {
			return false
		}
		taken = append(taken, n)
		return true
	})
	return taken
}

// idle returns the hosts in the pool, and leaves them there.
func (p *pool) idle() []*node {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.hosts)
}

// giveBack returns hosts to the pool after a rest.
func (p *pool) giveBack(rest time.Duration, hosts ...*node) {
	time.AfterFunc(rest, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.hosts = append(p.hosts, hosts...)
	})
}

func shuffled[T any](rng *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	rng.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}
