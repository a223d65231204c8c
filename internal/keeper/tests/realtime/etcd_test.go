package realtime_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestAFlippedBitInEtcdsDatabaseLosesNoFile(t *testing.T) {
	s := rig.NewSwarm(t) // on real etcd
	f := s.Put(rig.OwnGroup)
	_, _, list := s.AwaitIndexed(f)
	s.Keeper.Stop()

	path, hash := filepath.Join(s.Keeper.Dir, "etcd", "current", "member", "snap", "db"), list.Contents().List
	data, err := os.ReadFile(path)
	if s.Must(err); !bytes.Contains(data, hash[:]) {
		t.Fatal("the database lacks the group's record")
	}
	flipped := hash
	flipped[9] ^= 1
	s.Must(os.WriteFile(path, bytes.ReplaceAll(data, hash[:], flipped[:]), 0o600))
	s.Start(s.Keeper)
	s.AwaitAllWell(f)
	if !s.AwaitSure().AwaitsAdmin { // as it does after an empty start
		t.Error("the damaged database was used")
	}
}

// This is the one whole store, repair and recovery on real etcd, TCP and time.
func TestAKeeperWithAnOldDiskCatchesUpFromTheShelves(t *testing.T) {
	s := rig.NewSwarm(t)
	before := s.Put(100_000)
	first := s.AwaitWhole(before)
	// A store that took two tries leaves a second group, and keepers rightly wait for a dead host that had k seats.
	seats := map[identity.ID]int{}
	for _, h := range s.AwaitStatus("a list of the hosts", func(r api.SwarmReport) bool { return len(r.Hosts) > 0 }).Hosts {
		seats[h.ID] = h.Shelves
	}
	slices.SortStableFunc(first, func(a, b *rig.Node) int { return seats[a.Self.ID()] - seats[b.Self.ID()] })
	s.Keeper.Stop()
	restore := s.Backup(s.Keeper)
	s.Start(s.Keeper)

	// It will forget a move, a sealed group, and a group that is still open.
	first[0].Stop()
	s.AwaitWhole(before, first[0])
	files := []rig.File{before, s.Put(3 << 20), s.Put(1000)}
	s.Keeper.Stop()
	restore()
	s.Start(s.Keeper)

	for _, f := range slices.Backward(files) {
		s.AwaitFile(f)
	}
	s.AwaitWhole(before, first[0])
	s.AwaitComplete()
}

// fillEtcd raises the alarm that etcd raises at its quota. It does so in no member's name, since
// the database has room, and a member would lift its own alarm within two beats.
func fillEtcd(s *rig.Swarm) {
	etcd, err := quorum.Dial(quorum.Config{
		Self: s.Keeper.Self, Client: rpctest.Client(s.T, s.Keeper.Self), Members: s.Members, Deadline: quorumtest.Deadline,
	}, nil)
	s.Must(err)
	defer etcd.Close()
	const noMember = 1
	s.Await("the alarm to be raised", func() bool { // This client hangs up on a member that is slow.
		_, err = etcdserverpb.NewMaintenanceClient(etcd.ActiveConnection()).Alarm(s.Context(), &etcdserverpb.AlarmRequest{
			Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: noMember,
		})
		return err == nil
	})
}

// This runs in real time, since the cure is what a real etcd does as it starts.
// A busy machine may cost the keeper its session, so nothing here depends on that.
func TestARestartLiftsTheAlarmThatEtcdRaisesAtItsQuota(t *testing.T) {
	s := rig.NewSwarm(t)
	f := s.Put(1000)
	holders := s.AwaitWhole(f)
	fillEtcd(s)
	holders[0].Stop()
	s.DeleteShelves(holders[1])
	if status := s.AwaitWarning("quota"); status.Storing {
		t.Error("status says that stores are taken")
	}

	s.Keeper.Stop()
	s.Start(s.Keeper)
	s.AwaitWhole(f, holders[0])
}
