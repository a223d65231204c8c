package keeper_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Groups are never merged, so at this rate a small swarm's hosts have more shelves than an
// inventory can name within some years.
func TestATrickleOfSmallFilesSharesAGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		var groups []group.ID
		for range 12 {
			groups = append(groups, s.shelfOf(s.put(1000), 0).Group)
			time.Sleep(2 * s.deadline.Grace())
		}
		if late := slices.Compact(groups[4:]); len(late) > 1 {
			t.Errorf("after the first four, 8 small files that were stored two graces apart are in %d groups", len(late))
		}
	})
}

func TestTheFirstFilesOfATrickleShareAGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		first := s.shelfOf(s.put(1000), 0).Group
		time.Sleep(2 * s.deadline.Grace())
		var err error
		if second := s.shelfOf(s.put(1000), 0).Group; second != first {
			err = fmt.Errorf("two small files, stored two graces apart, are in the groups %v and %v", first, second)
		}
		knownbug.Shows(t, "B39", err)
	})
}
