package terms_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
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
		s.Await("the other holders to erase their shelves", func() bool {
			left := 0
			for _, h := range s.Hosts {
				files, err := h.Files().List()
				s.Must(err)
				for name := range files {
					if strings.HasPrefix(name, shelf.Group.String()) {
						left++
					}
				}
			}
			return left == 1
		})
		s.LoseCatalog()
		s.AwaitComplete()
		s.pass(3)
		var back error
		if s.AnyStatus().FilesUnprotected > 0 {
			back = errors.New("three terms later, status warns that the file is in no packing list")
		}
		knownbug.Shows(t, "B5183", back)
	})
}
