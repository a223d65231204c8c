package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// These tests are of groups whose hosts are gone: every wait must still end, and status must say so.

func TestAListThatIsLostWithItsHostsEndsNoWaitButThatForNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AwaitIndexed(s.F)
		s.AddWitnesses()
		loseIndex := func() {
			away := slices.Clone(s.Hosts) // Any may have the list by now, if only in its trash.
			rig.Stop(away...)
			for range s.Code.K {
				s.AddHost()
			}
			s.Await("them to be gone", func() bool {
				return !slices.ContainsFunc(away, func(h *rig.Node) bool { return s.Standing(h) != api.Gone })
			})
			time.Sleep(s.Deadline.Grace())
			s.Keeper.Stop()
			s.Keeper.Memory.Index = disktest.New()
			s.Start(s.Keeper)
			s.AwaitSure()
			s.Must(s.Denial(s.F))
		}
		loseIndex()
		s.AwaitWarning("packing lists with them")
		if ended := s.EndWait(); ended.GroupsGivenUp != 1 {
			t.Fatalf("ending the wait gives %+v", ended)
		}
		s.AwaitCatalogLost()

		for _, h := range s.Holders {
			s.Start(h)
		}
		s.Await("the file", func() bool { _, err := s.Client.Stat(t.Context(), s.F.Cid); return err == nil })
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitWhole(s.F)
		loseIndex()
	})
}

func TestAHostIsToldThatItsShelfWaitsForHostsThatAreGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		shelves := []group.ShelfID{s.ShelfOf(s.F, 0)}
		rig.Stop(s.Holders[1:]...)
		c := rpctest.Client(t, s.Spare[0].Self) // as if it had just passed that seat on
		s.Await("the shelf to be called stranded", func() bool {
			account, _ := api.AccountOf.Do(t.Context(), c, s.Keeper.Peer(), api.AccountRequest{Shelves: shelves})
			return account.Stranded == 1
		})
	})
}

func TestStatusWarnsAtOnceOfAFileBelowK(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Holders[1:]...)
		if r := s.AwaitStatus("the loss", func(r api.SwarmReport) bool { return r.SlotsLost == 3 }); !rig.Warns(r, "fewer than k slots") {
			t.Errorf("status warns %q", r.Warnings)
		}
	})
}

func TestStatusWarnsOfALossWhoseDateWentWithTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(append(s.Spare, s.Holders[0])...) // so that no host is free
		s.AwaitWarning("the oldest loss")
		s.LoseCatalog()
		s.EndWait()
		if r := s.AwaitStatus("the loss", func(r api.SwarmReport) bool { return r.SlotsLost == 1 }); !rig.Warns(r, "past the deadline") {
			t.Errorf("status warns %q", r.Warnings)
		}
	})
}
