package gather

import (
	"math"
	"time"
)

// The fetch that finds a host silent or late has lost some round trips. No other fetch should lose them again: not for
// that host, and not for those that went with it, as a region's hosts go together.
// journal/one-memory-of-slow-peers.md has the figures.

// For waryFor after a host has left a fetch unanswered, short reads ask warySpares more hosts from the start.
const (
	waryFor    = 10 * time.Second
	warySpares = 2
)

// noteUnanswered turns other fetches from a request's host now, as its race is scored only at the end.
func (r *run) noteUnanswered(q *request, now time.Time) {
	r.scores.noteTime(q.candidate.Peer.ID, math.Exp2(costDoubtful), now)
}

// sparesIfWary returns how many spares a race begins with, while links are not full.
func (c *race) sparesIfWary() int {
	if len(c.requests) == 0 && c.wary() {
		return warySpares
	}
	return 0
}

func (g *Gatherer) wary() bool {
	at := g.lastUnanswered.Load()
	return at != nil && time.Since(*at) < waryFor
}

// overdue reports whether a reader's request, which a spare has beaten, has had time to connect and has still not been answered.
func (r *run) overdue(q *request) bool {
	return r.reader && !q.answered.Load() && q.queued.Load() == 0 && time.Since(q.started) > 4*r.peers.RoundTrip()+jitter
}
