package recovery_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestALostCatalogWritesAGroupsSeatsTogether(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const n, groups, size = 12, 40, 64 << 10
		s := rig.StartSwarmOf(t, n, n, settings.Deadline(10*time.Minute), false)
		s.RestartWithSlowWrites(size/8, false)
		var files []rig.File
		for range groups {
			files = append(files, s.Put(size))
		}
		time.Sleep(s.Deadline.Grace()) // for the seals
		holders := s.AwaitWhole(files[0])

		writes := s.RestartWithSlowWrites(size/8, true)
		time.Sleep(s.Deadline.Grace())
		s.AwaitComplete()
		if status := s.AnyStatus(); status.Groups != groups || status.SlotsLost != 0 || !slices.Equal(s.AwaitWhole(files[0]), holders) {
			t.Errorf("%d groups came back with %d slots lost, or a seat changed hands", status.Groups, status.SlotsLost)
		}
		if count := writes.Count.Load(); count > groups*n/2 {
			t.Errorf("%d seats took %d writes", groups*n, count)
		}
	})
}

func TestALostCatalogSeatsAHostByItsLabelsAndCountsOnNoneUntilItIsProved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const n, groups, size = 4, 40, 16 << 10
		s := rig.StartSwarmOf(t, n, n, settings.Deadline(10*time.Minute), false)
		s.RestartWithSlowWrites(size/8, false)
		var files []rig.File
		for range groups {
			files = append(files, s.Put(size))
		}
		time.Sleep(s.Deadline.Grace()) // for the seals

		// This host comes late, when the others have brought every group back.
		var described, sampled atomic.Int64
		late, joins, answers := s.PutFrontOn(s.Hosts[0]), make(chan struct{}), make(chan struct{})
		after := func(ctx context.Context, event chan struct{}) {
			select {
			case <-event:
			case <-ctx.Done():
			}
		}
		api.Inventory.Handle(late.Server, func(ctx context.Context, _ rpc.Caller, req api.InventoryRequest) ([]api.Holding, error) {
			after(ctx, joins)
			return api.Inventory.Do(ctx, late.Client, late.Real, req)
		})
		api.Describe.Handle(late.Server, func(ctx context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
			described.Add(1)
			return api.Describe.Do(ctx, late.Client, late.Real, id)
		})
		api.Prove.Handle(late.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			if c.List {
				after(ctx, answers)
			} else {
				sampled.Add(1)
			}
			return api.Prove.Do(ctx, late.Client, late.Real, c)
		})
		s.Keeper.Stop()
		s.Erase(s.Keeper)
		s.Start(s.Keeper)
		s.Await("the other hosts' proofs", func() bool {
			r := s.AnyStatus()
			return r.Groups == groups && r.SlotsLost == groups && r.SeatsUnproved == 0
		})
		close(joins)
		s.Await("its seats", func() bool { return s.AnyStatus().SlotsLost == 0 })
		const spotChecks = 8
		if r := s.AnyStatus(); r.SeatsUnproved != groups-spotChecks || described.Load() != spotChecks || sampled.Load() != spotChecks {
			t.Errorf("%d seats are unproved, after %d descriptions and %d samples", r.SeatsUnproved, described.Load(), sampled.Load())
		} else if !slices.ContainsFunc(r.Warnings, func(w string) bool { return strings.Contains(w, "yet to pass a challenge") }) {
			t.Errorf("status warns only %q", r.Warnings)
		}
		close(answers)
		s.Await("its proofs", func() bool { return s.AnyStatus().SeatsUnproved == 0 })
		s.AwaitWhole(files[0])
	})
}

// The group has a miscoded file, whose slot the new holder could not make. So the old shelf is
// never handed over, and it is the only one that can prove every file of the list.
func TestALostCatalogGivesNoSeatBackToAHostThatLostIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const index = 3
		s := rig.NewSwarm(t)
		miscoded, f := s.PutMiscoded(load.NewFile(1, 5000), index), s.Put(5000)
		s.AwaitWhole(miscoded)
		if s.ShelfOf(miscoded, index) != s.ShelfOf(f, index) {
			t.Fatal("the files are in different groups")
		}
		old := s.AwaitWhole(f)[index]
		s.AwaitSealed(old, s.ShelfOf(f, index))
		old.Stop()
		successor := s.AwaitWhole(f, old)[index]
		s.AwaitStatus("the write-off", func(r api.SwarmReport) bool { return r.SlotsLost == 0 && r.SlotsWrittenOff > 0 })
		time.Sleep(s.Deadline.Grace())

		rig.Stop(s.Keeper, successor)
		s.Start(old)
		s.LoseCatalog()
		s.AwaitStatus("the group to be found", func(r api.SwarmReport) bool { return r.Groups == 1 })
		time.Sleep(s.Deadline.Grace() / 2)
		s.Start(successor)
		time.Sleep(time.Duration(s.Deadline))

		if s.AwaitWhole(f)[index] == old {
			t.Error("the host with the lower assignment has the seat, though both were heard in the scan")
		}
	})
}
