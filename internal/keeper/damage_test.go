package keeper_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// These tests are of a catalog that is wrong about a group whose hosts are all sound.

// awaitIndexed waits until a file's group is sealed on every shelf, and returns its list.
func (s *swarm) awaitIndexed(f file) (holders []*node, id group.ID, list group.List) {
	holders, id = s.awaitWhole(f), s.shelfOf(f, 0).Group
	for i, h := range holders {
		s.awaitSealed(h, group.ShelfID{Group: id, Index: i})
	}
	time.Sleep(s.deadline.Grace()) // for the keeper to record that
	return holders, id, s.describe(holders[0], group.ShelfID{Group: id}).Places
}

func TestAFlippedBitInEtcdsDatabaseLosesNoFile(t *testing.T) {
	s := newSwarm(t) // on real etcd
	f := s.put(ownGroup)
	_, _, list := s.awaitIndexed(f)
	s.keeper.stop()

	path, hash := filepath.Join(s.keeper.dir, "etcd", "current", "member", "snap", "db"), list.Contents().List
	data, err := os.ReadFile(path)
	if s.must(err); !bytes.Contains(data, hash[:]) {
		t.Fatal("the database lacks the group's record")
	}
	flipped := hash
	flipped[9] ^= 1
	s.must(os.WriteFile(path, bytes.ReplaceAll(data, hash[:], flipped[:]), 0o600))
	s.start(s.keeper)
	s.awaitAllWell(f)
	if !s.awaitSure().AwaitsAdmin { // as it does after an empty start
		t.Error("the damaged database was used")
	}
}

func TestAGroupWhoseRecordIsDamagedWhileEtcdRunsIsRecoveredFromItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(ownGroup)
		_, id, _ := s.awaitIndexed(f)
		s.keeper.stop()
		s.keeper.etcd.SetRunning(true)
		etcd := s.standIn.Client(simtest.Sockets(t, simtest.Loopback))
		s.await("the record to be damaged", func() bool {
			_, err := etcd.Txn(t.Context()).Then(clientv3.OpPut("g"+string(id[:]), "not a record")).Commit()
			return err == nil
		})
		s.start(s.keeper)
		s.awaitAllWell(f)
	})
}

func TestAnOldCatalogWithoutItsIndexTakesTheLongerListOfTheShelves(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f, later := s.put(1000), s.newFile(1000)
		holders, id, list := s.awaitIndexed(f)
		s.keeper.stop()

		// The list grows in a history that this catalog does not have.
		entry, _ := s.encode(later.data)
		place := group.Place{Offset: 1 << 20, Entry: entry}
		longer := append(slices.Clone(list), place)
		mark := s.markOf(holders[0])
		mark.Revision += 100
		seal := identity.Sign(s.keeper.self, group.Seal{Mark: mark, Group: id, Contents: longer.Contents()})
		for i, h := range holders {
			_, err := askAsKeeper(s, api.SealShelf, h, api.SealOrder{Index: i, Seal: seal, List: longer.Encode()})
			s.must(err)
		}
		s.keeper.memory.index = disktest.New()
		s.start(s.keeper)
		s.awaitFile(f)
	})
}
