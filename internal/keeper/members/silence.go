package members

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// silenceTask has room for two pings to each silent host that a keeper times, when a fifth of
// the target's hosts are silent.
var silenceTask = &task.Kind{Name: "ping a silent host", Limit: 2048}

// silences makes the grace outlive a keeper. A host's [Monitor] ends when the host changes
// keepers, so a silence is also timed by the two keepers that rank first for the host, each with
// pings of its own. A keeper that has begun goes on to the end, whoever the host's keeper is by
// then. No time is handed from one keeper to another, so time in which nobody was listening
// never counts.
type silences struct {
	mu      sync.Mutex
	timers  map[silentHost]*judge.Silence
	counted time.Duration // of the last view gone through
}

// silentHost has the host's key as well as its number, since a new catalog numbers hosts anew.
type silentHost struct {
	num group.HostNum
	id  identity.ID
}

// timeSilences starts and ends timers by what the view says, and declares gone the
// hosts whose grace is over. Usually a host's own keeper has done that already.
func (s *Service) timeSilences(v *view.View) {
	now, _ := s.table.now()
	timing := &s.silences
	timing.mu.Lock()
	defer timing.mu.Unlock()
	if timing.counted == v.Counted {
		return
	}
	old := timing.timers
	timing.timers, timing.counted = map[silentHost]*judge.Silence{}, v.Counted
	if !slices.Contains(v.Working, v.Self) {
		return
	}
	for h := range v.All() {
		if h.Status.Standing != api.Silent || h.Status.Reached || h.Status.InDoubt || h.Status.OnlySlow || h.Retired() || h.Shelves == 0 {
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
		if !s.listenTo(key, h.Record.Peer) {
			continue // We are not listening, so the time does not count.
		}
		timing.timers[key] = timer
		if timer.PastGrace(s.Deadline, now) && s.confirmedSilent(h) {
			s.setStanding(h.Record, api.Gone, h.Status.Spell.Backdate(h.Status.SilentMS))
		}
	}
}

// confirmedSilent reports whether a host's keeper has just said that probers miss it too.
func (s *Service) confirmedSilent(h *view.Host) bool {
	return h.Status.Missed && (h.Keeper == s.ID() || s.HeardWithin(h.Keeper, s.Deadline.Unobserved()))
}

// listenTo keeps two pings open to a silent host, and reports whether there is room for them.
// One ping is soon replaced, since its connection may have been cut. The other waits for the
// whole grace, since the host may only be slow.
func (s *Service) listenTo(key silentHost, host rpc.Peer) bool {
	type ping struct {
		silentHost
		within time.Duration
	}
	for _, within := range []time.Duration{s.Deadline.GossipTimeout(), s.Deadline.SlowCallTimeout()} {
		run := func(ctx context.Context) error { return s.pingSilent(ctx, key, host, within) }
		if s.Tasks.TryStart(silenceTask, ping{key, within}, run) == task.NoRoom {
			return false
		}
	}
	return true
}

// pingSilent ends a host's timer if the host answers.
func (s *Service) pingSilent(ctx context.Context, key silentHost, host rpc.Peer, within time.Duration) error {
	began, every := time.Now(), s.Deadline.Prompt()
	if _, err := node.Ask(ctx, s.Node, within, api.Ping, host, api.PaddedPing()); err == nil {
		s.silences.mu.Lock()
		delete(s.silences.timers, key)
		s.silences.mu.Unlock()
	}
	pause.For(ctx, every-time.Since(began))
	return nil
}
