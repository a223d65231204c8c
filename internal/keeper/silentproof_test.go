package keeper_test

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1662. A store with no deadline has half a minute's patience, and the keeper waits as long for a first proof.
func TestAHostThatGoesSilentBeforeItsFirstProofFailsNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		var silent atomic.Pointer[node]
		for _, h := range s.hostsBut() {
			hang := func(ctx context.Context) error {
				if silent.Load() == h {
					<-ctx.Done()
				}
				return ctx.Err()
			}
			front := s.putFrontOn(h)
			front.onPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error { return hang(ctx) })
			api.Echo.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) { return rpc.None{}, hang(ctx) })
			api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				if silent.CompareAndSwap(nil, h); hang(ctx) != nil {
					return api.Answer{}, ctx.Err()
				}
				return api.Prove.Do(ctx, front.client, front.real, c)
			})
		}
		time.Sleep(s.deadline.Grace())
		began := time.Now()
		_, err := s.client.Put(t.Context(), bytes.NewReader(random(1000)), 1000)
		if silent.Load() == nil {
			t.Fatal("no host was asked for a proof")
		}
		t.Logf("the store took %v", time.Since(began))
		s.must(err)
	})
}

// beforeCall has a front run a function before it passes on a call.
func beforeCall[Req, Reply any](f front, as *rpc.Client, call rpc.Call[Req, Reply], before func(Req)) {
	call.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, req Req) (Reply, error) {
		before(req)
		return call.Do(ctx, as, f.real, req)
	})
}

// atStep has strike called once, for the first of some hosts that is asked to take a step of a store.
func (s *swarm) atStep(step string, strike func(*node)) (struck *atomic.Pointer[node]) {
	struck = new(atomic.Pointer[node])
	asOperator := rpctest.Client(s.T, s.operator)
	for _, h := range s.hosts[:4] { // so that every draw has one
		front := s.putFrontOn(h)
		before := func() {
			if struck.CompareAndSwap(nil, h) {
				strike(h)
			}
		}
		switch step {
		case "proof":
			beforeCall(front, front.client, api.Prove, func(c api.Challenge) {
				if c.Fingerprint != (slot.Seed{}) { // not a routine one
					before()
				}
			})
		case "challenge":
			beforeCall(front, asOperator, api.Confirm, func(api.Confirmation) { before() })
		case "note":
			beforeCall(front, asOperator, api.SaveCommitNote, func(api.NoteToSave) { before() })
		}
	}
	return struck
}

// The other hosts keep what they have proved, so another try leaves a spare copy.
func TestAHostThatGoesSilentAfterTakingItsSlotCostsAStoreSecondsAndOneCopyAndKeepsItsSeats(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		step, cutFrom string
		size          int // zero for a version of a name
	}{
		{"proof", "all", 1000}, {"proof", "all", ownGroup}, {"proof", "all", 0}, {"proof", "keeper", 1000},
		{"challenge", "all", 1000}, {"challenge", "all", ownGroup}, {"challenge", "all", 0}, {"challenge", "client", 1000}, {"challenge", "client", 0},
		{"note", "all", 0},
	} {
		simtest.RunNamed(t, fmt.Sprint(c), func(t *testing.T) {
			s := newSpreadSwarm(t, 13)
			s.keeper.stop()
			s.keeper.dial = s.dialFrom(keeperIP)
			s.start(s.keeper)
			time.Sleep(time.Minute)
			earlier := s.put(1000)
			holders := s.awaitWhole(earlier)
			from := map[string][]netip.Addr{"keeper": {keeperIP}, "client": {simtest.Loopback}}[c.cutFrom]
			struck := s.atStep(c.step, func(h *node) {
				time.AfterFunc(s.deadline.Grace()/2, simtest.Network(t).Cut(from, []netip.Addr{h.source}))
			})
			time.Sleep(20 * time.Second)
			began := time.Now()
			if c.size > 0 {
				s.put(c.size)
			} else {
				s.write(s.name("n"), contents{"key": "value"})
			}
			limit := promptStore
			if c.cutFrom == "client" { // It takes a second failure to insist.
				limit = 5 * time.Second
			}
			if took := time.Since(began); took > limit || struck.Load() == nil {
				t.Errorf("the store took %v, and %v was struck", took, struck.Load())
			}
			time.Sleep(2 * s.deadline.Grace())
			if status := s.anyStatus(); status.Files > 3 {
				t.Errorf("two stores left %d copies", status.Files)
			} else if !slices.Equal(s.awaitWhole(earlier), holders) {
				t.Error("the earlier file has moved")
			}
			s.awaitGoodHosts()
		})
	}
}

func TestAHostThatIsSlowOrSilentForAMomentCostsAStoreNoCopy(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"proof", "challenge"} {
		for _, slow := range []bool{true, false} {
			simtest.RunNamed(t, fmt.Sprint(step, slow), func(t *testing.T) {
				s := newSpreadSwarm(t, 13)
				struck := s.atStep(step, func(h *node) {
					if slow {
						time.Sleep(8 * time.Second)
					} else {
						time.AfterFunc(500*time.Millisecond, s.unplug(h))
					}
				})
				time.Sleep(20 * time.Second)
				s.put(1000)
				time.Sleep(2 * s.deadline.Grace())
				if copies := s.anyStatus().Files; copies != 1 || struck.Load() == nil {
					t.Errorf("%d copies, and %v was struck", copies, struck.Load())
				}
			})
		}
	}
}
