package recovery_test

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
	"go.etcd.io/etcd/client/v3"
)

func TestAGroupWhoseRecordIsDamagedWhileEtcdRunsIsRecoveredFromItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(rig.OwnGroup)
		_, id, _ := s.AwaitIndexed(f)
		s.Keeper.Stop()
		s.Keeper.Etcd.SetRunning(true)
		etcd := s.StandIn.Client(simtest.Sockets(t, simtest.Loopback))
		s.Await("the record to be damaged", func() bool {
			_, err := etcd.Txn(t.Context()).Then(clientv3.OpPut("g"+string(id[:]), "not a record")).Commit()
			return err == nil
		})
		s.Start(s.Keeper)
		s.AwaitAllWell(f)
	})
}

func TestAnOldCatalogWithoutItsIndexTakesTheLongerListOfTheShelves(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f, later := s.Put(1000), s.NewFile(1000)
		holders, id, list := s.AwaitIndexed(f)
		s.Keeper.Stop()

		// The list grows in a history that this catalog does not have.
		entry, _ := s.Encode(later.Data)
		place := group.Place{Offset: 1 << 20, Entry: entry}
		longer := append(slices.Clone(list), place)
		mark := s.MarkOf(holders[0])
		mark.Revision += 100
		seal := identity.Sign(s.Keeper.Self, group.Seal{Mark: mark, Group: id, Contents: longer.Contents()})
		for i, h := range holders {
			_, err := rig.AskAsKeeper(s, api.SealShelf, h, api.SealOrder{Index: i, Seal: seal, List: longer.Encode()})
			s.Must(err)
		}
		s.Keeper.Memory.Index = disktest.New()
		s.Start(s.Keeper)
		s.AwaitFile(f)
	})
}
