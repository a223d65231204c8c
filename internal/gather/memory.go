package gather

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

// A host's cost is the log2 of how many times longer than its peers we expect
// it to take, so that costs add up. An unknown host costs nothing.
const (
	costLacking = 1  // it lacked a piece
	costSlowest = 6  // the most for mere slowness
	costFailed  = 8  // it refused, or fell silent
	costLied    = 16 // it sent wrong bytes
)

const (
	costHalfLife   = 2 * time.Minute // so that a host that recovers is tried again
	loadHalfLife   = 5 * time.Second // its queue changes far sooner than its nature
	loadPerDouble  = 4               // reads in its queue that double its time
	complaintEvery = 5 * time.Second // of one host; the last may have met a keeper without a quorum
	maxRemembered  = 4096            // hosts: under 1 MiB
)

// fading is a number that halves as time passes.
type fading struct {
	value float64
	at    time.Time
}

func (f fading) read(now time.Time, halfLife time.Duration) float64 {
	return f.value * math.Exp2(-float64(now.Sub(f.at))/float64(halfLife))
}

// impression is what we have lately seen of one host.
type impression struct {
	cost       fading
	load       fading                    // reads that it said it was serving
	logUp      float64                   // its link, as it said; zero if unknown
	asked      int                       // our own requests to it, not yet ended
	complained [wire.Wrong + 1]time.Time // by finding
}

// memory keeps impressions of hosts from one read to the next.
type memory struct {
	mu    sync.Mutex
	hosts map[identity.ID]*impression
}

// with calls f on the impression of a host, under the lock.
func (m *memory) with(id identity.ID, f func(*impression)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.hosts[id] == nil {
		m.makeRoom()
		m.hosts[id] = new(impression)
	}
	f(m.hosts[id])
}

// makeRoom forgets an arbitrary half of the idle hosts once there are too many.
func (m *memory) makeRoom() {
	if len(m.hosts) >= maxRemembered {
		maps.DeleteFunc(m.hosts, func(_ identity.ID, h *impression) bool {
			return h.asked == 0 && len(m.hosts) > maxRemembered/2
		})
	}
}

// costs returns the cost of each source: for its record, its queue and its link.
func (m *memory) costs(sources []wire.Source, now time.Time) []float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	var links []float64
	for _, s := range sources {
		if h := m.hosts[s.Peer.ID]; h != nil && h.logUp > 0 {
			links = append(links, h.logUp)
		}
	}
	slices.Sort(links)
	costs := make([]float64, len(sources))
	for i, s := range sources {
		h := m.hosts[s.Peer.ID]
		if h == nil {
			continue
		}
		load := max(h.load.read(now, loadHalfLife), float64(h.asked))
		costs[i] = h.cost.read(now, costHalfLife) + math.Log2(1+load/loadPerDouble)
		if h.logUp > 0 {
			// Only a link below the median counts, so a boast gains nothing.
			costs[i] += min(max(links[len(links)/2]-h.logUp, 0), costSlowest)
		}
	}
	return costs
}

// told records what a host said of itself.
func (m *memory) told(id identity.ID, load wire.Load, now time.Time) {
	m.with(id, func(h *impression) { h.load, h.logUp = fading{float64(load.Reads()), now}, load.LogUp() })
}

// timed records that a host took so many times as long as it should have.
func (m *memory) timed(id identity.ID, times float64, now time.Time) {
	seen := min(math.Log2(max(times, 1)), costSlowest)
	m.with(id, func(h *impression) {
		// Bad news counts in full, and good news by half.
		h.cost = fading{max(seen, (h.cost.read(now, costHalfLife)+seen)/2), now}
	})
}

// charge raises a host's cost to at least the one given.
func (m *memory) charge(id identity.ID, cost float64, now time.Time) {
	m.with(id, func(h *impression) { h.cost = fading{max(cost, h.cost.read(now, costHalfLife)), now} })
}

// mayComplain reports whether it is time for another complaint of a host.
func (m *memory) mayComplain(id identity.ID, finding wire.Finding, now time.Time) (ok bool) {
	m.with(id, func(h *impression) {
		if ok = now.Sub(h.complained[finding]) >= complaintEvery; ok {
			h.complained[finding] = now
		}
	})
	return ok
}
