package trust

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	setFile    = "set"
	maxSetFile = 64 << 10
	// overruledFile has [identity.Trust.Overruled], if there have been any.
	overruledFile    = "overruled-sets"
	maxOverruledFile = 1 << 20
)

// Sets keeps the newest signed set on the keeper's own disk. It is not in the
// catalog, since it decides who may connect to etcd. The keeper learns of a newer
// one from the admin, from other keepers' gossip, and from what hosts remember.
type Sets struct {
	fs   disk.FS
	self *identity.Self
	log  *slog.Logger

	mu             sync.Mutex
	saved          identity.SignedSet
	savedOverruled []identity.SignedSet
}

// OpenSets adopts the saved set, gives cfg its members, and checks that the keeper may run under it.
func OpenSets(cfg *node.Config) (*Sets, error) {
	s, trust := &Sets{fs: cfg.Files(), self: cfg.Self, log: cfg.Log}, cfg.Self.Trust()
	var err error
	if s.saved, err = disk.ReadFile(s.fs, setFile, maxSetFile); err == nil {
		_, err = trust.Adopt(s.saved)
	}
	if err != nil && !disk.IsMissing(err) {
		s.log.Warn("ignoring the saved set; hosts and other keepers have it too", "error", err)
	}
	if data, err := disk.ReadFile(s.fs, overruledFile, maxOverruledFile); err == nil && codec.Unmarshal(data, &s.savedOverruled) == nil {
		_, _ = trust.Adopt(s.savedOverruled...) // Hosts and other keepers have these too.
	}
	switch set := trust.Set(); {
	case set.Number == 0:
		return nil, errors.New("a keeper needs the network's signed set")
	case set.Deadline != cfg.Settings.Deadline:
		return nil, fmt.Errorf("this keeper's deadline is not that of the network's set %d: copy its keeper.toml from the network's folder again", set.Number)
	}
	if err := cfg.FollowSet(); err != nil {
		return nil, err
	}
	return s, cfg.CheckSet()
}

// adopt takes up a set if it is newer. The newest is on disk when it returns nil.
func (s *Sets) adopt(signed ...identity.SignedSet) error {
	trust := s.self.Trust()
	changed, err := trust.Adopt(signed...)
	if err != nil {
		return rpc.Errorf(rpc.Denied, "%v", err)
	}
	if changed {
		s.log.Info("adopted a newer set", "set", trust.Set().Number, "keepers", len(trust.Set().Keepers))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if overruled := trust.Overruled(); !slices.EqualFunc(overruled, s.savedOverruled, identity.SignedSet.Equal) { // First, as one may be in setFile.
		if err := disk.WriteFile(s.fs, overruledFile, codec.MustMarshal(overruled)); err != nil {
			return fmt.Errorf("save the overruled sets: %w", err)
		}
		s.savedOverruled = overruled
	}
	if newest := trust.SignedSet(); !newest.Equal(s.saved) {
		if err := disk.WriteFile(s.fs, setFile, newest); err != nil {
			return fmt.Errorf("save the set: %w", err)
		}
		s.saved = newest
	}
	return nil
}

// hear is [Sets.adopt] for a set that came with some other message. A false
// one changes nothing, and a failed save is tried again with the next.
func (s *Sets) hear(signed ...identity.SignedSet) {
	if err := s.adopt(signed...); err != nil && rpc.CodeOf(err) != rpc.Denied {
		s.log.Warn("a restart would forget the newest set", "error", err)
	}
}

// announceSet succeeds once enough hosts have saved the set for it to outlive
// every keeper's disk.
func (s *Service) announceSet(ctx context.Context, _ rpc.Caller, signed identity.SignedSet) (rpc.None, error) {
	held := s.Self.Trust().Set()
	if set, err := signed.Open(s.Self.Network()); err == nil && slices.ContainsFunc(held.RevokedInvitations, set.Honours) {
		return rpc.None{}, rpc.Errorf(rpc.Conflict, "the network's set %d has revoked an invitation that this one would bring back", held.Number)
	}
	if err := s.sets.adopt(signed); err != nil {
		return rpc.None{}, err
	}
	if trust := s.Self.Trust(); !trust.SignedSet().Equal(signed) {
		return rpc.None{}, rpc.Errorf(rpc.Conflict, "the network has another set, number %d", trust.Set().Number)
	} else if trust.Omits(s.ID()) {
		return rpc.None{}, rpc.Errorf(rpc.Unavailable, "this keeper has been removed")
	}
	return rpc.None{}, deposit(ctx, s, api.AdoptSet, signed)
}

// AwaitConflict returns once [node.Config.CheckSet] fails, or ctx ends.
func (s *Service) AwaitConflict(ctx context.Context) {
	for pause.For(ctx, s.Deadline.Retry()) {
		if s.View().Session == 0 {
			s.askMembersForSet()
		}
		if err := s.CheckSet(); err != nil {
			if s.MembersChanged() == nil {
				s.Log.Error("this keeper has stopped its work", "why", err)
			}
			return
		}
	}
}

var askForSetTask = &task.Kind{Name: "ask a member for the set", Limit: 5}

// askMembersForSet is for a keeper with no session, which hears no gossip and may know no host. The members may
// have changed, and be waiting for this very keeper.
func (s *Service) askMembersForSet() {
	for _, m := range s.Members {
		s.Tasks.Start(askForSetTask, m.Peer.ID, func(ctx context.Context) error {
			if pause.For(ctx, s.Deadline.Election()) && m.Peer.ID != s.ID() && s.View().Session == 0 {
				ctx, cancel := context.WithTimeout(ctx, s.Deadline.QuickCallTimeout())
				defer cancel()
				if welcome, err := api.Hello.Do(ctx, s.Client, m.Peer, rpc.None{}); err == nil {
					s.HearSet(welcome.Set)
				}
			}
			return nil
		})
	}
}

// ScanSettings has a recovery scan allow for the smallest k that any group may have. A
// lost catalog cannot say what codes its groups had, but the set can.
func (s *Service) ScanSettings() settings.Network {
	network := s.Settings
	network.Code.K = s.Self.Trust().Set().LeastK()
	return network
}

// EndSession shares a removed keeper's work out among the others. Its lease need
// never lapse, if its key was stolen.
func (s *Service) EndSession(ctx context.Context, removed rpc.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	err := s.Catalog.EndSession(ctx, removed.ID)
	if err == nil {
		s.Log.Info("ended the session of a keeper that is not in the set", "keeper", removed.ID.Short())
	}
	return err
}
