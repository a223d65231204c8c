package keeper_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2071. For a while the keeper's folder from before the change runs beside a host that has missed it too.
func TestAnOldFolderThatMeetsOneStaleHostLosesNoCatalog(t *testing.T) {
	for name, meet := range map[string]bool{"they meet": true, "they do not": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := startClosedSwarmOf(t, 4, 7)
			stale, oldSet := s.hosts[0], s.set
			stale.stop()
			goBack := s.backup(s.keeper)
			s.network.Former = []identity.FormerMembers{{Until: 2, Count: 1}}
			newSet := s.network.Set(2, s.code, s.deadline)
			s.announce(newSet)
			time.Sleep(s.deadline.Grace())
			stop(s.keeper)
			stop(s.hosts...)
			goForward := s.backup(s.keeper)
			if meet {
				goBack()
				s.set = oldSet
				s.startEach([]*node{s.keeper, stale})
				time.Sleep(s.deadline.Grace())
				stop(s.keeper, stale)
				goForward()
			}
			s.set = newSet
			s.start(s.keeper)
			s.startEach(s.hosts[1:])
			s.awaitSure()
			s.start(stale)
			time.Sleep(time.Duration(s.deadline))
			var lost error
			if s.anyStatus().CatalogLost {
				lost = errors.New("the catalog counts as lost, though no other has acknowledged anything")
			}
			if meet {
				knownbug.Shows(t, "B2071", lost)
			} else {
				s.must(lost)
			}
		})
	}
}
