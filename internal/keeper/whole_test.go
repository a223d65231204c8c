package keeper_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

func TestAFileWithASilentHostIsNotWhole(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.holders[0].stop()
		time.Sleep(s.deadline.Grace() / 2)
		if report, err := s.client.Stat(t.Context(), s.f.cid); err != nil || report.State != api.FileRepairing {
			t.Errorf("stat says %q, %v", report.State, err)
		}
	})
}

// Nobody is left to confirm the silence, so the keeper suspects itself, and stops the
// clock by which it would find the last host silent.
func TestNothingIsHeldOrGoodOnceEveryHostIsDead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		last := s.holders[0]
		stop(s.hostsBut(last)...)
		s.awaitStatus("the others to be silent", func(r api.SwarmReport) bool { return lineOf(r, s.holders[1]).Standing == api.Silent })
		last.stop()
		time.Sleep(time.Duration(s.deadline))

		report, err := s.client.Stat(t.Context(), s.f.cid)
		if s.must(err); report.State != api.FileUnavailable {
			t.Errorf("stat says %q", report.State)
		}
		for _, slot := range report.Slots {
			if slot.State == "held" {
				t.Errorf("slot %d is held", slot.Index)
			}
		}
		if standing := s.standing(last); standing == api.Good {
			t.Errorf("the last host to die is %s", standing)
		}
	})
}

func TestAKeeperWithoutASessionCallsNoFileWhole(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.keeper.etcd.SetRunning(false)
		time.Sleep(2 * s.deadline.Session())
		if report, err := s.client.Stat(t.Context(), s.f.cid); client.CodeOf(err) != client.Unavailable {
			t.Errorf("stat says %q, %v", report.State, err)
		}
	})
}

// Such a shelf takes its vacant seat on a sample, before it is challenged for every slot. These lose their slots in between.
func TestAShelfThatALostCatalogHasSeatedIsNotHeldUntilItIsProved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.awaitIndexed(s.f)
		stop(s.holders...)
		entry, _ := s.encode(s.f.data)
		s.loseCatalog()
		time.Sleep(2 * time.Duration(s.deadline))
		for _, h := range s.holders {
			name, stored := s.slotOn(h, entry)
			lose := sync.OnceFunc(func() { s.overwrite(h, name, stored.BodyAt(), make([]byte, entry.Layout().Body())) })
			f := s.putFrontOn(h)
			api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				defer lose()
				pause.For(ctx, s.deadline.Grace()/4)
				return api.Prove.Do(ctx, f.client, f.real, c)
			})
		}
		s.await("the file to be lost", func() bool {
			report, _ := s.client.Stat(t.Context(), s.f.cid)
			for _, slot := range report.Slots {
				if slot.State == "held" {
					t.Errorf("slot %d is held, and the file %s", slot.Index, report.State)
				}
			}
			return report.State == api.FileLost
		})
	})
}

// B201: a shelf fails as a whole, but its other files are still on it.
func TestAFileIsNotLostForTheDamageOfAnotherOnItsShelves(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		spoiled, sound := s.put(1000), s.put(2000)
		holders, id, _ := s.awaitIndexed(spoiled)
		if _, other, _ := s.awaitIndexed(sound); other != id {
			t.Fatal("the files are in different groups")
		}
		s.refuseRebuilds(s.hosts...)
		entry, _ := s.encode(spoiled.data)
		for _, h := range holders {
			s.rotByteAt(h, entry, 0)
		}
		s.await("the damaged file to be lost", func() bool {
			report, _ := s.client.Stat(t.Context(), spoiled.cid)
			return report.State == api.FileLost
		})
		s.wantDoubtedButReadable(sound)
	})
}

// wantDoubtedButReadable checks that the keeper calls a file unavailable, and that stat, which reads it, calls it repairing.
func (s *swarm) wantDoubtedButReadable(f file) {
	s.Helper()
	// Stat comes first, since it waits for a keeper that is still catching up.
	if report, err := s.client.Stat(s.Context(), f.cid); err != nil || report.State != api.FileRepairing {
		s.Fatalf("stat says %q, %v", report.State, err)
	}
	if report, err := api.Ask(s.Context(), wiring.Of(s.client).Core.Keepers, api.Stat, f.cid); err != nil || report.State != api.FileUnavailable {
		s.Fatalf("the keeper says %q, %v", report.State, err)
	}
}
