package shelf

import (
	"errors"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// A host challenges its successor only for what [Shelf.Kept] returns.
func TestASlotIsKeptThoughItsHeaderAndTheLogAreLost(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 100_000).putAll().prove(0)
	const afterHeads = 2 * page
	r.want(nil, r.shelf.file.Punch(afterHeads, SlotsAt+page-afterHeads))
	kept, err := r.restart(fsys.Clone(), Options{}).shelf.Kept()
	var forgotten error
	if err == nil && len(kept) == 0 {
		forgotten = errors.New("the shelf says that it keeps nothing, though the slot's cells are there")
	}
	knownbug.Shows(t, "B1672", forgotten)
}
