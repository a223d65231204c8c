package tagging

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

var (
	// secretsCall is for a keeper that was away when the admin gave the secret out.
	secretsCall = rpc.Call[rpc.None, []sums.Secret]{Path: "/v1/keepers/secrets", From: identity.Keeper, Class: rpc.Control}
	secretsTask = &task.Kind{Name: "ask the other keepers for the epoch's secret", Limit: 1}
)

// secrets are those of the latest epochs that this keeper has had, the latest first.
type secrets struct {
	saving pause.Mutex
	held   atomic.Pointer[[]sums.Secret]
}

func (k *secrets) of(epoch identity.EpochID) (sums.Secret, bool) { return find(*k.held.Load(), epoch) }

func find(secrets []sums.Secret, epoch identity.EpochID) (sums.Secret, bool) {
	for _, secret := range secrets {
		if secret.Epoch() == epoch {
			return secret, true
		}
	}
	return sums.Secret{}, false
}

// takeSecrets keeps some secrets if the present epoch's is among them. They are used even if they cannot be saved.
func (s *Service) takeSecrets(_ context.Context, _ rpc.Caller, given []sums.Secret) (rpc.None, error) {
	s.secrets.saving.Lock()
	defer s.secrets.saving.Unlock()
	set := s.Self.Trust().Set()
	present, ok := find(given, set.Epoch.ID)
	if !ok {
		return rpc.None{}, rpc.Errorf(rpc.Conflict, "none of these is the secret of set %d", set.Number)
	}
	all := *s.secrets.held.Load()
	if !slices.Contains(all, present) { // Otherwise the order must stay: see [Service.showSecrets].
		all = slices.Concat([]sums.Secret{present}, all[:min(len(all), sums.MaxSecrets-1)])
	}
	all = slices.Clip(all)
	for _, secret := range given[slices.Index(given, present):] {
		if len(all) < sums.MaxSecrets && !slices.Contains(all, secret) {
			all = append(all, secret)
		}
	}
	if s.secrets.held.Store(&all); s.SaveSecrets == nil {
		return rpc.None{}, nil
	} else if err := s.SaveSecrets(all); err != nil {
		return rpc.None{}, fmt.Errorf("save the epoch's secret: %w", err)
	}
	return rpc.None{}, nil
}

// showSecrets goes by one set for both the epoch and the caller. A keeper that has lost its data may have a later epoch's secret
// than its set's, and take a removed keeper for one that is not. So it shows nothing unless its latest secret is its set's.
func (s *Service) showSecrets(_ context.Context, from rpc.Caller, _ rpc.None) ([]sums.Secret, error) {
	set, held := s.Self.Trust().Set(), *s.secrets.held.Load()
	if !slices.Contains(set.Keepers, from.ID) {
		return nil, rpc.Errorf(rpc.Denied, "set %d does not name the caller", set.Number)
	} else if len(held) == 0 || held[0].Epoch() != set.Epoch.ID {
		return nil, rpc.Errorf(rpc.Unavailable, "this keeper's latest secret is not that of its set %d", set.Number)
	}
	return held, nil
}

func (s *Service) startAskingForSecrets(v *view.View) {
	others := v.Others()
	if len(others) == 0 {
		return
	}
	keeper := others[node.Rand.IntN(len(others))]
	s.Tasks.Start(secretsTask, nil, func(ctx context.Context) error {
		given, err := node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), secretsCall, keeper, rpc.None{})
		if err == nil {
			_, err = s.takeSecrets(ctx, rpc.Caller{}, given)
		}
		if err != nil {
			return fmt.Errorf("keeper %s: %w", keeper.Addr, err)
		}
		return nil
	})
}
