package upload_test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestStoresThatShareALowRateLeaveNoHostWaiting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		// Each of these 160 connections would take 13 s to fill a chunk, or 8 s to get a twentieth of a second's bytes.
		const rate, files, hostWaits = 750_000, 32, 5 * time.Second
		s := NewSwarm(t, 1, N)
		c := s.Client(Patient, client.WithRate(rate))
		wiring.Of(c).Uploader.SetOverloaded(false)
		var longest atomic.Int64
		for _, host := range s.Hosts {
			take := s.PutSlot(host)
			api.PutSlot.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
				return take(ctx, from, req, readerFunc(func(p []byte) (int, error) {
					began := time.Now()
					n, err := body.Read(p)
					if waited := time.Since(began); waited > hostWaits {
						longest.Store(int64(waited))
					}
					return n, err
				}))
			})
		}
		var stores sync.WaitGroup
		for i := range files {
			stores.Go(func() {
				if _, err := Put(t.Context(), c, RandomFile(K*upload.BatchBytes/2+i)); err != nil {
					t.Error(err)
				}
			})
		}
		if stores.Wait(); longest.Load() > 0 {
			t.Errorf("a host waited %v for its next byte", time.Duration(longest.Load()))
		}
	})
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// slowUplink is a link on which all connections take turns to send.
type slowUplink SlowLink

func (l slowUplink) Write(p []byte) (n int, err error) {
	for more := 0; n < len(p) && err == nil; n += more {
		piece := p[n:min(len(p), n+l.Limit.Burst())]
		time.Sleep(l.Limit.ReserveN(time.Now(), len(piece)).Delay())
		more, err = l.Conn.Write(piece)
	}
	return n, err
}

func TestStoresAtOnceAllPassOverASlowUplink(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, _ := NewProvingSwarm(t)
		limit, dial := rate.NewLimiter(16<<10, 1<<10), rpctest.Dial(t)
		c := Connect(s.Network.Operator(), Peers(s.Keepers), client.WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			return slowUplink{conn, limit}, err
		}))
		defer c.Close()
		if _, err := Put(t.Context(), c, RandomFile(100_000)); err != nil {
			t.Fatalf("one store alone: %v", err)
		}
		var stores errgroup.Group
		for i := range 16 {
			stores.Go(func() error {
				_, err := Put(t.Context(), c, RandomFile(100_001+i))
				return err
			})
		}
		if err := stores.Wait(); err != nil {
			t.Error(err)
		}
	})
}
