package report

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

func TestTheWarningOfTrashComesBeforeStoresStop(t *testing.T) {
	for room, warnings := range map[view.Room]int{
		{Short: -50, Trash: 100}:              1,
		{Short: -150, Trash: 100}:             0,
		{Short: 50, Trash: 10, Withheld: 100}: 1,
		{Short: -150, Withheld: 100}:          0,
		{Short: 50}:                           0,
	} {
		var r api.SwarmReport
		if (&Service{Node: new(node.Node)}).warnOfTrash(&view.View{Room: room}, -room.Short, &r); len(r.Warnings) != warnings {
			t.Errorf("%+v: %q", room, r.Warnings)
		}
	}
}
