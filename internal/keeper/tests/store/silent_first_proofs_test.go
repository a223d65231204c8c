package store_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1662. A store with no deadline has half a minute's patience, and the keeper waits as long for a first proof.
func TestAHostThatGoesSilentBeforeItsFirstProofFailsNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		var silent atomic.Pointer[rig.Node]
		for _, h := range s.HostsBut() {
			hang := func(ctx context.Context) error {
				if silent.Load() == h {
					<-ctx.Done()
				}
				return ctx.Err()
			}
			front := s.PutFrontOn(h)
			front.OnPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error { return hang(ctx) })
			api.Echo.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) { return rpc.None{}, hang(ctx) })
			api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				if silent.CompareAndSwap(nil, h); hang(ctx) != nil {
					return api.Answer{}, ctx.Err()
				}
				return api.Prove.Do(ctx, front.Client, front.Real, c)
			})
		}
		time.Sleep(s.Deadline.Grace())
		began := time.Now()
		_, err := s.Client.Put(t.Context(), bytes.NewReader(rig.Random(1000)), 1000)
		if silent.Load() == nil {
			t.Fatal("no host was asked for a proof")
		}
		t.Logf("the store took %v", time.Since(began))
		s.Must(err)
	})
}

// beforeCall has a front run a function before it passes on a call.
func beforeCall[Req, Reply any](f rig.Front, as *rpc.Client, call rpc.Call[Req, Reply], before func(Req)) {
	call.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, req Req) (Reply, error) {
		before(req)
		return call.Do(ctx, as, f.Real, req)
	})
}

// atStep has strike called once, for the first of some hosts that is asked to take a step of a store.
func atStep(s *rig.Swarm, step string, strike func(*rig.Node)) (struck *atomic.Pointer[rig.Node]) {
	struck = new(atomic.Pointer[rig.Node])
	asOperator := rpctest.Client(s.T, s.Operator)
	for _, h := range s.Hosts[:4] { // so that every draw has one
		front := s.PutFrontOn(h)
		before := func() {
			if struck.CompareAndSwap(nil, h) {
				strike(h)
			}
		}
		switch step {
		case "proof":
			beforeCall(front, front.Client, api.Prove, func(c api.Challenge) {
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
		{"proof", "all", 1000}, {"proof", "all", rig.OwnGroup}, {"proof", "all", 0}, {"proof", "keeper", 1000},
		{"challenge", "all", 1000}, {"challenge", "all", rig.OwnGroup}, {"challenge", "all", 0}, {"challenge", "client", 1000}, {"challenge", "client", 0},
		{"note", "all", 0},
	} {
		simtest.RunNamed(t, fmt.Sprint(c), func(t *testing.T) {
			s := newSpreadSwarm(t, 13)
			s.Keeper.Stop()
			s.Keeper.Dial = s.DialFrom(rig.KeeperIP)
			s.Start(s.Keeper)
			time.Sleep(time.Minute)
			earlier := s.Put(1000)
			holders := s.AwaitWhole(earlier)
			from := map[string][]netip.Addr{"keeper": {rig.KeeperIP}, "client": {simtest.Loopback}}[c.cutFrom]
			struck := atStep(s, c.step, func(h *rig.Node) {
				time.AfterFunc(s.Deadline.Grace()/2, simtest.Network(t).Cut(from, []netip.Addr{h.Source}))
			})
			time.Sleep(20 * time.Second)
			began := time.Now()
			if c.size > 0 {
				s.Put(c.size)
			} else {
				s.Write(s.OpenName("n"), rig.Contents{"key": "value"})
			}
			limit := promptStore
			if c.cutFrom == "client" { // It takes a second failure to insist.
				limit = 5 * time.Second
			}
			if took := time.Since(began); took > limit || struck.Load() == nil {
				t.Errorf("the store took %v, and %v was struck", took, struck.Load())
			}
			time.Sleep(2 * s.Deadline.Grace())
			if status := s.AnyStatus(); status.Files > 3 {
				t.Errorf("two stores left %d copies", status.Files)
			} else if !slices.Equal(s.AwaitWhole(earlier), holders) {
				t.Error("the earlier file has moved")
			}
			s.AwaitGoodHosts()
		})
	}
}

func TestAHostThatIsSlowOrSilentForAMomentCostsAStoreNoCopy(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"proof", "challenge"} {
		for _, slow := range []bool{true, false} {
			simtest.RunNamed(t, fmt.Sprint(step, slow), func(t *testing.T) {
				s := newSpreadSwarm(t, 13)
				struck := atStep(s, step, func(h *rig.Node) {
					if slow {
						time.Sleep(8 * time.Second)
					} else {
						time.AfterFunc(500*time.Millisecond, unplug(s, h))
					}
				})
				time.Sleep(20 * time.Second)
				s.Put(1000)
				time.Sleep(2 * s.Deadline.Grace())
				if copies := s.AnyStatus().Files; copies != 1 || struck.Load() == nil {
					t.Errorf("%d copies, and %v was struck", copies, struck.Load())
				}
			})
		}
	}
}
