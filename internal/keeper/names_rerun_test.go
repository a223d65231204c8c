package keeper_test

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
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of `put --name` of a folder that the name has already.

// B2258
func TestASlowPutDoesNotUndoAStoreOfBytesThatWereUploadedInParts(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, large := newSwarm(t), string(random(400_000))
		joined := s.change("head", "new")
		joined.Content = client.Join(joined.Content, s.change("head", large).Content)
		_, err := s.apply(s.name("n"), joined)
		s.must(err)
		s.writeFiles(dir, contents{"head": "old", "large": large + "!"})
		time.AfterFunc(time.Second, func() { s.writeFiles(dir, contents{"head": "new" + large}) })
		if _, err := s.putName(t.Context(), s.clientWith(s.operator, nil, client.WithRate(200_000)), dir); !errors.Is(err, client.ErrChanged) {
			t.Errorf("the put gave %v", err)
		}
	})
}

// B2259
func TestUnchangedFilesNeedNoRoomInTheQuota(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), contents{}
		poor := s.clientOf(s.network.Admin.Issue(identity.Operator, identity.Grant{Quota: 900_000}))
		for i := range 3000 {
			files[fmt.Sprint(i)] = ""
		}
		for _, more := range []contents{files, {"z": string(random(200_000))}} {
			s.writeFiles(dir, more)
			_, err := s.putName(t.Context(), poor, dir)
			s.must(err)
		}
	})
}

func TestUnchangedSmallFilesAreNotDownloaded(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.writeFiles(dir, smallFiles(30))
		_, err := s.putName(t.Context(), s.client, dir)
		s.must(err)
		putAgain := func(c *client.Client) error {
			before := c.Received()
			_, err := s.putName(t.Context(), c, dir)
			if s.must(err); c.Received()-before > 1_000_000 {
				return fmt.Errorf("%d bytes were received", c.Received()-before)
			}
			return nil
		}
		s.must(putAgain(s.client))
		s.must(putAgain(s.clientOf(s.operator))) // Its config is a new copy.
	})
}

// B2260
func TestAPutWithATimeoutStoresNewFilesBeforeItProvesUnchangedOnes(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), smallFiles(100)
		s.putFolder(dir, files)
		for name := range files { // The disk's clock is years ahead of fake time.
			s.must(os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Now().Add(-time.Hour)))
		}
		s.writeFiles(dir, contents{"z": "new"})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, _ = s.putName(ctx, s.clientWith(s.operator, nil, client.WithRate(100_000)), dir) // It has no time for them all.
		_, err := s.snapshotOf("n").Stat(t.Context(), "z")
		s.must(err)
	})
}

// B2260
func TestTheProofsOfUnchangedFilesCountTowardsTheRate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const rate = 10_000
		s := newSwarm(t)
		s.write(s.name("n"), smallFiles(1))
		holder := []client.Stored{s.holderOfKey("0")}
		c, began := s.clientWith(s.operator, nil, client.WithRate(rate)), time.Now()
		for range 20 {
			s.must(slices.Collect(c.Verify(t.Context(), holder, client.ProofsOnly))[0].Err)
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
		s := newPatientSwarm(t)
		s.addHosts(1)
		s.putFolder(dir, smallFiles(3))
		pack := s.holderOfKey("0")
		silent := s.hostOfFirstSlot(pack)
		silent.stop()
		defer s.listen(silent).Close() // It takes connections, and says nothing.
		putAgain := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began, took := time.Now(), time.Minute
			job := &bulk.Store{Sink: s.client, Report: func(r bulk.Result) error {
				if errors.Is(r.Err, bulk.ErrUnderRepair) {
					took = time.Since(began)
				}
				return nil
			}}
			if _, _ = job.Publish(ctx, s.client, s.name("n"), "", []string{dir}); took > 10*time.Second {
				return fmt.Errorf("its files were reported only after %v", took)
			}
			return nil
		}
		knownbug.Shows(t, "B1522", putAgain())
		s.await("the keeper to notice", func() bool {
			report, _ := s.client.QuickStat(t.Context(), pack.CID)
			return report.State == "repairing"
		})
		s.must(putAgain())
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
		s := newSwarm(t)
		s.putFolder(dir, smallFiles(1))
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		if timeout == 0 {
			ctx = t.Context()
		}
		var restarted sync.WaitGroup
		defer restarted.Wait()
		restart := sync.OnceFunc(func() {
			restarted.Go(func() {
				s.keeper.stop()
				time.Sleep(down)
				s.start(s.keeper)
			})
		})
		dial, keeper := rpctest.Dial(t), s.keeper.addr
		c := s.openClient(s.clientConfig(s.operator), func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr != keeper { // The name's version has been found.
				restart()
				time.Sleep(100 * time.Millisecond)
			}
			return dial(ctx, network, addr)
		})
		if _, err := s.putName(ctx, c, dir); err != nil {
			t.Error(err)
		}
	})
}
