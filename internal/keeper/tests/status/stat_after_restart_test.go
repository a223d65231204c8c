package status_test

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestStatsAfterARestartWaitForAStallingHostOnlyOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		files := make([]rig.File, 6)
		for i := range files {
			files[i] = s.Put(rig.OwnGroup)
		}
		front := s.PutFrontOn(s.Hosts[0])
		time.Sleep(s.Deadline.Grace())
		s.Keeper.Stop()
		api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, _ api.Challenge) (api.Answer, error) {
			<-ctx.Done()
			return api.Answer{}, ctx.Err()
		})
		s.Start(s.Keeper)
		s.AwaitGoodHosts()
		stat := func(f rig.File) {
			var report client.FileReport
			s.Await("a report", func() bool { report, _ = s.Client.Stat(t.Context(), f.Cid); return len(report.Slots) > 0 })
		}
		stat(files[0])
		began := time.Now()
		for _, f := range files[1:] {
			stat(f)
		}
		if took := time.Since(began); took > 2*s.Deadline.QuickCallTimeout() {
			t.Errorf("five more stats took %v", took)
		}
	})
}
