package client

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAReadWithOnlyKHostsOutlastsAFewFailuresOfOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c, data := s.client(patient), randomFile(small)
		cid := s.mustPut(c, data)
		for _, host := range s.hosts[testK:] {
			host.Stop()
		}
		var failures atomic.Int32
		serve := s.readShelf(s.hosts[0], nil)
		api.ReadShelf.Handle(s.hosts[0].Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			switch left := failures.Add(-1); {
			case left < 0:
				return serve(ctx, from, req, w)
			case left%2 == 0:
				_, _ = w.Write([]byte{0}) // and the reply breaks off
			}
			return rpc.Errorf(Busy, "not now")
		})
		for _, n := range []int32{1, 3} {
			failures.Store(n)
			mustGet(t, c, cid, data)
		}
	})
}

func TestStoresThatShareALowRateLeaveNoHostWaiting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		// Each of these 160 connections would take 13 s to fill a chunk, or 8 s to get a twentieth of a second's bytes.
		const rate, files, hostWaits = 750_000, 32, 5 * time.Second
		s := newSwarm(t, 1, testN)
		c := s.client(patient, WithRate(rate))
		c.limiter = newTicketLimiter(func() bool { return false })
		var longest atomic.Int64
		for _, host := range s.hosts {
			take := s.putSlot(host)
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
				if _, err := put(t.Context(), c, randomFile(testK*batchBytes/2+i)); err != nil {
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
