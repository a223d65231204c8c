package repair_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5182. By the restart the file has outlived most of the hosts that the catalog names, and it then outlives the last, and two copies.
func TestAKeeperThatRestartsWithoutAQuorumFindsItsCopiesAndMakesMore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddHosts(3)
		s.AwaitGoodHosts()
		time.Sleep(time.Duration(s.Deadline)) // for the keeper to save its copy of the catalog
		s.Keeper.Etcd.SetRunning(false)
		s.AwaitWarning("no session")
		loseInTurn := func(hosts ...*rig.Node) {
			for _, h := range hosts {
				h.Stop()
				time.Sleep(time.Duration(s.Deadline))
			}
		}
		loseInTurn(s.Holders[1:]...)
		var copies []*rig.Node
		for _, h := range s.HostsBut(s.Holders...) {
			if len(s.ShelvesOn(h)) > 0 {
				copies = append(copies, h)
			}
		}
		if len(copies) != s.Code.N-1 {
			t.Fatalf("%d copies were made", len(copies))
		}

		s.Keeper.Stop()
		s.Keeper.Etcd = nil // Its member stays down.
		s.Start(s.Keeper)
		time.Sleep(time.Duration(s.Deadline))
		loseInTurn(s.Holders[0], copies[0], copies[1])
		s.WantReadNow(s.F)
	})
}
