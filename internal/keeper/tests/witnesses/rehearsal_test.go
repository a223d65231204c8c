package witnesses_test

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestARehearsedRestoreLeavesItsClientNoMark(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		time.Sleep(time.Duration(s.Deadline))
		path, dial := saveConfig(s, s.Keeper.Peer()), s.Keeper.Dial
		restore := s.Backup(s.Keeper)
		s.Keeper.Stop()
		s.Keeper.Restored, s.Keeper.Dial = true, func(context.Context, string, string) (net.Conn, error) { return nil, syscall.EHOSTUNREACH }
		s.Start(s.Keeper)
		s.EndWait()
		time.Sleep(s.Deadline.Grace())
		reopen(s, path)
		_, err := s.Client.Stat(s.Context(), f.Cid)
		s.Must(err)

		s.Keeper.Stop()
		s.Keeper.Restored, s.Keeper.Dial = false, dial
		restore()
		s.Start(s.Keeper)
		reopen(s, path)
		s.AwaitNotFound()
	})
}

func TestStatusWarnsOfSilentWitnessesBeforeTheyAreGivenUp(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.Deadline(10*time.Minute))
		s.Put(1000)
		time.Sleep(s.Deadline.Grace())
		const warning = "witness the catalog are silent"
		if rig.Warns(s.AnyStatus(), warning) {
			t.Fatal("all witnesses answer, and status warns of them")
		}
		rig.Stop(s.Hosts[:3]...)
		if r := s.AwaitWarning(warning); r.AwaitsAdmin {
			t.Error("the admin is asked to act while they may yet come back")
		}
		s.StartEach(s.Hosts[:3])
		s.AwaitStatus("the warning to end", func(r api.SwarmReport) bool { return !rig.Warns(r, warning) })
	})
}
