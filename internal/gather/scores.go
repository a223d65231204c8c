package gather

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc/latency"
)

// A host's cost is the log2 of how many times longer than its peers we expect
// it to take, so that costs add up. An unknown host costs nothing.
const (
	costLacking = 1                   // it lacked a piece
	costSlowest = latency.MaxSlowness // the most for mere slowness
	costFailed  = 8                   // it refused, or fell silent
	costStalled = 15                  // it held up a rebuild: more than any host can seem to cost by what others say of their queues and links
	costLied    = 16                  // it sent wrong bytes
)

const (
	costHalfLife   = 2 * time.Minute // so that a host that recovers is tried again
	loadHalfLife   = 5 * time.Second // a host's queue changes far sooner than its speed
	loadPerDouble  = 4               // reads in its queue that double its time
	complaintEvery = 5 * time.Second // about one host; the last complaint may have met a keeper without a quorum
	maxRemembered  = 4096            // hosts: under 1 MiB
)

// decaying is a number that halves as time passes.
type decaying struct {
	value float64
	at    time.Time
}

func (f decaying) read(now time.Time, halfLife time.Duration) float64 {
	return f.value * math.Exp2(-float64(now.Sub(f.at))/float64(halfLife))
}

// hostScore is what we have lately seen of one host.
type hostScore struct {
	cost       decaying                 // for its conduct
	load       decaying                 // reads that it said it was serving
	logUp      float64                  // log2 of its reported upload rate; zero if unknown
	asked      int                      // our own requests to it, not yet ended
	complained [api.Wrong + 1]time.Time // by finding
}

// queueCost returns the part of a host's cost that is for its queue.
func (h *hostScore) queueCost(now time.Time) float64 {
	return math.Log2(1 + max(h.load.read(now, loadHalfLife), float64(h.asked))/loadPerDouble)
}

// scores holds each host's score from one read to the next. Who is slow or silent is left to peers, which learns that from other calls too.
type scores struct {
	peers *latency.Tracker

	mu    sync.Mutex
	hosts map[identity.ID]*hostScore
}

// with calls f on a host's score, under the lock.
func (m *scores) with(id identity.ID, f func(*hostScore)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.hosts[id] == nil {
		m.makeRoom()
		m.hosts[id] = new(hostScore)
	}
	f(m.hosts[id])
}

// makeRoom forgets an arbitrary half of the idle hosts once there are too many.
func (m *scores) makeRoom() {
	if len(m.hosts) >= maxRemembered {
		maps.DeleteFunc(m.hosts, func(_ identity.ID, h *hostScore) bool {
			return h.asked == 0 && len(m.hosts) > maxRemembered/2
		})
	}
}

// costs returns the cost of each source: for its record, its queue and its link.
func (m *scores) costs(sources []api.Source, now time.Time) []float64 {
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
		if costs[i] = m.peers.Slowness(s.Peer.ID); m.peers.Silent(s.Peer.ID) {
			costs[i] = costFailed
		}
		h := m.hosts[s.Peer.ID]
		if h == nil {
			continue
		}
		costs[i] = max(costs[i], h.cost.read(now, costHalfLife)) + h.queueCost(now)
		if h.logUp > 0 {
			// Only a link below the median counts, so a host gains nothing by overstating its link.
			costs[i] += min(max(links[len(links)/2]-h.logUp, 0), costSlowest)
		}
	}
	return costs
}

// noteLoad records what a host reported of its queue and its link.
func (m *scores) noteLoad(id identity.ID, load api.Load, now time.Time) {
	m.with(id, func(h *hostScore) { h.load, h.logUp = decaying{float64(load.Reads()), now}, load.LogUp() })
}

// noteTime records that a host took so many times as long as it should have.
func (m *scores) noteTime(id identity.ID, times float64, now time.Time) {
	m.peers.NotePace(id, times)
	if times < lateBy { // Each good reply halves what is held against it.
		m.with(id, func(h *hostScore) { h.cost = decaying{h.cost.read(now, costHalfLife) / 2, now} })
	}
}

// penalize raises a host's cost to at least the one given.
func (m *scores) penalize(id identity.ID, cost float64, now time.Time) {
	m.with(id, func(h *hostScore) { h.cost = decaying{max(cost, h.cost.read(now, costHalfLife)), now} })
}

// misbehaved reports whether a host has lately failed, lied or lacked a piece.
func (m *scores) misbehaved(id identity.ID) (lately bool) {
	m.with(id, func(h *hostScore) { lately = h.cost.read(time.Now(), costHalfLife) > costLacking/2. })
	return lately
}

// stalledLately reports whether a host has lately held up a rebuild, or done worse.
func (m *scores) stalledLately(id identity.ID) (lately bool) {
	m.with(id, func(h *hostScore) { lately = h.cost.read(time.Now(), costHalfLife) > costFailed })
	return lately
}

// mayComplain reports whether it is time for another complaint of a host.
func (m *scores) mayComplain(id identity.ID, finding api.Finding, now time.Time) (ok bool) {
	m.with(id, func(h *hostScore) {
		if ok = now.Sub(h.complained[finding]) >= complaintEvery; ok {
			h.complained[finding] = now
		}
	})
	return ok
}
