package audit

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1702: on a keeper that had taken thousands of hosts, their first proofs made the routine ones minutes late, and stores waited for that.
func TestFirstProofsOfAHostJoinNoLongQueue(t *testing.T) {
	for name, queued := range map[string]int{"idle": 0, "backed up": 2000} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				k := newRig(t)
				for range 7 {
					k.CreateGroup(group.NewID(), 0, keepertest.OneFile.Contents(), keepertest.OneFile)
				}
				var asked atomic.Int64
				api.Prove.Handle(k.Server, func(ctx context.Context, _ rpc.Caller, _ api.Challenge) (api.Answer, error) {
					asked.Add(1)
					<-ctx.Done()
					return api.Answer{}, ctx.Err()
				})
				drain := make(chan struct{})
				for range queued {
					k.Load.Enqueue(load.Challenge{Run: func(context.Context, *load.Permit) { <-drain }})
				}
				k.Members.MonitorOf(k.Host.Num).WithHistory(func(h *judge.Host, now judge.Time) { h.Heard(now, now) })
				k.Recount()
				k.EditView(func(v *view.View) { v.Session = 1 })
				k.Tick(k.View())
				close(drain)
				if time.Sleep(time.Second); (asked.Load() >= 4) != (queued == 0) {
					t.Errorf("%d of its 8 shelves were challenged at once", asked.Load())
				}
			})
		})
	}
}
