package cli

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// B5160. The keeper has a head of an earlier release, and so finds it only by its owner.
func TestRevokingASuccessorSignsCheckpointsThoughTheRecordLacksIt(t *testing.T) {
	for name, inFolder := range map[string]bool{"its config is given": false, "its config lies in the folder": true} {
		n := newTestNetwork(t)
		n.run(n.dir, "operator add explorer")
		older := n.copy()
		n.run(n.dir, "operator add --names-of explorer heir")
		heir, err := config.LoadClient(n.ConfigOf("heir"))
		n.check(err)
		key := n.ConfigOf("heir")
		if inFolder {
			n.check(os.Rename(key, filepath.Join(older, "heir.toml")))
			key = heir.Self.ID().String()
		}
		api.ListHeads.Handle(n.keeper, func(_ context.Context, _ rpc.Caller, keys []identity.ID) (heads []identity.Checkpoint, _ error) {
			if slices.Contains(keys, heir.Succession.Owner) {
				heads = append(heads, identity.Checkpoint{Number: 3})
			}
			return heads, nil
		})
		api.Revoked.Handle(n.keeper, func(context.Context, rpc.Caller, rpc.None) (identity.Revoked, error) {
			return n.trust.Revocations(), nil
		})
		api.Revoke.Handle(n.keeper, func(_ context.Context, _ rpc.Caller, list identity.Signed[identity.Revocations]) (rpc.None, error) {
			_, err := n.trust.Revoke(list)
			return rpc.None{}, err
		})
		n.run(older, "operator revoke "+key)
		if got := n.trust.Revocations().Checkpoints(); !slices.Equal(got, []identity.Checkpoint{{Number: 3, Key: heir.Self.ID()}}) {
			t.Errorf("%s: the checkpoints are %v", name, got)
		}
	}
}
