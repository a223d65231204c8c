package trust

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func (s *Service) revoke(ctx context.Context, _ rpc.Caller, list identity.Signed[identity.Revocations]) (rpc.None, error) {
	if _, err := list.Open(s.Self.Trust()); err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Denied, "%v", err)
	}
	recording, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	if s.Catalog.Revoke(recording, list) != nil {
		return rpc.None{}, node.ErrNoQuorum
	}
	if _, err := s.Self.Trust().Revoke(list); err != nil {
		return rpc.None{}, err
	}
	return rpc.None{}, deposit(ctx, s, api.Distrust, list)
}

// depositaries is how many hosts are told of a revocation or a set before it is confirmed.
// A keeper that starts meets one of them among its first few hundred, even at the
// target. All others hear of it with their next ping.
const depositaries = 256

// deposit has hosts write down what the admin has signed, since keepers may lose
// their disks. Like a file, it is safe once k have it.
func deposit[T any](ctx context.Context, k *Service, call rpc.Call[T, rpc.None], signed T) error {
	v, trust := k.View(), k.Self.Trust()
	hosts := v.Sample(node.Rand, depositaries, func(h *view.Host) bool { return !trust.Revoked(h.Record.Peer.ID) })
	var saved atomic.Int32
	task.Each(len(hosts), func(i int) {
		if _, err := node.Ask(ctx, k.Node, k.Deadline.ShortCallTimeout(), call, hosts[i].Record.Peer, signed); err == nil {
			saved.Add(1)
		}
	})
	if v.Session == 0 && int(saved.Load()) < k.CodeForNewFiles().K || v.CatchingUp() { // so there is no telling how many hosts there are
		return node.ErrNoQuorum
	}
	members := slices.DeleteFunc(k.Catalog.Hosts(), func(h catalog.Host) bool { return h.Standing != api.Good || trust.Revoked(h.Peer.ID) })
	if want := min(k.CodeForNewFiles().K, len(members)); int(saved.Load()) < want {
		return rpc.Errorf(rpc.Unavailable, "this keeper has heard, but only %d hosts would remember it if the catalog were lost, and %d should", saved.Load(), want)
	}
	return nil
}

func (s *Service) revoked(context.Context, rpc.Caller, rpc.None) (identity.Revoked, error) {
	return s.Self.Trust().Revocations(), nil
}

var revokeTask = &task.Kind{Name: "restore the revocations", Limit: 1}

// SyncRevocations obeys the catalog's lists, and gives the catalog those that it
// has forgotten and a host has not. That is how the other keepers learn of them.
func (s *Service) SyncRevocations() {
	trust, recorded := s.Self.Trust(), s.Catalog.Revocations()
	trust.Revoke(recorded...) // checked when they were recorded
	if known := trust.Revocations(); !known.Equal(recorded) {
		s.Tasks.Start(revokeTask, nil, func(ctx context.Context) error { return s.Catalog.Revoke(ctx, known...) })
	}
}
