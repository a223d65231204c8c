package keeper

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

func (k *Keeper) revoke(ctx context.Context, _ wire.Caller, list identity.Signed[identity.Revocations]) (wire.None, error) {
	if _, err := list.Open(k.cfg.Self.Trust()); err != nil {
		return wire.None{}, wire.Errorf(wire.Denied, "%v", err)
	}
	recording, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	if k.catalog.Revoke(recording, list) != nil {
		return wire.None{}, errNoQuorum
	}
	if _, err := k.cfg.Self.Trust().Revoke(list); err != nil {
		return wire.None{}, err
	}
	return wire.None{}, deposit(ctx, k, wire.Distrust, list)
}

// depositaries is how many hosts are told of a revocation or a set before it is confirmed.
// A keeper that starts meets one of them among its first few hundred, even at the
// target. All others hear of it with their next ping.
const depositaries = 256

// deposit has hosts write down what the admin has signed, since keepers may lose
// their disks. Like a file, it is safe once k have it.
func deposit[T any](ctx context.Context, k *Keeper, call wire.Call[T, wire.None], signed T) error {
	v, trust := k.view.Load(), k.cfg.Self.Trust()
	hosts := v.Sample(secret, depositaries, func(h *census.Host) bool { return !trust.Revoked(h.Record.Peer.ID) })
	var saved atomic.Int32
	each(len(hosts), func(i int) {
		if _, err := ask(ctx, k, k.patience()/2, call, hosts[i].Record.Peer, signed); err == nil {
			saved.Add(1)
		}
	})
	if v.Session == 0 || v.Surveying() { // so there is no telling how many hosts there are
		return errNoQuorum
	}
	members := slices.DeleteFunc(k.catalog.Hosts(), func(h catalog.Host) bool { return h.Standing != wire.Good || trust.Revoked(h.Peer.ID) })
	if want := min(k.cfg.Settings.Code.K, len(members)); int(saved.Load()) < want {
		return wire.Errorf(wire.Unavailable, "this keeper has heard, but only %d hosts would remember it if the catalog were lost, and %d should", saved.Load(), want)
	}
	return nil
}

func (k *Keeper) revoked(context.Context, wire.Caller, wire.None) (identity.Revoked, error) {
	return k.cfg.Self.Trust().Revocations(), nil
}

var revokeChore = &chore{"restore the revocations", 1}

// heedRevocations obeys the catalog's lists, and gives the catalog those that it
// has forgotten and a host has not. That is how the other keepers learn of them.
func (k *Keeper) heedRevocations() {
	trust, recorded := k.cfg.Self.Trust(), k.catalog.Revocations()
	trust.Revoke(recorded...) // checked when they were recorded
	if known := trust.Revocations(); !known.Equal(recorded) {
		k.do(revokeChore, nil, func(ctx context.Context) error { return k.catalog.Revoke(ctx, known...) })
	}
}
