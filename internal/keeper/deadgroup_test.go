package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// These tests are of groups whose hosts are gone: every wait must still end, and status must say so.

func TestAListThatIsLostWithItsHostsEndsNoWaitButThatForNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.awaitIndexed(s.f)
		s.addWitnesses()
		loseIndex := func() {
			away := slices.Clone(s.hosts) // Any may have the list by now, if only in its trash.
			stop(away...)
			for range s.code.K {
				s.addHost()
			}
			s.await("them to be gone", func() bool {
				return !slices.ContainsFunc(away, func(h *node) bool { return s.standing(h) != api.Gone })
			})
			time.Sleep(s.deadline.Grace())
			s.keeper.stop()
			s.keeper.memory.index = disktest.New()
			s.start(s.keeper)
			s.awaitSure()
			s.must(s.denial(s.f))
		}
		loseIndex()
		s.awaitWarning("packing lists with them")
		if ended := s.endWait(); ended.GroupsGivenUp != 1 {
			t.Fatalf("ending the wait gives %+v", ended)
		}
		s.awaitCatalogLost()

		for _, h := range s.holders {
			s.start(h)
		}
		s.await("the file", func() bool { _, err := s.client.Stat(t.Context(), s.f.cid); return err == nil })
		time.Sleep(time.Duration(s.deadline))
		s.awaitWhole(s.f)
		loseIndex()
	})
}

func TestAHostIsToldThatItsShelfWaitsForHostsThatAreGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		shelves := []group.ShelfID{s.shelfOf(s.f, 0)}
		stop(s.holders[1:]...)
		c := rpctest.Client(t, s.spare[0].self) // as if it had just passed that seat on
		s.await("the shelf to be called stranded", func() bool {
			account, _ := api.AccountOf.Do(t.Context(), c, s.keeper.peer(), api.AccountRequest{Shelves: shelves})
			return account.Stranded == 1
		})
	})
}

func TestStatusWarnsAtOnceOfAFileBelowK(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.holders[1:]...)
		if r := s.awaitStatus("the loss", func(r api.SwarmReport) bool { return r.SlotsLost == 3 }); !warns(r, "fewer than k slots") {
			t.Errorf("status warns %q", r.Warnings)
		}
	})
}

func TestStatusWarnsOfALossWhoseDateWentWithTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(append(s.spare, s.holders[0])...) // so that no host is free
		s.awaitWarning("the oldest loss")
		s.loseCatalog()
		s.endWait()
		if r := s.awaitStatus("the loss", func(r api.SwarmReport) bool { return r.SlotsLost == 1 }); !warns(r, "past the deadline") {
			t.Errorf("status warns %q", r.Warnings)
		}
	})
}
