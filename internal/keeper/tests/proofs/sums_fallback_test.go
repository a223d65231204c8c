package proofs_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B3690. The Merkle proofs that follow never come, so only the old sum could date the slot.
func TestASumThatIsHeldBackIntoANewEpochCountsForNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSumsSwarm(t)
		s.beginEpoch()
		s.awaitTagged()
		f := s.PutFrontOn(s.holders[2])
		time.Sleep(s.period())
		asked, release := make(chan struct{}, 100), make(chan struct{})
		api.ProveBySum.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.SumChallenge) (api.SumAnswer, error) {
			asked <- struct{}{}
			<-release
			return api.ProveBySum.Do(ctx, f.Client, f.Real, c)
		})
		<-asked
		api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, _ api.Challenge) (api.Answer, error) {
			<-ctx.Done()
			return api.Answer{}, ctx.Err()
		})
		s.sign(sums.NewEpoch(s.Network.Admin))
		ended := time.Now()
		time.Sleep(s.Deadline.Beat())
		close(release)
		time.Sleep(2 * s.Deadline.Beat())
		report, err := s.Client.Stat(s.Context(), s.files[0].Cid)
		s.Must(err)
		if got := report.Slots[2]; got.LastProof.After(ended) {
			t.Errorf("the slot is %s, by a sum that came %v after its epoch", got.State, got.LastProof.Sub(ended))
		}
	})
}

// forceFallback has some holders lie to a keeper whose link has room for all the sums, and a sixth more.
func (s *sumsSwarm) forceFallback(vice liar.Vice, hosts int) (fronts []rig.Front) {
	s.beginEpoch()
	s.awaitTagged()
	budget, keep := 14*sums.MerkleBytes/s.period().Seconds(), s.Keeper.Configure
	s.Keeper.Stop()
	s.Keeper.Configure = func(cfg *keeper.Config) { keep(cfg); cfg.Link = int64(budget / 0.9) }
	s.Start(s.Keeper)
	for _, h := range s.holders[:hosts] {
		fronts = append(fronts, s.PutFrontOn(h))
		fronts[len(fronts)-1].Proxy.Behave(liar.Conduct{Vice: vice})
	}
	time.Sleep(6 * s.period())
	return fronts
}

// B3691.
func TestHostsThatStallTheirSumsAreKeptWithinTheKeepersLink(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSumsSwarm(t)
		s.forceFallback(liar.StallSum, 4)
		before := s.AnyStatus().ProofsChecked
		time.Sleep(4 * s.period())
		if got := s.AnyStatus().ProofsChecked - before; got == 0 || got > 4*14+2*filesInSum {
			t.Errorf("%d Merkle proofs came in four periods, and the link has room for %d", got, 4*14)
		}
		s.AwaitWarning("keep answering with Merkle proofs")
	})
}

func TestAHostThatForcesMerkleProofsIsStillChallengedInEachPeriod(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSumsSwarm(t)
		proxy := s.forceFallback(liar.DropTags, 2)[0].Proxy
		asked := make(chan struct{}, 100)
		api.ProveBySum.Handle(proxy.Server(), func(context.Context, rpc.Caller, api.SumChallenge) (api.SumAnswer, error) {
			asked <- struct{}{}
			return api.SumAnswer{}, nil
		})
		var late error
		if time.Sleep(8 * s.period()); len(asked) < 7 {
			late = fmt.Errorf("the host was challenged %d times in 8 periods", len(asked))
		}
		knownbug.Shows(t, "B3692", late)
	})
}

func TestStatusShowsThatTaggingIsOverWhileFilesAreBeingStored(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSumsSwarm(t)
		s.beginEpoch()
		s.awaitTagged()
		s.Put(70_000)
		time.Sleep(2 * s.Deadline.Beat())
		if r := s.AnyStatus(); *r.TaggedShare == 1 || r.FilesToTag == nil || *r.FilesToTag != 0 {
			t.Errorf("only an open group is not tagged, the share is %.2f, and the files to tag are %v", *r.TaggedShare, r.FilesToTag)
		}
	})
}
