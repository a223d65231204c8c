package catalog_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestTheHistoryOfAnUpgradedCatalogFollowsFromItsTraces(t *testing.T) {
	const k = 2
	editGroup := func(edit func(*group.Record)) func(*testing.T, *keeper) {
		return func(t *testing.T, a *keeper) {
			_, err := a.UpdateGroup(t.Context(), a.open().ID, func(rec *group.Record) error { edit(rec); return nil })
			must(t, err)
		}
	}
	giveUp := func(hosts byte) func(*testing.T, *keeper) {
		return func(t *testing.T, a *keeper) {
			for i := range hosts {
				h, err := a.AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: identity.ID{i + 1}}})
				must(t, err)
				_, err = a.UpdateHost(t.Context(), h.Num, func(h *catalog.Host) error { h.GivenUp = true; return nil })
				must(t, err)
			}
		}
	}
	for name, c := range map[string]struct {
		trace func(*testing.T, *keeper)
		want  catalog.History
	}{
		"fewer than k hosts were given up": {giveUp(k - 1), catalog.NeverLost},
		"k hosts were":                     {giveUp(k), catalog.WaitEnded},
		"a group was":                      {editGroup(func(rec *group.Record) { rec.GivenUp = true }), catalog.WaitEnded},
		"files were struck out":            {editGroup(func(rec *group.Record) { rec.Struck = true }), catalog.FilesStruck},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := twoKeepers(t)
			must(t, a.GiveWord(t.Context(), 0)) // with no history, as release 0f04413 did
			c.trace(t, a)
			must(t, a.RecordHistory(t.Context(), 0, k))
			if got := a.Generation().History; got != c.want {
				t.Errorf("the history is %d, not %d", got, c.want)
			}
		})
	}
}

// A keeper of release 0f04413 that is started by mistake writes the generation again, without its history.
func TestALossLeavesATraceThatTheReleaseKeeps(t *testing.T) {
	a, _ := twoKeepers(t)
	must(t, a.Found(t.Context(), 0))
	must(t, a.RecordLoss(t.Context(), 0, catalog.WaitEnded))
	must(t, a.EraseHistory(t.Context(), 0))
	must(t, a.RecordHistory(t.Context(), 0, 2))
	if got := a.Generation().History; !got.Lost() {
		t.Errorf("the history is %d", got)
	}
}
