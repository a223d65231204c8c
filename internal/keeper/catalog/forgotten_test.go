package catalog

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// They may have groups that were made after the disks were copied.
func TestTheHostsOfACatalogsOwnTallyAreMissedOnceItsDisksTurnOutToBeOld(t *testing.T) {
	holder, restarted := identity.ID{4}, group.Mark{Generation: 1 << 32, Revision: 9}
	tally := group.Tally{Signed: restarted, Complete: restarted, Holders: group.Holders{{Host: holder, Seats: 1}}}
	waiting := Generation{Number: 2 << 32, History: NeverLost, Past: []group.Mark{restarted}, Restarted: restarted, Wait: Wait{Tally: tally}}
	for behind, want := range map[bool][]identity.ID{false: nil, true: {holder}} {
		if got := new(Catalog).nextAfterLoss(waiting, behind, Memory{}).Forgotten; !slices.Equal(got, want) {
			t.Errorf("behind: %v; it misses %v", behind, got)
		}
	}
}
