package names_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of `put --name` of a folder that the name has already.

// B2258
func TestASlowPutDoesNotUndoAStoreOfBytesThatWereUploadedInParts(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, large := rig.NewSwarm(t), string(rig.Random(400_000))
		joined := s.Change("head", "new")
		joined.Content = client.Join(joined.Content, s.Change("head", large).Content)
		_, err := s.Apply(s.OpenName("n"), joined)
		s.Must(err)
		writeFiles(s, dir, rig.Contents{"head": "old", "large": large + "!"})
		time.AfterFunc(time.Second, func() { writeFiles(s, dir, rig.Contents{"head": "new" + large}) })
		if _, err := putName(s, t.Context(), s.ClientWith(s.Operator, nil, client.WithRate(200_000)), dir); !errors.Is(err, client.ErrChanged) {
			t.Errorf("the put gave %v", err)
		}
	})
}

// B2259
func TestUnchangedFilesNeedNoRoomInTheQuota(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), rig.Contents{}
		poor := s.ClientOf(s.Network.Admin.Issue(identity.Operator, identity.Grant{Quota: 900_000}))
		for i := range 3000 {
			files[fmt.Sprint(i)] = ""
		}
		for _, more := range []rig.Contents{files, {"z": string(rig.Random(200_000))}} {
			writeFiles(s, dir, more)
			_, err := putName(s, t.Context(), poor, dir)
			s.Must(err)
		}
	})
}

func TestUnchangedSmallFilesAreNotDownloaded(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		writeFiles(s, dir, smallFiles(30))
		_, err := putName(s, t.Context(), s.Client, dir)
		s.Must(err)
		putAgain := func(c *client.Client) error {
			before := c.Received()
			_, err := putName(s, t.Context(), c, dir)
			if s.Must(err); c.Received()-before > 1_000_000 {
				return fmt.Errorf("%d bytes were received", c.Received()-before)
			}
			return nil
		}
		s.Must(putAgain(s.Client))
		s.Must(putAgain(s.ClientOf(s.Operator))) // Its config is a new copy.
	})
}

// B2260
func TestAPutWithATimeoutStoresNewFilesBeforeItProvesUnchangedOnes(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), smallFiles(100)
		putFolder(s, dir, files)
		for name := range files { // The disk's clock is years ahead of fake time.
			s.Must(os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Now().Add(-time.Hour)))
		}
		writeFiles(s, dir, rig.Contents{"z": "new"})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, _ = putName(s, ctx, s.ClientWith(s.Operator, nil, client.WithRate(100_000)), dir) // It has no time for them all.
		_, err := s.SnapshotOf("n").Stat(t.Context(), "z")
		s.Must(err)
	})
}

// B2260
func TestTheProofsOfUnchangedFilesCountTowardsTheRate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const rate = 10_000
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), smallFiles(1))
		holder := []client.Stored{holderOfKey(s, "0")}
		c, began := s.ClientWith(s.Operator, nil, client.WithRate(rate)), time.Now()
		for range 20 {
			s.Must(slices.Collect(c.Verify(t.Context(), holder, client.ProofsOnly))[0].Err)
		}
		if took := time.Since(began); float64(c.Received()) > 1.2*rate*took.Seconds() {
			t.Errorf("%d bytes came in %v", c.Received(), took)
		}
	})
}

// B1522
func TestAPackOnASilentHostDoesNotUseUpTheTimeout(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		s.AddHosts(1)
		putFolder(s, dir, smallFiles(3))
		pack := holderOfKey(s, "0")
		silent := hostOfFirstSlot(s, pack)
		silent.Stop()
		defer s.Listen(silent).Close() // It takes connections, and says nothing.
		putAgain := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began, took := time.Now(), time.Minute
			job := &bulk.Store{Sink: s.Client, Report: func(r bulk.Result) error {
				if errors.Is(r.Err, bulk.ErrUnderRepair) {
					took = time.Since(began)
				}
				return nil
			}}
			if _, _ = job.Publish(ctx, s.Client, s.OpenName("n"), "", []string{dir}); took > 10*time.Second {
				return fmt.Errorf("its files were reported only after %v", took)
			}
			return nil
		}
		s.Must(putAgain())
		s.Await("the keeper to notice", func() bool {
			report, _ := s.Client.QuickStat(t.Context(), pack.CID)
			return report.State == "repairing"
		})
		s.Must(putAgain())
	})
}

// B2259
func TestAPutOfUnchangedFilesOutlastsAKeepersRestart(t *testing.T) {
	testPutDuringRestart(t, 5*time.Minute, 20*time.Minute)
	testPutDuringRestart(t, 20*time.Second, 0)
}

func testPutDuringRestart(t *testing.T, down, timeout time.Duration) {
	dir := t.TempDir()
	simtest.RunNamed(t, down.String(), func(t *testing.T) {
		s := rig.NewSwarm(t)
		putFolder(s, dir, smallFiles(1))
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		if timeout == 0 {
			ctx = t.Context()
		}
		var restarted sync.WaitGroup
		defer restarted.Wait()
		restart := sync.OnceFunc(func() {
			restarted.Go(func() {
				s.Keeper.Stop()
				time.Sleep(down)
				s.Start(s.Keeper)
			})
		})
		dial, keeper := rpctest.Dial(t), s.Keeper.Addr
		c := openClient(s, clientConfig(s, s.Operator), func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr != keeper { // The name's version has been found.
				restart()
				time.Sleep(100 * time.Millisecond)
			}
			return dial(ctx, network, addr)
		})
		if _, err := putName(s, ctx, c, dir); err != nil {
			t.Error(err)
		}
	})
}
