package belief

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
	waiting := Of(2<<32, Record{History: NeverLost, Past: []group.Mark{restarted}, Restarted: restarted, Wait: Wait{Tally: tally}})
	for behind, want := range map[bool][]identity.ID{false: nil, true: {holder}} {
		if got := waiting.afterLoss(around(waiting), behind, Memory{}).Forgotten(); !slices.Equal(got, want) {
			t.Errorf("behind: %v; it misses %v", behind, got)
		}
	}
}
