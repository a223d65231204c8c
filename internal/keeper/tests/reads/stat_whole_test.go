package reads_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

func TestAFileWithASilentHostIsNotWhole(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.Holders[0].Stop()
		time.Sleep(s.Deadline.Grace() / 2)
		if report, err := s.Client.Stat(t.Context(), s.F.Cid); err != nil || report.State != api.FileRepairing {
			t.Errorf("stat says %q, %v", report.State, err)
		}
	})
}

// Nobody is left to confirm the silence, so the keeper suspects itself, and stops the
// clock by which it would find the last host silent.
func TestNothingIsHeldOrGoodOnceEveryHostIsDead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		last := s.Holders[0]
		rig.Stop(s.HostsBut(last)...)
		s.AwaitStatus("the others to be silent", func(r api.SwarmReport) bool { return rig.LineOf(r, s.Holders[1]).Standing == api.Silent })
		last.Stop()
		time.Sleep(time.Duration(s.Deadline))

		report, err := s.Client.Stat(t.Context(), s.F.Cid)
		if s.Must(err); report.State != api.FileUnavailable {
			t.Errorf("stat says %q", report.State)
		}
		for _, slot := range report.Slots {
			if slot.State == "held" {
				t.Errorf("slot %d is held", slot.Index)
			}
		}
		if standing := s.Standing(last); standing == api.Good {
			t.Errorf("the last host to die is %s", standing)
		}
	})
}

func TestAKeeperWithoutASessionCallsNoFileWhole(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.Keeper.Etcd.SetRunning(false)
		time.Sleep(2 * s.Deadline.Session())
		if report, err := s.Client.Stat(t.Context(), s.F.Cid); client.CodeOf(err) != client.Unavailable {
			t.Errorf("stat says %q, %v", report.State, err)
		}
	})
}

// Such a shelf takes its vacant seat on a sample, before it is challenged for every slot. These lose their slots in between.
func TestAShelfThatALostCatalogHasSeatedIsNotHeldUntilItIsProved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AwaitIndexed(s.F)
		rig.Stop(s.Holders...)
		entry, _ := s.Encode(s.F.Data)
		s.LoseCatalog()
		time.Sleep(2 * time.Duration(s.Deadline))
		for _, h := range s.Holders {
			name, stored := s.SlotOn(h, entry)
			lose := sync.OnceFunc(func() { s.Overwrite(h, name, stored.BodyAt(), make([]byte, entry.Layout().Body())) })
			f := s.PutFrontOn(h)
			api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				defer lose()
				pause.For(ctx, s.Deadline.Grace()/4)
				return api.Prove.Do(ctx, f.Client, f.Real, c)
			})
		}
		s.Await("the file to be lost", func() bool {
			report, _ := s.Client.Stat(t.Context(), s.F.Cid)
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
		s := rig.NewSwarm(t)
		spoiled, sound := s.Put(1000), s.Put(2000)
		holders, id, _ := s.AwaitIndexed(spoiled)
		if _, other, _ := s.AwaitIndexed(sound); other != id {
			t.Fatal("the files are in different groups")
		}
		s.RefuseRebuilds(s.Hosts...)
		entry, _ := s.Encode(spoiled.Data)
		for _, h := range holders {
			s.RotByteAt(h, entry, 0)
		}
		s.Await("the damaged file to be lost", func() bool {
			report, _ := s.Client.Stat(t.Context(), spoiled.Cid)
			return report.State == api.FileLost
		})
		s.WantDoubtedButReadable(sound)
	})
}
