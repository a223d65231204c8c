package lookup

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B172
func TestASlotIsNotHeldWhileStatusWarnsThatNobodyCanReadFromItsHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		k.FillSeats()
		k.EndScan()
		rec, _ := k.Catalog.Group(k.Rec.ID)
		for failed, want := range map[int]string{view.DisputedAt - 1: view.Held, view.DisputedAt: view.Suspect} {
			k.EditView(func(v *view.View) { v.Host(rec.Seats[0].Host).Status.FailedProbes = failed })
			report, err := k.Stat(t.Context(), rpc.Caller{}, keepertest.OneFile[0].Entry.CID)
			if check(t, err); report.Slots[0].State != want || (report.State == api.FileWhole) != (want == view.Held) {
				t.Errorf("after %d failed probes the slot is %s, and the file %s", failed, report.Slots[0].State, report.State)
			}
		}
	})
}
