package keeper_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1446.
func TestStatusSaysThatStoresAreRefusedAsSoonAsAFullDiskRefusesThem(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		s.put(ownGroup)
		s.fillKeepersDisk()
		op := s.byHand(s.operator)
		s.await("a refusal", func() bool {
			time.Sleep(time.Second)
			entry, _ := s.encode(random(10))
			_, err := op.tryOffer(api.OfferRequest{Files: []slot.Entry{entry}})
			return rpc.CodeOf(err) == rpc.Unavailable
		})
		if r := s.anyStatus(); r.Storing || r.Full || !warns(r, "disk is full") {
			t.Errorf("status says storing: %v, full: %v, and warns %q", r.Storing, r.Full, r.Warnings)
		}
	})
}

// B1446.
func TestStatusStillWarnsOfADeadKeeperAfterARestart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		s.addKeeper().stop()
		time.Sleep(2 * s.deadline.Grace())
		s.keeper.stop()
		s.start(s.keeper)
		s.awaitStatus("stores to be taken", func(r api.SwarmReport) bool { return r.Storing })
		time.Sleep(s.deadline.Beat())
		if r := s.anyStatus(); !warns(r, "has had no session for") {
			t.Errorf("status warns %q", r.Warnings)
		}
	})
}

// B1446.
func TestAKeeperIsNotReadyWithoutAQuorumThoughItsSessionLasts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		var running atomic.Pointer[keeper.Keeper]
		plain := s.newNode(s.network.Keeper(), net.JoinHostPort(simtest.Loopback.String(), "0"))
		plain.run = func(ctx context.Context, l net.Listener) error {
			cfg := s.configOf(plain, s.cluster)
			cfg.Etcd = s.standIn.Client(simtest.Sockets(t, cfg.Source))
			k, err := keeper.New(cfg)
			if err != nil {
				return err
			}
			running.Store(k)
			return k.Run(ctx, l)
		}
		s.start(plain)
		s.await("the keeper to be ready", func() bool { return running.Load() != nil && running.Load().Ready(t.Context()) == nil })
		s.keeper.etcd.SetRunning(false)
		time.Sleep(s.deadline.Beat())
		if running.Load().Ready(t.Context()) == nil {
			t.Error("it is ready with every member dead")
		}
	})
}
