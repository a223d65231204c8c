//go:build unix

package host

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/host/shelf"
)

// A link stands in for a damaged inode: the host follows none, and gets an error that never passes.
func TestAShelfThatCannotBeOpenedHidesNoOther(t *testing.T) {
	r := newRig(t, time.Hour)
	bad, good := r.stock(5000), r.stock(5000)
	file := r.locate(bad, 0).File
	r.want("", os.Remove(file))
	r.want("", os.Symlink(os.DevNull, file))

	if held, err := order(r, api.Inventory, api.InventoryRequest{}); err != nil || len(held) != 1 || held[0].Shelf != good.ID {
		t.Errorf("the inventory is %v: %v", held, err)
	}
	if got := must(shelf.Measure(r.cfg.DataDir)).Unreadable; !slices.Equal(got, []group.ShelfID{bad.ID}) {
		t.Errorf("its owner is told of %v", got)
	}
}
