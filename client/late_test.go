package client

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAReaderWaitsForALateHostThatItCannotDoWithout(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarm(t, 1, testN)
		c := s.client(patient, WithDialer(rpctest.Dial(t)))
		cid := s.mustPut(c, randomFile(small))
		for _, host := range s.hosts[testK:] {
			host.Stop()
		}
		serve := s.readShelf(s.hosts[0], nil)
		api.ReadShelf.Handle(s.hosts[0].Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			if err := sleep(ctx, c.timing().call*9/10); err != nil {
				return err
			}
			return serve(ctx, from, req, w)
		})
		wantCode(t, c.Get(WithoutRetries(t.Context()), cid, io.Discard), Unavailable)
		wantCode(t, c.Get(t.Context(), cid, io.Discard), "")
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		wantCode(t, c.Get(ctx, cid, io.Discard), "")

		// A file that is plainly lost does not hold up those after it.
		s.hosts[0].Stop()
		began := time.Now()
		if wantCode(t, c.Get(ctx, cid, io.Discard), Unavailable); time.Since(began) > c.timing().call/2 {
			t.Errorf("it waited %v for hosts that had refused", time.Since(began))
		}
	})
}

// A catalog that was lost learns of a group from its first host, and of the others one by one.
func TestAReaderWithADeadlineWaitsForHostsToJoinALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarm(t, 1, testN)
		c := s.client(patient, WithDialer(rpctest.Dial(t)))
		loc := s.location(s.mustPut(c, randomFile(small)))
		// Those that join first have lost their slots, and are more than the rounds that may fail.
		var sources api.Sources
		for range 2 * maxFailedRounds {
			sources = append(sources, api.Source{Peer: rpc.Peer{ID: s.network.Anyone().ID(), Addr: "127.0.0.1:1"}})
		}
		sources, began := append(sources, loc.Sources...), time.Now()
		s.answerWith(func(int, bool) api.Whereabouts {
			known := loc
			known.Sources = slices.Clone(sources[:min(int(time.Since(began)/time.Second), len(sources))])
			return api.Whereabouts{Locations: []api.Location{known}, Incomplete: true}
		})
		wantCode(t, c.Get(t.Context(), loc.Place.Entry.CID, io.Discard), Unavailable)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		wantCode(t, c.Get(ctx, loc.Place.Entry.CID, io.Discard), "")
	})
}

// B805: the keeper names the same hosts each time, and they had all been tried.
func TestAReaderTriesItsHostsAgainWhileAKeeperWaitsForOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarm(t, 1, testN)
		c := s.client(patient, WithDialer(rpctest.Dial(t)))
		loc := s.location(s.mustPut(c, randomFile(small)))
		s.answerWith(func(int, bool) api.Whereabouts {
			return api.Whereabouts{Locations: []api.Location{loc}, Incomplete: true}
		})
		back := time.Now().Add(5 * time.Second)
		for _, host := range s.hosts {
			serve := s.readShelf(host, nil)
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if time.Now().Before(back) {
					return rpc.Errorf(rpc.Unavailable, "not yet")
				}
				return serve(ctx, from, req, w)
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		wantCode(t, c.Get(ctx, loc.Place.Entry.CID, io.Discard), "")
	})
}

// Turns that began at a second again would take four times as long as the host does.
func TestAReaderThatWaitsForALateHostGivesEachCopyAWholeTurn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startSwarm(t, 1, testN).client(patient, WithDialer(rpctest.Dial(t)))
		const late = 270 * time.Second
		p := &pass{search: c.newSearch(ContentID{}), patience: &patience{client: c, lateHostWait: 5 * time.Minute}}
		p.read = func(ctx context.Context, _ api.Location) (bool, error) { return false, sleep(ctx, late) }
		began := time.Now()
		if served := p.tryAll(t.Context(), make([]api.Location, 2)); !served || time.Since(began) > late {
			t.Errorf("served: %v, after %v", served, time.Since(began))
		}
	})
}

func TestNewLocationsPutOffTheWaitForALateHostOnlyForAWhile(t *testing.T) {
	for searched, want := range map[time.Duration]bool{maxImpatience / 2: true, 2 * maxImpatience: false} {
		p := &pass{late: true, patience: &patience{began: time.Now().Add(-searched), mayWaitForLate: true}}
		if got := p.allowsAnotherRound(t.Context(), roundResult{anyNew: true}, false, nil); got != want {
			t.Errorf("another impatient round after %v: %v", searched, got)
		}
	}
}
