//go:build !race

// Under the race detector, these 8,700 files would take many minutes.

package keys_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B250. The catalog records two full groups of each host's unlisted files, and these hosts have more.
func TestFilesUnderARevokedLabelAreReadThoughTheCatalogHasNoRoomForThem(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, quorumtest.Deadline, false)
		files := make([]rig.File, 2*group.MaxFiles+500)
		for from := 0; from < len(files); from += 256 {
			var stores sync.WaitGroup
			for i := from; i < min(from+256, len(files)); i++ {
				stores.Go(func() {
					data := rig.Random(16)
					cid, err := s.Client.Put(t.Context(), bytes.NewReader(data), int64(len(data)))
					if files[i] = (rig.File{Cid: cid, Data: data}); err != nil {
						t.Error(err)
					}
				})
			}
			stores.Wait()
		}
		holders, thief, signed := slices.Clone(s.Hosts), s.Network.Keeper(), map[group.ID]bool{}
		for some := range slices.Chunk(files, 64) {
			f := some[0]
			if id := s.Whereabouts(f).Locations[0].Group; !signed[id] {
				rig.Stored{Swarm: s, F: f, Holders: s.AwaitWhole(f)}.SignAgain(thief)
				s.Start(s.Keeper)
				s.AwaitWhole(f)
				signed[id] = true
			}
		}
		s.AddHosts(3)
		s.AwaitGoodHosts()
		rig.Stop(holders...)
		s.RemoveKey(thief, holders...)
		s.LoseCatalogWithout(holders...)
		time.Sleep(s.Deadline.Grace()) // for the hosts in reach to be given a new tally
		s.LoseCatalogWithout()
		s.Revoke(thief.ID())
		s.StartEach(holders)
		s.AwaitWarning("more unlisted files than the catalog has room for")
		time.Sleep(time.Duration(s.Deadline))

		var unknown rig.File
		for i := 0; unknown.Data == nil; i += 100 {
			if i >= len(files) {
				t.Fatal("the keeper knows of every file")
			} else if len(s.Whereabouts(files[i]).Locations) == 0 {
				unknown = files[i]
			}
		}
		s.Client = s.NewReader(holders[0])
		s.WantReadNow(unknown)
	})
}
