package gather

import (
	"context"
	"math"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// minPollBytes is the fewest bytes of shares for which a poll is worth its
// own 10 KB, or 35 if it must connect to hosts that it then does not use.
const minPollBytes = 512 << 10

func (r *run) worthPolling(places group.List) bool {
	var bytes int64
	for _, p := range places {
		bytes += p.Entry.Layout().Body()
	}
	return float64(bytes)*r.code.RepairCost() >= minPollBytes
}

// pollIfCrowded keeps the reader of a part informed of its hosts' queues while their links are full. Some of them serve
// several busy parts, and others only this one. A crowd that cannot tell goes at the pace of the busiest.
func (f *fetch) pollIfCrowded(ctx context.Context, batch []stripe) {
	if f.file.Entry.Kind != slot.Part || len(batch) == 1 || !f.inflow.estimate().congested {
		return
	}
	now, last := time.Now().UnixNano(), f.polled.Load()
	if time.Duration(now-last) > loadHalfLife && f.polled.CompareAndSwap(last, now) {
		f.pollLoad(ctx)
	}
}

// pollLoad asks the sources of a run how busy they are. A rebuild of one batch
// has no other way to choose idle helpers: what it remembers of their queues is
// stale, and in a large swarm it has never met them.
//
// It waits for enough answers to rebuild from, and then as long again. Whoever
// has not answered by then counts as overloaded until it does, so a host that has
// just left is passed over too.
func (r *run) pollLoad(ctx context.Context) {
	waiting := map[rpc.Peer]bool{}
	sources := r.sources()
	answers := make(chan answer, len(sources))
	for _, s := range sources {
		if !s.Silent && !waiting[s.Peer] {
			waiting[s.Peer] = true
			go func() { answers <- r.askLoad(ctx, s.Peer) }()
		}
	}
	started, heard := time.Now(), 0
	longest := longSilence + 4*r.Latency() // a new connection takes three round trips
	enough := time.NewTimer(longest)
	defer enough.Stop()
	for len(waiting) > 0 {
		select {
		case a := <-answers:
			if delete(waiting, a.host); a.ok {
				heard++
			}
			if took := time.Since(started); a.ok && heard == r.code.D {
				enough.Reset(min(took+jitter, longest-took))
			}
		case <-enough.C:
			for host := range waiting {
				r.scores.with(host.ID, func(h *hostScore) { h.load = decaying{math.MaxUint8, time.Now()} })
			}
			return
		}
	}
}

type answer struct {
	host rpc.Peer
	ok   bool
}

func (r *run) askLoad(ctx context.Context, host rpc.Peer) answer {
	ctx, cancel := context.WithTimeout(ctx, r.silenceTimeout)
	defer cancel()
	load, err := r.network.load(ctx, host)
	if err == nil {
		r.scores.noteLoad(host.ID, load, time.Now())
	}
	return answer{host, err == nil}
}
