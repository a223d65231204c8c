package keepers_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

func TestAKeeperWithAFullDiskStillServesAndRepairsWhatItAcknowledged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		free := s.FillKeepersDisk()
		holders := s.AwaitWhole(f)
		time.Sleep(time.Duration(s.Deadline)) // Its group is sealed, and its entry leaves etcd.
		s.Must(s.Client.Get(t.Context(), f.Cid, io.Discard))
		s.DeleteShelves(holders[0])
		s.Await("the slot to be rebuilt", func() bool {
			now := s.Holders(f)[0]
			return now != nil && len(s.ShelvesOn(now)) > 0
		})

		s.Keeper.Etcd.SetRunning(false) // The mirror is loaded afresh.
		time.Sleep(2 * s.Deadline.Session())
		s.Keeper.Etcd.SetRunning(true)
		time.Sleep(2 * s.Deadline.Session())
		s.Must(s.Client.Get(t.Context(), f.Cid, io.Discard))

		free()
		s.AwaitComplete()
		s.AwaitAllWell(f, s.Put(1000))
	})
}

// It could not find the file after a restart, as etcd does not start on a full disk.
func TestAKeeperWithAFullDiskGivesNoTicket(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Put(1000)
		s.FillKeepersDisk()
		time.Sleep(2 * s.Deadline.HealthCheck())
		entry, _ := s.Encode(rig.Random(1000))
		_, err := s.ByHand(s.Operator).TryOffer(api.OfferRequest{Files: []slot.Entry{entry}})
		if err == nil || !strings.Contains(err.Error(), "disk") {
			t.Errorf("the offer of a new file: %v", err)
		}
	})
}

// cannotGrow is a full disk on which only one file needs a new block.
type cannotGrow struct {
	disk.FS
	name string
}

type fullFile struct{ disk.File }

func (fullFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }

func (d cannotGrow) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if err == nil && name == d.name {
		f = fullFile{f}
	}
	return f, err
}

func TestAKeeperWhoseDiskFillsForgetsNoFileAtARestart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Keeper.Stop()
		s.Keeper.Index = cannotGrow{s.Keeper.Memory.Index, "headers"}
		s.Start(s.Keeper)
		f := s.Put(1000)
		time.Sleep(time.Duration(s.Deadline)) // Its group is sealed, and its entry leaves etcd.
		s.Keeper.Stop()
		s.Start(s.Keeper)
		synctest.Wait()
		s.Keeper.Etcd.SetRunning(false) // before it has a leader, as it does not start on a full disk
		time.Sleep(s.Deadline.Grace())
		s.Must(s.Client.Get(t.Context(), f.Cid, io.Discard))
	})
}

func TestAKeeperWhoseDiskFailsGivesUpItsWorkAndTakesItBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmInFolders(t)
		second := s.AddKeeper()
		lists := filepath.Join(second.Dir, "index")
		s.Must(os.Rename(lists, lists+".away"))
		s.Must(os.WriteFile(lists, nil, 0o600))
		if status := s.AwaitWarning("disk"); !rig.Warns(status, second.Addr) {
			t.Errorf("no warning names the keeper: %q", status.Warnings)
		}
		s.Await("it to give up its work", func() bool { return !s.IsWorking(second) })

		s.Must(os.Remove(lists))
		s.Must(os.Rename(lists+".away", lists))
		s.Await("it to take its work back", func() bool { return s.IsWorking(second) })
	})
}
