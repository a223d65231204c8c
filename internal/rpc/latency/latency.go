// Package latency is a process's one memory of which peers are slow or silent, and of how long a round trip takes.
//
// An [rpc.Client] has a [Tracker], and tells it of every answer. Its callers add what only they can judge: that a peer
// let a wait pass, or was slower than others at the same work. All of it is a hint for whom to ask and how long
// to wait, and none of it is evidence against a peer.
package latency

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

const (
	// guessedRoundTrip stands until the first one has been timed, which is a new process's first handshake.
	guessedRoundTrip = 200 * time.Millisecond
	// recentTrips is how many round trips, to any peers, make up the usual one.
	recentTrips = 32

	// A peer that missed a wait counts as silent until it answers, or for MinSilence. That doubles with
	// each further miss, so a peer that stays away costs a wait ever more seldom.
	MinSilence, maxSilence = 5 * time.Second, 80 * time.Second

	// MaxSlowness is 64 times as long as others take.
	MaxSlowness = 6
	// slownessHalfLife has a peer that recovers tried again.
	slownessHalfLife = 2 * time.Minute

	maxRemembered = 4096 // peers: under 1 MiB
)

// Tracker is safe for concurrent use, and its zero value knows of no peer.
type Tracker struct {
	mu    sync.Mutex
	peers map[identity.ID]*peer

	trips       [recentTrips]time.Duration // a ring
	timed       int                        // round trips, ever
	latestAsked time.Time                  // the latest start of one of them
}

type peer struct {
	heard time.Time
	alive time.Time     // when it last ended a round trip, which may be a step of a handshake
	trip  time.Duration // a long one counts in full, and a short one by half; zero if none has been timed

	missed  time.Time
	silence time.Duration // how long after that it counts as silent; zero once it has answered

	lastTrips [2]time.Duration // the latest first
	connect   time.Duration    // the least that a connection has taken to make

	slowness float64
	judged   time.Time // when slowness was set
}

func (p peer) silent(now time.Time) bool { return now.Sub(p.missed) < p.silence }

func (p peer) slownessAt(now time.Time) float64 {
	return p.slowness * math.Exp2(-float64(now.Sub(p.judged))/float64(slownessHalfLife))
}

// update changes a peer's record. Once there are too many, an arbitrary half is forgotten.
func (t *Tracker) update(id identity.ID, change func(*peer)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.peers[id] == nil {
		if t.peers == nil {
			t.peers = map[identity.ID]*peer{}
		} else if len(t.peers) >= maxRemembered {
			maps.DeleteFunc(t.peers, func(identity.ID, *peer) bool { return len(t.peers) > maxRemembered/2 })
		}
		t.peers[id] = new(peer)
	}
	change(t.peers[id])
}

func (t *Tracker) lookUp(id identity.ID) peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[id]; p != nil {
		return *p
	}
	return peer{}
}

// NoteAnswer records that a peer has just answered a call, if only to refuse it.
func (t *Tracker) NoteAnswer(id identity.ID) {
	now := time.Now()
	t.update(id, func(p *peer) { p.heard, p.silence = now, 0 })
}

// NoteRoundTrip records the end of an exchange that began at the given time, and in which a peer had nothing to wait for.
func (t *Tracker) NoteRoundTrip(id identity.ID, began time.Time) {
	took := time.Since(began)
	t.update(id, func(p *peer) {
		p.alive, p.trip = began.Add(took), max(took, (p.trip+took)/2)
		t.trips[t.timed%recentTrips] = took
		p.lastTrips = [2]time.Duration{took, p.lastTrips[0]}
		if t.timed++; began.After(t.latestAsked) {
			t.latestAsked = began
		}
	})
}

// NoteConnect records how long a connection to a peer took to make.
func (t *Tracker) NoteConnect(id identity.ID, took time.Duration) {
	t.update(id, func(p *peer) { p.connect = min(max(took, 1), cmp.Or(p.connect, math.MaxInt64)) })
}

// IsWithin reports whether a connection to a peer has ever been made in some time.
func (t *Tracker) IsWithin(id identity.ID, trip time.Duration) bool {
	connect := t.lookUp(id).connect
	return connect > 0 && connect < trip
}

// NoteMiss records that a peer has not answered what it was asked at the given time, though it should have. That counts
// for nothing if it has answered something else since, and calls that wait together count as one miss.
func (t *Tracker) NoteMiss(id identity.ID, asked time.Time) {
	now := time.Now()
	t.update(id, func(p *peer) {
		if p.heard.After(asked) {
			return
		} else if p.silence == 0 || !p.silent(asked) {
			p.silence = min(max(2*p.silence, MinSilence), maxSilence)
		}
		p.missed = now
	})
}

// NotePace records that a peer took so many times as long as it should have. A slow reply counts in full, and a quick one by half.
func (t *Tracker) NotePace(id identity.ID, times float64) {
	now, seen := time.Now(), min(math.Log2(max(times, 1)), MaxSlowness)
	t.update(id, func(p *peer) { p.slowness, p.judged = max(seen, (p.slownessAt(now)+seen)/2), now })
}

// AnsweredSince reports whether a peer has answered any call after a given time.
func (t *Tracker) AnsweredSince(id identity.ID, since time.Time) bool {
	return t.lookUp(id).heard.After(since)
}

// LastSign returns when a peer last ended a round trip. It is zero for a stranger.
func (t *Tracker) LastSign(id identity.ID) time.Time { return t.lookUp(id).alive }

// Silent reports whether a peer has lately missed a wait, and has not answered since.
func (t *Tracker) Silent(id identity.ID) bool { return t.lookUp(id).silent(time.Now()) }

// Slowness returns the log2 of how many times longer than others a peer may be expected to take. It is zero for a stranger.
func (t *Tracker) Slowness(id identity.ID) float64 { return t.lookUp(id).slownessAt(time.Now()) }

// SilentPeers returns those that are [Tracker.Silent], the one that missed a wait most lately last.
func (t *Tracker) SilentPeers() (ids []identity.ID) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, p := range t.peers {
		if p.silent(now) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b identity.ID) int {
		return cmp.Or(t.peers[a].missed.Compare(t.peers[b].missed), slices.Compare(a[:], b[:]))
	})
	return ids
}

// RoundTrip returns the time within which three in four of the latest round trips ended. So a
// few late peers do not raise it, but a queue on our own link does.
func (t *Tracker) RoundTrip() time.Duration {
	t.mu.Lock()
	trips, n := t.trips, min(t.timed, recentTrips)
	t.mu.Unlock()
	if n == 0 {
		return guessedRoundTrip
	}
	slices.Sort(trips[:n])
	return trips[n*3/4]
}

// RoundTripTo returns a peer's own recent round trip, or the usual one if none has been timed.
func (t *Tracker) RoundTripTo(id identity.ID) time.Duration {
	if trip := t.lookUp(id).trip; trip > 0 {
		return trip
	}
	return t.RoundTrip()
}

// LeastRoundTripTo returns the shorter of a peer's last two round trips, so one lost packet does not raise it.
// It is zero until two have been timed.
func (t *Tracker) LeastRoundTripTo(id identity.ID) time.Duration {
	trips := t.lookUp(id).lastTrips
	return min(trips[0], trips[1])
}

// Overtaken reports whether any peer has ended a round trip that began after a given time.
// If so, what was asked at that time is not held up by a queue on our own link.
func (t *Tracker) Overtaken(asked time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.latestAsked.After(asked)
}
