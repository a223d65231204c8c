package locate_test

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/locate"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAReaderWaitsForALateHostThatItCannotDoWithout(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := StartSwarm(t, 1, N)
		c := s.Client(Patient, client.WithDialer(rpctest.Dial(t)))
		cid := s.MustPut(c, RandomFile(Small))
		for _, host := range s.Hosts[K:] {
			host.Stop()
		}
		serve := s.ReadShelf(s.Hosts[0], nil)
		api.ReadShelf.Handle(s.Hosts[0].Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			if err := Sleep(ctx, TimingOf(c).Call*9/10); err != nil {
				return err
			}
			return serve(ctx, from, req, w)
		})
		WantCode(t, c.Get(client.WithoutRetries(t.Context()), cid, io.Discard), client.Unavailable)
		WantCode(t, c.Get(t.Context(), cid, io.Discard), "")
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		WantCode(t, c.Get(ctx, cid, io.Discard), "")

		// A file that is plainly lost does not hold up those after it.
		s.Hosts[0].Stop()
		began := time.Now()
		if WantCode(t, c.Get(ctx, cid, io.Discard), client.Unavailable); time.Since(began) > TimingOf(c).Call/2 {
			t.Errorf("it waited %v for hosts that had refused", time.Since(began))
		}
	})
}

// A catalog that was lost learns of a group from its first host, and of the others one by one.
func TestAReaderWithADeadlineWaitsForHostsToJoinALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := StartSwarm(t, 1, N)
		c := s.Client(Patient, client.WithDialer(rpctest.Dial(t)))
		loc := s.Location(s.MustPut(c, RandomFile(Small)))
		// Those that join first have lost their slots, and are more than the rounds that may fail.
		var sources api.Sources
		for range 2 * locate.MaxFailedRounds {
			sources = append(sources, api.Source{Peer: rpc.Peer{ID: s.Network.Anyone().ID(), Addr: "127.0.0.1:1"}})
		}
		sources, began := append(sources, loc.Sources...), time.Now()
		s.AnswerWith(func(int, bool) api.Whereabouts {
			known := loc
			known.Sources = slices.Clone(sources[:min(int(time.Since(began)/time.Second), len(sources))])
			return api.Whereabouts{Locations: []api.Location{known}, Incomplete: true}
		})
		WantCode(t, c.Get(t.Context(), loc.Place.Entry.CID, io.Discard), client.Unavailable)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		WantCode(t, c.Get(ctx, loc.Place.Entry.CID, io.Discard), "")
	})
}

// B805: the keeper names the same hosts each time, and they had all been tried.
func TestAReaderTriesItsHostsAgainWhileAKeeperWaitsForOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := StartSwarm(t, 1, N)
		c := s.Client(Patient, client.WithDialer(rpctest.Dial(t)))
		loc := s.Location(s.MustPut(c, RandomFile(Small)))
		s.AnswerWith(func(int, bool) api.Whereabouts {
			return api.Whereabouts{Locations: []api.Location{loc}, Incomplete: true}
		})
		back := time.Now().Add(5 * time.Second)
		for _, host := range s.Hosts {
			serve := s.ReadShelf(host, nil)
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if time.Now().Before(back) {
					return rpc.Errorf(rpc.Unavailable, "not yet")
				}
				return serve(ctx, from, req, w)
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		WantCode(t, c.Get(ctx, loc.Place.Entry.CID, io.Discard), "")
	})
}

func TestAReadWithOnlyKHostsOutlastsAFewFailuresOfOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c, data := s.Client(Patient), RandomFile(Small)
		cid := s.MustPut(c, data)
		for _, host := range s.Hosts[K:] {
			host.Stop()
		}
		var failures atomic.Int32
		serve := s.ReadShelf(s.Hosts[0], nil)
		api.ReadShelf.Handle(s.Hosts[0].Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			switch left := failures.Add(-1); {
			case left < 0:
				return serve(ctx, from, req, w)
			case left%2 == 0:
				_, _ = w.Write([]byte{0}) // and the reply breaks off
			}
			return rpc.Errorf(client.Busy, "not now")
		})
		for _, n := range []int32{1, 3} {
			failures.Store(n)
			MustGet(t, c, cid, data)
		}
	})
}
