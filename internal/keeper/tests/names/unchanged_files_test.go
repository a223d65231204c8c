package names_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2610
func TestAPackIsNotSentAgainForAHostThatOnlyTheKeeperCannotReach(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		s.Keeper.Stop()
		s.Keeper.Dial = s.DialFrom(rig.KeeperIP)
		s.Start(s.Keeper)
		s.AwaitGoodHosts()
		putFolder(s, dir, smallFiles(3))
		pack := holderOfKey(s, "0")
		s.MoveTo(hostOfFirstSlot(s, pack), rig.HostIP)
		s.AwaitGoodHosts()
		time.Sleep(s.Deadline.Grace()) // The keeper learns the new address.
		s.CutLink(rig.KeeperIP, rig.HostIP)
		s.Await("the keeper to notice", func() bool {
			report, _ := s.Client.QuickStat(t.Context(), pack.CID)
			return report.State == "repairing"
		})
		putAgain := func(opts ...client.Option) error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			before := s.SnapshotOf("n").Version()
			began := time.Now()
			_, err := putName(s, ctx, s.ClientWith(s.Operator, nil, opts...), dir)
			if took, after := time.Since(began), s.SnapshotOf("n").Version(); after != before || took > time.Minute {
				return fmt.Errorf("it took %v, and made %d versions", took, after-before)
			}
			if errors.Is(err, bulk.ErrUnderRepair) {
				return nil
			}
			return err
		}
		s.Must(putAgain())
		s.Must(putAgain(client.WithRate(20_000)))
	})
}

// B2611
func TestProofsThatBeginTogetherKeepToTheRate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const rate = 10_000
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), smallFiles(3))
		report, err := s.Client.QuickStat(t.Context(), holderOfKey(s, "0").CID)
		s.Must(err)
		c, began := s.ClientWith(s.Operator, nil, client.WithRate(rate)), time.Now()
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
		s.Must(overrunAfter(time.Second))
		s.Must(overrunAfter(15 * time.Second))
	})
}

// B2612
func TestAReplacedFileWithAnOldDateDoesNotWaitForUnchangedOnes(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), smallFiles(100)
		files["z"] = "a" + files["99"]
		putFolder(s, dir, files)
		old := holderOfKey(s, "z")
		writeFiles(s, dir, rig.Contents{"z": "b" + files["99"]})
		for name := range files {
			s.Must(os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Now().Add(-time.Hour)))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, _ = putName(s, ctx, s.ClientWith(s.Operator, nil, client.WithRate(100_000)), dir) // It has no time for them all.
		if holderOfKey(s, "z") == old {
			t.Error("the name has the old bytes")
		}
	})
}

// B2618
func TestAPutOfAFolderThatWaitedInVainForAKeeperSaysSo(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		writeFiles(s, dir, rig.Contents{"a": "new"})
		s.Keeper.Stop()
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		if _, err := putName(s, ctx, s.Client, dir); client.CodeOf(err) != client.Unavailable || !errors.Is(err, client.ErrNoKeeper) {
			t.Errorf("the put gave %v", err)
		}
	})
}
