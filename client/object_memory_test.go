package client

import (
	"runtime"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// B3831. Each of a gateway's 128 downloads holds its object until it ends.
func TestAnObjectTakesNoMemoryForEachPiece(t *testing.T) {
	row := listing.Row{Key: "big", Extents: make([]listing.Extent, listing.MaxExtents)}
	for i := range row.Extents {
		row.Extents[i] = listing.Extent{File: slot.ContentID{1}, Length: int64(i + 1)}
	}
	objects := make([]Object, 128)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range objects {
		objects[i] = objectOf(new(slot.Name), row)
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / uint64(len(objects)*len(row.Extents)); each > 8 {
		t.Errorf("an object takes %d bytes for each piece", each)
	}
	if got := objects[0].Content.Size(); got != row.Size() {
		t.Errorf("the object has %d bytes, and its row %d", got, row.Size())
	}
}
