package terms_test

import (
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// One holder is away while the group is sealed. Its shelf then lies in its trash for longer than those that end with the term.
func TestAnEndedFileDoesNotComeBackForGoodAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		s.Put(1000)
		f := s.keep(rig.Random(1000))
		away := s.AwaitWhole(f)[0]
		shelf := s.ShelfOf(f, 0)
		away.Stop()
		s.AwaitWhole(f, away)
		s.Start(away)
		s.pass(1)
		s.awaitEnd(f)
		filesLeft := func() (left int) {
			for _, h := range s.Hosts {
				files, err := h.Files().List()
				s.Must(err)
				for name := range files {
					if strings.HasPrefix(name, shelf.Group.String()) {
						left++
					}
				}
			}
			return left
		}
		s.Await("the other holders to erase their shelves", func() bool { return filesLeft() == 1 })
		s.LoseCatalog()
		s.AwaitComplete()
		s.pass(3)
		if s.AnyStatus().FilesUnprotected > 0 {
			t.Error("three terms later, status warns that the file is in no packing list")
		}
		s.Await("the last shelf to be erased", func() bool { return filesLeft() == 0 })
	})
}

// One host has shown a lost catalog a false term, and the group has been ended by it while its other holders were away.
func TestAShorterTermThatOneHostHasShownEndsNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		s.Put(1000)
		f := s.keep(rig.Random(1000))
		holders, id := s.AwaitWhole(f), s.ShelfOf(f, 0).Group
		s.LoseCatalogWithout(holders...)
		shorter, err := settings.ParseTerms("1m")
		s.Must(err)
		s.PutRecord(group.Record{
			ID: id, Code: s.Code, Stage: group.Indexed, Contents: group.List{}.Contents(), Term: shorter[0], Listed: group.FirstInstant, Ended: &group.Ending{},
		})
		s.StartEach(holders)
		s.AwaitWhole(f)
		s.pass(0.5)
		s.wantProved(f)
	})
}
