package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// FailedJoins returns the hosts that have tried to join within a day and are still outside, the latest first.
// Each keeper knows only of its own callers. If some do not answer, it returns the others' beside an error.
func (n *Network) FailedJoins(ctx context.Context) ([]api.FailedJoin, error) {
	keepers := n.Invitation().Keepers
	lists := make([][]api.FailedJoin, len(keepers))
	errs := n.askEach(ctx, keepers, 1, func(ctx context.Context, c *rpc.Client, keeper rpc.Peer) (err error) {
		if lists[slices.Index(keepers, keeper)], err = api.ListFailedJoins.Do(ctx, c, keeper, rpc.None{}); err != nil {
			return fmt.Errorf("%w: %v", rpc.Errorf(rpc.Unavailable, "the list lacks the callers of keeper %s", keeper.Addr), err)
		}
		return nil
	})

	var merged []api.FailedJoin
	position := map[identity.ID]int{}
	latestFirst := func(a, b api.FailedJoin) int { return b.Last.Compare(a.Last) }
	for _, join := range slices.SortedFunc(slices.Values(slices.Concat(lists...)), latestFirst) {
		if at, seen := position[join.Host]; seen {
			merged[at].Tries += join.Tries
		} else {
			position[join.Host], merged = len(merged), append(merged, join)
		}
	}
	return merged, errors.Join(errs...)
}
