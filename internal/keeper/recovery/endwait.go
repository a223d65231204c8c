package recovery

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// endWait takes the admin's word that the catalog knows of every file, whatever hosts are unheard.
// Those that are in reach are heard first, and again now, which takes a bounded time.
func (s *Service) endWait(ctx context.Context, _ rpc.Caller, _ rpc.None) (api.WaitEnded, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	v := s.View()
	switch {
	case v.Session == 0:
		return api.WaitEnded{}, node.ErrNoQuorum
	case v.Phase == view.Scanning:
		return api.WaitEnded{}, rpc.Errorf(rpc.Unavailable,
			"the keepers are still hearing the hosts that are in reach, which takes at most two thirds of the deadline")
	}
	ended, missed := api.WaitEnded{}, v.MissedWitnesses(time.Now().Add(-s.Deadline.HeardLately()))
	if v.Generation.Word.State != catalog.Given || len(missed) > 0 || v.AwaitsTrash(s.Settings.Code.K) {
		round := s.inventoryRound(v)
		select {
		case <-round.done:
		case <-ctx.Done():
			return ended, rpc.Errorf(rpc.Unavailable, "the keepers are hearing the hosts that are in reach once more, which takes at most a third of the deadline")
		}
		unheard := maps.Clone(round.failed)
		for _, h := range v.Unheard() {
			unheard[h.Host] = true
		}
		var seats int64
		for _, h := range missed {
			unheard[h.Host], seats = true, seats+h.Seats
		}
		ended = api.WaitEnded{Waiting: true, SeatsUnheard: max(seats, v.Progress().Unheard()), HostsUnheard: len(unheard)}
	}
	number := v.Generation.Number
	if v = s.View(); v.Generation.Number != number || s.Catalog.Sync(ctx) != nil || s.dropSilentWitnesses(ctx, v) != nil ||
		s.coverTrash(ctx, v) != nil || s.Catalog.GiveWord(ctx, number) != nil || s.giveUpAbsent(ctx, v) != nil {
		return api.WaitEnded{}, node.ErrNoQuorum
	}
	s.round.Store(nil) // The next word needs its own.
	for _, id := range s.groups.LostLists(v) {
		if s.groups.FetchList(ctx, id) {
			continue
		} else if s.setGivenUp(ctx, id, true) != nil {
			return ended, node.ErrNoQuorum
		}
		ended.Waiting, ended.GroupsGivenUp = true, ended.GroupsGivenUp+1
	}
	if ended.Waiting {
		s.Log.Warn("the admin has ended the wait for hosts",
			"hosts_unheard", ended.HostsUnheard, "seats_unheard", ended.SeatsUnheard, "groups_given_up", ended.GroupsGivenUp)
	}
	return ended, nil
}

// dropSilentWitnesses acts on the admin's word that the hosts which do not answer are with no other keepers.
func (s *Service) dropSilentWitnesses(ctx context.Context, v *view.View) error {
	lately, old := time.Now().Add(-s.Deadline.HeardLately()), s.Catalog.Generation().Witnesses
	if v.WitnessedSince(old).After(lately) {
		return nil
	}
	return s.Catalog.SetWitnesses(ctx, v.Generation.Number, old, v.Witnesses(s.Catalog.SeatsByHost(), lately))
}

// coverTrash acts on the admin's word that the trash which hosts cannot show is not to be waited for.
// It counts those hosts in the catalog, since the view may be older than the last inventories.
func (s *Service) coverTrash(ctx context.Context, v *view.View) error {
	unread := slices.DeleteFunc(s.Catalog.Hosts(), func(h catalog.Host) bool { return len(h.UnreadTrash) == 0 })
	if len(unread) < s.Settings.Code.K {
		return nil
	}
	return s.Catalog.CoverTrash(ctx, v.Generation.Number)
}

// giveUpAbsent acts on the admin's word that the holders which are away now are not expected back.
func (s *Service) giveUpAbsent(ctx context.Context, v *view.View) error {
	absent := slices.DeleteFunc(slices.Collect(v.All()), func(h *view.Host) bool {
		return h.Shelves == 0 || h.Record.GivenUp || !h.Retired() && h.Reachable() && !h.Stale
	})
	return task.EachOf(absent, hostsAtOnce, func(seen *view.Host) error {
		_, err := s.Catalog.UpdateHost(ctx, seen.Num, func(h *catalog.Host) error { h.GivenUp = true; return nil })
		return err
	})
}

// inventoryRound is one more inventory of every host in reach. A host's last may be a period old, and a copy
// of the keepers may have stored files on it since. Its mark need not show that.
type inventoryRound struct {
	generation uint64
	done       chan struct{} // closed once the rest is set
	ended      time.Time
	failed     map[identity.ID]bool
}

// hostsAtOnce lets a round hear 40,000 hosts in its two graces, at 3 s each.
const hostsAtOnce = 256

// inventoryRound begins a round, unless the admin is trying again for one that is under way or has lately ended.
func (s *Service) inventoryRound(v *view.View) *inventoryRound {
	last := s.round.Load()
	if last != nil && last.generation == v.Generation.Number && !last.isStale(s.Deadline.Grace()) {
		return last
	}
	r := &inventoryRound{generation: v.Generation.Number, done: make(chan struct{}), failed: map[identity.ID]bool{}}
	s.round.Store(r)
	s.Tasks.Go(func(ctx context.Context) {
		defer func() { r.ended = time.Now(); close(r.done) }()
		s.runRound(ctx, v, r)
	})
	return r
}

func (r *inventoryRound) isStale(life time.Duration) bool {
	select {
	case <-r.done:
		return time.Since(r.ended) > life
	default:
		return false
	}
}

// runRound gives each host a short time, and begins with those that have most seats, since keys that stall are free.
// Any one of a file's hosts is enough to keep it from being denied.
func (s *Service) runRound(ctx context.Context, v *view.View, r *inventoryRound) {
	ctx, cancel := context.WithTimeout(ctx, 2*s.Deadline.Grace())
	defer cancel()
	hosts := slices.DeleteFunc(slices.Collect(v.All()), func(h *view.Host) bool { return !h.Reachable() })
	slices.SortStableFunc(hosts, func(a, b *view.Host) int { return cmp.Compare(b.Shelves, a.Shelves) })
	var mu sync.Mutex
	_ = task.EachOf(hosts, hostsAtOnce, func(h *view.Host) error {
		ctx, cancel := context.WithTimeout(ctx, s.Deadline.ShortCallTimeout())
		defer cancel()
		if _, compared, err := s.takeInventory(ctx, h.Record); err != nil || !compared.isWhole() {
			mu.Lock()
			defer mu.Unlock()
			r.failed[h.Record.Peer.ID] = true
		}
		return nil
	})
}

func (s *Service) setGivenUp(ctx context.Context, id group.ID, givenUp bool) error {
	_, err := s.Catalog.UpdateGroup(ctx, id, func(rec *group.Record) error { rec.GivenUp = givenUp; return nil })
	return err
}
