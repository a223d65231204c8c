package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// MostStragglers is how many of n hosts may be taken for silent together. With more, the fault may be in our own link.
func MostStragglers(n int) int { return max(1, n/4) }

// ProofPatience is for how long a store waits for a silent host to prove its slots. To give up sends some slots again, and may
// leave a spare copy, so it waits a second and as long as that sending would take on a link of 100 Mbit/s.
func ProofPatience(places group.List, slotsSentAgain int) time.Duration {
	const bytesASecond = 100e6 / 8
	return time.Second + time.Duration(float64(places.Span())*float64(slotsSentAgain)/bytesASecond*float64(time.Second))
}

// A Round is one call to each of a group's hosts. A host may rightly take long over such a call, so only pings
// can tell that it is not worth waiting for. It is safe for concurrent use.
type Round struct {
	pinger *Pinger
	hosts  []rpc.Peer

	mu    sync.Mutex
	ended []bool
}

// NewRound returns a round whose calls are all under way.
func (p *Pinger) NewRound(hosts []rpc.Peer) *Round {
	return &Round{pinger: p, hosts: hosts, ended: make([]bool, len(hosts))}
}

// End notes that a host is not awaited, or no longer.
func (r *Round) End(index int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended[index] = true
}

func (r *Round) split() (awaited, others []rpc.Peer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, host := range r.hosts {
		if r.ended[i] {
			others = append(others, host)
		} else {
			awaited = append(awaited, host)
		}
	}
	return awaited, others
}

// AwaitSilence returns true once the hosts that are still awaited are few, and each has been silent for some time
// beyond what its distance explains, while another answers. It returns false if ctx ends first.
func (r *Round) AwaitSilence(ctx context.Context, patience time.Duration) bool {
	const every = 200 * time.Millisecond
	p, tracker := r.pinger, r.pinger.client.Latency()
	for looks := 0; pause.For(ctx, every); looks++ {
		awaited, others := r.split()
		if len(awaited) == 0 || len(awaited) > MostStragglers(len(r.hosts)) || len(others) == 0 {
			continue
		}
		for _, host := range awaited {
			if !tracker.AnsweredSince(host.ID, time.Now().Add(-2*every)) {
				p.Ping(host)
			}
		}
		mayAnswer := func(host rpc.Peer) bool { return !p.SilentFor(host.ID, patience+2*tracker.RoundTripTo(host.ID)) }
		if slices.ContainsFunc(awaited, mayAnswer) {
			continue
		}
		other, asked := others[looks%len(others)], time.Now().Add(-1)
		p.Ping(other)
		if p.Await(ctx, other.ID); tracker.AnsweredSince(other.ID, asked) && !slices.ContainsFunc(awaited, mayAnswer) {
			return ctx.Err() == nil
		}
	}
	return false
}
