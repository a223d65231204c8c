package keeper

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/wire"
)

// silenceChore has room for a keeper's part, twice over, of a fifth of the target's hosts,
// with two pings each.
var silenceChore = &chore{"ping a silent host", 2048}

// silences makes the grace outlive a keeper. A host's watch ends when the host
// changes keepers, so a silent host is also timed by the two keepers that rank
// first for it, each with pings of its own. Whichever has begun goes on to the end,
// whoever the host's keeper is by then. No time is handed from one keeper to
// another, so none counts in which nobody was listening.
type silences struct {
	mu      sync.Mutex
	timers  map[silentHost]*judge.Silence
	counted time.Duration // of the last view gone through
}

// silentHost has the key too, as a new catalog numbers hosts anew.
type silentHost struct {
	num group.HostNum
	id  identity.ID
}

// timeSilences starts and ends timers by what the view says, and declares gone the
// hosts whose grace is over. Usually a host's own keeper has done that already.
func (k *Keeper) timeSilences(v *census.View) {
	now, blind := k.roster.now()
	s := &k.silences
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.counted == v.Counted {
		return
	}
	old := s.timers
	s.timers, s.counted = map[silentHost]*judge.Silence{}, v.Counted
	if !slices.Contains(v.Working, v.Self) {
		return
	}
	for h := range v.All() {
		if h.Pulse.Standing != wire.Silent || h.Retired() || h.Shelves == 0 {
			continue
		}
		key := silentHost{h.Num, h.Record.Peer.ID}
		timer := old[key]
		if timer == nil {
			if slices.Index(identity.Rank(key.id[:], v.Working), v.Self) > 1 {
				continue
			}
			timer = judge.NewSilence(now)
		}
		if !k.listenTo(key, h.Record.Peer) {
			continue // We are not listening, so the time does not count.
		}
		s.timers[key] = timer
		if timer.PastGrace(k.deadline, now) && !blind && k.confirmedSilent(h) {
			k.setStanding(h.Record, wire.Gone, h.Pulse.SilentMS)
		}
	}
}

// confirmedSilent reports whether a host's keeper has just said that witnesses miss it too.
func (k *Keeper) confirmedSilent(h *census.Host) bool {
	g, _ := k.lastGossip(h.Keeper)
	return h.Pulse.Missed && (h.Keeper == k.id() || k.steady()-g.heard < k.deadline.Grace()/4)
}

// listenTo keeps two pings open to a silent host, and reports whether there is room for
// them. One is soon renewed, as its connection may have been cut. The other has the
// whole grace, as the host may only be slow.
func (k *Keeper) listenTo(key silentHost, host wire.Peer) bool {
	type ping struct {
		silentHost
		within time.Duration
	}
	for _, within := range []time.Duration{4 * k.deadline.Beat(), k.deadline.Grace() + k.deadline.Beat()} {
		if k.begin(silenceChore, ping{key, within}, func(ctx context.Context) error { return k.pingSilent(ctx, key, host, within) }) == crowdedOut {
			return false
		}
	}
	return true
}

// pingSilent ends a host's timer if the host answers.
func (k *Keeper) pingSilent(ctx context.Context, key silentHost, host wire.Peer, within time.Duration) error {
	began, every := time.Now(), 2*k.deadline.Beat()
	if _, err := ask(ctx, k, within, wire.Ping, host, wire.PaddedPing()); err == nil {
		k.silences.mu.Lock()
		delete(k.silences.timers, key)
		k.silences.mu.Unlock()
	}
	pause.For(ctx, every-time.Since(began))
	return nil
}
