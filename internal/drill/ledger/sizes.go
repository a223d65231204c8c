package ledger

import (
	"cmp"
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// sized is a shelf, in the trash or out of it.
type sized struct {
	record.Shelf
	trash bool
}

// ReportSizes has sweeps say how much of the disk each shelf takes. Call it before the first.
func (d *Disk) ReportSizes() { d.sizes = map[sized]int64{} }

// changedSizes returns the sizes that differ from those last reported, and remembers them.
func (d *Disk) changedSizes(shelves, trash map[string]*shelf) (changed []record.Size) {
	sizes := make(map[sized]int64, len(d.sizes))
	for _, s := range shelves {
		sizes[sized{s.name, false}] += s.bytes
	}
	for _, s := range trash {
		sizes[sized{s.name, true}] += s.bytes
	}
	for s, bytes := range sizes {
		if d.sizes[s] != bytes {
			changed = append(changed, record.Size{Shelf: s.Shelf, Trash: s.trash, Bytes: bytes})
		}
	}
	for s := range d.sizes {
		if _, there := sizes[s]; !there {
			changed = append(changed, record.Size{Shelf: s.Shelf, Trash: s.trash})
		}
	}
	d.sizes = sizes
	slices.SortStableFunc(changed, func(a, b record.Size) int { return cmp.Compare(a.Group, b.Group) })
	return changed
}
