package keeper_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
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
		s.putFolder(dir, smallFiles(30))
		c := s.clientOf(s.operator)
		_, err := s.putName(t.Context(), c, dir)
		if s.must(err); c.Received() > 1_000_000 {
			err = fmt.Errorf("%d bytes were received", c.Received())
		}
		knownbug.Shows(t, "B2260", err)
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
