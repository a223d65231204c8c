package keeper_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2610
func TestAPackIsNotSentAgainForAHostThatOnlyTheKeeperCannotReach(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		s.keeper.stop()
		s.keeper.dial = s.dialFrom(keeperIP)
		s.start(s.keeper)
		s.awaitGoodHosts()
		s.putFolder(dir, smallFiles(3))
		pack := s.holderOfKey("0")
		s.moveTo(s.hostOfFirstSlot(pack), hostIP)
		s.awaitGoodHosts()
		time.Sleep(s.deadline.Grace()) // The keeper learns the new address.
		s.cutLink(keeperIP, hostIP)
		s.await("the keeper to notice", func() bool {
			report, _ := s.client.QuickStat(t.Context(), pack.CID)
			return report.State == "repairing"
		})
		putAgain := func(opts ...client.Option) error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			before := s.snapshotOf("n").Version()
			began := time.Now()
			_, err := s.putName(ctx, s.clientWith(s.operator, nil, opts...), dir)
			if took, after := time.Since(began), s.snapshotOf("n").Version(); after != before || took > time.Minute {
				return fmt.Errorf("it took %v, and made %d versions", took, after-before)
			}
			if errors.Is(err, bulk.ErrUnderRepair) {
				return nil
			}
			return err
		}
		s.must(putAgain())
		s.must(putAgain(client.WithRate(20_000)))
	})
}

// B2611
func TestProofsThatBeginTogetherKeepToTheRate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const rate = 10_000
		s := newSwarm(t)
		s.write(s.name("n"), smallFiles(3))
		report, err := s.client.QuickStat(t.Context(), s.holderOfKey("0").CID)
		s.must(err)
		c, began := s.clientWith(s.operator, nil, client.WithRate(rate)), time.Now()
		var proving sync.WaitGroup
		defer proving.Wait()
		for range 32 {
			proving.Go(func() {
				if v := slices.Collect(c.Verify(t.Context(), []client.Stored{{CID: report.CID, Root: report.Root}}, client.ProofsOnly))[0]; v.Err != nil {
					t.Error(v.Err)
				}
			})
		}
		overrunAfter := func(span time.Duration) error {
			if time.Sleep(span - time.Since(began)); float64(c.Received()) > 1.5*rate*span.Seconds() {
				return fmt.Errorf("%d bytes came in %v", c.Received(), span)
			}
			return nil
		}
		knownbug.Shows(t, "B2611", overrunAfter(time.Second))
		s.must(overrunAfter(15 * time.Second))
	})
}

// B2612
func TestAReplacedFileWithAnOldDateDoesNotWaitForUnchangedOnes(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), smallFiles(100)
		files["z"] = "a" + files["99"]
		s.putFolder(dir, files)
		old := s.holderOfKey("z")
		s.writeFiles(dir, contents{"z": "b" + files["99"]})
		for name := range files {
			s.must(os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Now().Add(-time.Hour)))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, _ = s.putName(ctx, s.clientWith(s.operator, nil, client.WithRate(100_000)), dir) // It has no time for them all.
		if s.holderOfKey("z") == old {
			t.Error("the name has the old bytes")
		}
	})
}

// B2618
func TestAPutOfAFolderThatWaitedInVainForAKeeperSaysSo(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.writeFiles(dir, contents{"a": "new"})
		s.keeper.stop()
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		if _, err := s.putName(ctx, s.client, dir); client.CodeOf(err) != client.Unavailable || !errors.Is(err, client.ErrNoKeeper) {
			t.Errorf("the put gave %v", err)
		}
	})
}
