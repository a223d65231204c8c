package rpc

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// Relays is a client's table of the peers that it calls through a keeper, and of those for which it may need to.
// The client's owner decides what goes in it. It is safe for concurrent use.
type Relays struct {
	overdue time.Duration

	mu         sync.Mutex
	via        map[Peer]Peer
	unanswered map[Peer]bool
	waiting    []*overdueCall // that went straight to their peers
}

type overdueCall struct {
	to      Peer
	reroute func()
	ended   bool
}

// NewRelays returns an empty table. A call that has had no reply by overdue counts as unanswered.
func NewRelays(overdue time.Duration) *Relays {
	return &Relays{overdue: overdue, via: map[Peer]Peer{}, unanswered: map[Peer]bool{}}
}

// Set has calls to a peer go through a relay, or straight to the peer if via is zero.
func (r *Relays) Set(to, via Peer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if via == (Peer{}) {
		delete(r.via, to)
		return
	}
	r.via[to] = via
	for _, call := range r.waiting {
		if call.to == to {
			call.reroute()
		}
	}
}

// Of returns a peer's relay, which is zero if it has none.
func (r *Relays) Of(to Peer) Peer {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.via[to]
}

// All returns the relay of each peer that has one.
func (r *Relays) All() map[Peer]Peer {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.via)
}

// TakeUnanswered returns the peers that have left a call unanswered since it was last called.
func (r *Relays) TakeUnanswered() []Peer {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer clear(r.unanswered)
	return slices.Collect(maps.Keys(r.unanswered))
}

// begin returns the relay for a call, and follows the call until done. If there is no relay yet, reroute
// is run once there is one and the call is overdue.
func (r *Relays) begin(to Peer, reroute func()) (via Peer, done func(unanswered bool)) {
	via, call := r.Of(to), &overdueCall{to: to, reroute: reroute}
	timer := time.AfterFunc(r.overdue, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.unanswered[to] = true; call.ended || via != (Peer{}) {
			return
		} else if _, relayed := r.via[to]; relayed {
			reroute()
		}
		r.waiting = append(r.waiting, call)
	})
	return via, func(unanswered bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if call.ended = true; !timer.Stop() {
			r.waiting = slices.DeleteFunc(r.waiting, func(other *overdueCall) bool { return other == call })
		}
		if unanswered {
			r.unanswered[to] = true
		}
	}
}
