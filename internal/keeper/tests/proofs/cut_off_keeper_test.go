package proofs_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// No other keeper takes the host over until the session of the one that is cut off has lapsed.
func TestAProofIsOnTimeThoughItsKeeperIsCutOffJustBeforeIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.DefaultDeadline))
		ip, index := rig.KeeperIP, -1
		for ids := []identity.ID{s.Keeper.Self.ID()}; index < 0; {
			ip = ip.Next()
			keeper := s.AddKeeperAt(ip).Self.ID()
			ids = append(ids, keeper)
			index = slices.IndexFunc(s.Holders, func(h *rig.Node) bool { return identity.First(new(h.Self.ID())[:], ids) == keeper })
		}
		var proved atomic.Pointer[time.Time]
		front := s.PutFrontOn(s.Holders[index])
		front.RefusePingsOf(func(identity.ID) bool { return false })
		api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			proved.Store(new(time.Now()))
			return api.Prove.Do(ctx, front.Client, front.Real, c)
		})
		awaitProof := func() time.Time {
			last := proved.Load()
			s.Must(rig.InTime(time.Now(), func() bool { return proved.Load() != last }))
			return *proved.Load()
		}
		time.Sleep(s.Deadline.Grace())

		const period = rig.TrueDeadline * 2 / 3
		last := awaitProof()
		time.Sleep(time.Until(last.Add(period - s.Deadline.Beat())))
		if !proved.Load().Equal(last) {
			t.Fatalf("a proof came early, after %v", proved.Load().Sub(last))
		}
		s.CutLink(ip, simtest.Loopback)
		var broken error
		if gap := awaitProof().Sub(last); gap > period+s.Deadline.Prompt() {
			broken = fmt.Errorf("%v lay between two proofs", gap)
		}
		knownbug.Shows(t, "B2680", broken)
	})
}
