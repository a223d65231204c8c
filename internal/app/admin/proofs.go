package admin

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// The secret of an epoch must be known to no one but the keepers of the newest set. So an epoch ends with
// the first set that leaves one of them out, unless the admin vouches that its folder is destroyed.

// Proofs returns how the newest set has slots proved.
func (n *Network) Proofs() config.Proofs { return proofsOf(n.currentSet()) }

func proofsOf(set identity.Set) config.Proofs {
	if set.UsesSums() {
		return config.Sums
	}
	return config.Merkle
}

// Epoch returns that of the newest set.
func (n *Network) Epoch() identity.EpochID { return n.currentSet().Epoch.ID }

// SetProofs signs a set with that way of proving, unless the newest has it already and no new epoch is asked for. The caller announces it.
func (n *Network) SetProofs(proofs config.Proofs, newEpoch bool) error {
	r := n.record
	r.Settings.Proofs, n.endsEpoch = proofs, newEpoch
	return n.rewrite(r)
}

// RemoveDestroyedKeeper is [Network.RemoveKeeper] for a keeper whose folder nobody can have, so the epoch goes on.
func (n *Network) RemoveDestroyedKeeper(i int) error {
	n.destroyed = n.record.Keepers[i].ID
	return n.RemoveKeeper(i)
}

// changesEpoch reports whether the next set must begin or end an epoch.
func (n *Network) changesEpoch(last, next identity.Set) bool {
	if wanted := n.record.Settings.Proofs == config.Sums; !wanted || !last.UsesSums() {
		return wanted != last.UsesSums()
	}
	hasSecret := func(keeper identity.ID) bool { return keeper != n.destroyed && !slices.Contains(next.Keepers, keeper) }
	return n.endsEpoch || slices.ContainsFunc(last.Keepers, hasSecret) || n.hasEnded(last.Epoch)
}

// hasEnded reports whether this folder has ever gone on from an epoch. Another copy's set may still have it.
func (n *Network) hasEnded(epoch identity.Epoch) bool {
	begun := false
	return epoch.ID != 0 && slices.ContainsFunc(n.record.Sets, func(signed identity.SignedSet) bool {
		set, _ := signed.Open(n.self.Network()) // One that is damaged counts as its end.
		begun = begun || set.Epoch == epoch
		return begun && set.Epoch != epoch
	})
}

func (n *Network) nextEpoch(last, next identity.Set) identity.Epoch {
	if !n.changesEpoch(last, next) {
		return last.Epoch
	} else if n.endsEpoch = false; n.record.Settings.Proofs == config.Sums {
		return sums.NewEpoch(n.self)
	}
	return identity.Epoch{}
}

// secrets returns those of the latest epochs, the present one first, or none under Merkle proofs.
func (n *Network) secrets() (secrets []sums.Secret) {
	for _, signed := range slices.Backward(n.record.Sets) {
		set, err := signed.Open(n.self.Network())
		if err != nil || !set.UsesSums() || len(secrets) == sums.MaxSecrets { // Hosts delete their tags under Merkle proofs.
			break
		} else if secret := sums.SecretOf(n.self, set.Epoch); !slices.Contains(secrets, secret) {
			secrets = append(secrets, secret)
		}
	}
	return secrets
}

func (n *Network) writeSecrets(keeper int) error {
	if secrets := n.secrets(); len(secrets) > 0 {
		return config.SaveSecrets(n.KeeperDir(keeper), secrets)
	}
	return nil
}

// giveSecrets does nothing for a keeper that the newest set does not name.
func (n *Network) giveSecrets(ctx context.Context, c *rpc.Client, keeper rpc.Peer) error {
	secrets := n.secrets()
	if len(secrets) == 0 || !slices.Contains(n.currentSet().Keepers, keeper.ID) {
		return nil
	}
	_, err := api.GiveSecrets.Do(ctx, c, keeper, secrets)
	return err
}
