package rpc

import (
	"cmp"
	"slices"
	"sync"
)

// largeMessages shares a budget of bytes among callers, who may send or read as slowly as they like. When
// it is spent, the one who holds most loses its oldest call, so a caller that stalls shuts out only itself.
type largeMessages struct {
	budget int64

	mu     sync.Mutex
	holds  []*largeHold // oldest first
	byName map[string]int64
	total  int64
}

type largeHold struct {
	name   string // of the caller
	size   int64
	hangUp func()
}

// take reports false if there is no room, and nobody holds more than this caller would.
func (l *largeMessages) take(h *largeHold) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	wanted := l.byName[h.name] + h.size
	if wanted > l.budget/2 {
		return false
	}
	for l.total+h.size > l.budget {
		victim := slices.MaxFunc(l.holds, func(a, b *largeHold) int { return cmp.Compare(l.byName[a.name], l.byName[b.name]) })
		if l.byName[victim.name] <= wanted {
			return false
		}
		victim.hangUp()
		l.forget(victim)
	}
	if l.byName == nil {
		l.byName = map[string]int64{}
	}
	l.holds, l.byName[h.name], l.total = append(l.holds, h), wanted, l.total+h.size
	return true
}

func (l *largeMessages) release(h *largeHold) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forget(h)
}

func (l *largeMessages) forget(h *largeHold) {
	if i := slices.Index(l.holds, h); i >= 0 {
		l.holds, l.total = slices.Delete(l.holds, i, i+1), l.total-h.size
		if l.byName[h.name] -= h.size; l.byName[h.name] == 0 {
			delete(l.byName, h.name)
		}
	}
}
