package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	setFile    = "set"
	maxSetFile = 64 << 10
)

// setStore keeps the newest signed set on the keeper's own disk. It is not in the
// catalog, since it decides who may connect to etcd. The keeper learns of a newer
// one from the admin, from other keepers' gossip, and from what hosts remember.
type setStore struct {
	fs   disk.FS
	self *identity.Self
	log  *slog.Logger

	mu    sync.Mutex
	saved identity.SignedSet
}

// openSetStore adopts the saved set, and checks that the keeper may run under it.
func openSetStore(cfg Config) (*setStore, error) {
	s, trust := &setStore{fs: cmp.Or(cfg.FS, disk.Dir(cfg.DataDir)), self: cfg.Self, log: cfg.Log}, cfg.Self.Trust()
	var err error
	if s.saved, err = disk.ReadFile(s.fs, setFile, maxSetFile); err == nil {
		_, err = trust.Adopt(s.saved)
	}
	if err != nil && !disk.IsMissing(err) {
		s.log.Warn("ignoring the saved set; hosts and other keepers have it too", "error", err)
	}
	switch set := trust.Set(); {
	case set.Number == 0:
		return nil, errors.New("a keeper needs the network's signed set")
	case trust.Omits(cfg.Self.ID()):
		return nil, fmt.Errorf("this keeper has been removed from the network, by set %d or an earlier one", set.Number)
	case set.Code != cfg.Settings.Code || set.Deadline != cfg.Settings.Deadline:
		return nil, fmt.Errorf("this keeper's code or deadline is not that of the network's set %d: copy its keeper.toml from the network's folder again", set.Number)
	}
	return s, nil
}

// adopt takes up a set if it is newer. The newest is on disk when it returns nil.
func (s *setStore) adopt(signed identity.SignedSet) error {
	trust := s.self.Trust()
	changed, err := trust.Adopt(signed)
	if err != nil {
		return wire.Errorf(wire.Denied, "%v", err)
	}
	if changed && trust.Omits(s.self.ID()) {
		s.log.Error("this keeper has been removed from the network; stop it", "set", trust.Set().Number)
	} else if changed {
		s.log.Info("adopted a newer set", "set", trust.Set().Number, "keepers", len(trust.Set().Keepers))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if newest := trust.SignedSet(); !newest.Equal(s.saved) {
		if err := disk.WriteFile(s.fs, setFile, newest); err != nil {
			return fmt.Errorf("save the set: %w", err)
		}
		s.saved = newest
	}
	return nil
}

// hear is [setStore.adopt] for a set that came with some other message. A false
// one changes nothing, and a failed save is tried again with the next.
func (s *setStore) hear(signed identity.SignedSet) {
	if err := s.adopt(signed); err != nil && wire.CodeOf(err) != wire.Denied {
		s.log.Warn("a restart would forget the newest set", "error", err)
	}
}

// announceSet succeeds once enough hosts have saved the set for it to outlive
// every keeper's disk.
func (k *Keeper) announceSet(ctx context.Context, _ wire.Caller, signed identity.SignedSet) (wire.None, error) {
	if err := k.sets.adopt(signed); err != nil {
		return wire.None{}, err
	}
	if trust := k.cfg.Self.Trust(); !trust.SignedSet().Equal(signed) {
		return wire.None{}, wire.Errorf(wire.Conflict, "the network has another set, number %d", trust.Set().Number)
	} else if trust.Omits(k.id()) {
		return wire.None{}, wire.Errorf(wire.Unavailable, "this keeper has been removed")
	}
	return wire.None{}, deposit(ctx, k, wire.AdoptSet, signed)
}

// surveySettings has a survey allow for the smallest k that any group may have. A
// lost catalog cannot say what codes its groups had, but the set can.
func (k *Keeper) surveySettings() settings.Network {
	network := k.cfg.Settings
	network.Code.K = k.cfg.Self.Trust().Set().LeastK()
	return network
}

// endSession shares a removed keeper's work out among the others. Its lease need
// never lapse, if its key was stolen.
func (k *Keeper) endSession(ctx context.Context, removed wire.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	err := k.catalog.EndSession(ctx, removed.ID)
	if err == nil {
		k.log.Info("ended the session of a keeper that is not in the set", "keeper", removed.ID.Short())
	}
	return err
}
