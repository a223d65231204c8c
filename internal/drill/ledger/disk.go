// Package ledger keeps account of the good slots on a host's disk by reading
// the bytes. It asks no node anything, and believes no label or packing list: a
// slot is there if it lies in a shelf's file and matches its root.
package ledger

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"strconv"
	"strings"
	"sync"

	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// Disk is one host's data folder. It is safe for concurrent use.
type Disk struct {
	host   string
	folder Folder
	report func(record.Sweep)
	sizes  map[sized]int64 // as last reported; nil unless sizes are wanted

	mu      sync.Mutex
	shelves map[string]*shelf // by file name
	trash   map[string]*shelf // likewise
	last    record.Time       // when the last sweep began; zero before the first
	missed  bool              // some slots had left the trash at the last sweep
}

// shelf is what was last seen in one file.
type shelf struct {
	name  record.Shelf
	spots []Spot
	bytes int64 // of the disk
}

// NewDisk returns a ledger of the shelves in a folder, which reports each change.
func NewDisk(host string, folder Folder, report func(record.Sweep)) *Disk {
	return &Disk{host: host, folder: folder, report: report}
}

// Watch sweeps until ctx ends, and once more. A sweep can miss a file that is being
// renamed, and only the next finds it, so the last is one that missed nothing in the trash.
func (d *Disk) Watch(ctx context.Context) error {
	for {
		ending := ctx.Err() != nil
		d.mu.Lock()
		err := d.sweep(false)
		missed := d.missed
		d.mu.Unlock()
		if err != nil || ending && !missed {
			return err
		}
		d.folder.Wait(ctx)
	}
}

// Alter lets change do as it likes to the disk between two sweeps, so that the
// ledger sees all that was there before, and nothing half done.
func (d *Disk) Alter(change func([]Spot) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.sweep(false); err != nil {
		return err
	}
	return errors.Join(change(d.spots()), d.sweep(true))
}

// Spots returns the good slots as of the last sweep.
func (d *Disk) Spots() []Spot {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.spots()
}

// Holds reports whether the last sweep found a good slot in a shelf whose
// file's name begins with prefix.
func (d *Disk) Holds(prefix string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, s := range d.shelves {
		if len(s.spots) > 0 && strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return false
}

func (d *Disk) sweep(thorough bool) error {
	sweep := record.Sweep{Host: d.host, First: d.last == 0}
	began := record.Now()
	files, unchanged, err := d.folder.Look()
	if err != nil {
		return err
	}
	shelves, trash := make(map[string]*shelf, len(files)), map[string]*shelf{}
	for name, change := range files {
		was, now := d.shelves[name], shelves
		if IsTrash(name) {
			was, now = d.trash[name], trash
		}
		if was != nil && change == Unchanged {
			now[name] = was
			continue
		}
		var trusted []Spot
		if was != nil && change == Changing && !thorough {
			trusted = was.spots
		}
		if found, err := scan(d.folder, name, trusted); err == nil {
			now[name] = found
			if made, ok := shelfNamed(name); ok && IsShelf(name) && was == nil && !sweep.First {
				sweep.Made = append(sweep.Made, made)
			}
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	sweep.Gained, sweep.Lost = onlyIn(shelves, d.shelves), onlyIn(d.shelves, shelves)
	if !maps.Equal(trash, d.trash) {
		before, after := asOne(d.trash), asOne(trash)
		sweep.Trashed, sweep.Emptied = onlyIn(after, before), onlyIn(before, after)
	}
	if d.sizes != nil {
		sweep.Sizes = d.changedSizes(shelves, trash)
	}
	sweep.Span = record.Since(max(d.last, unchanged))
	if sweep.First || len(sweep.Gained)+len(sweep.Lost)+len(sweep.Trashed)+len(sweep.Emptied)+len(sweep.Made)+len(sweep.Sizes) > 0 {
		d.report(sweep)
	}
	d.shelves, d.trash, d.last, d.missed = shelves, trash, began, len(sweep.Emptied) > 0
	return nil
}

// shelfNamed returns the shelf that a file's name stands for, in the trash or out of it.
func shelfNamed(name string) (record.Shelf, bool) {
	name, _, _ = strings.Cut(name, ".")
	digits, number, _ := strings.Cut(name, "-")
	id, badID := group.ParseID(digits)
	index, badIndex := strconv.Atoi(number)
	return record.Shelf{Group: record.Name(id[:]), Index: index}, badID == nil && badIndex == nil
}

// asOne puts the slots of all files under one name, since files in the trash are
// renamed as they age.
func asOne(files map[string]*shelf) map[string]*shelf {
	all := new(shelf)
	for _, s := range files {
		all.spots = append(all.spots, s.spots...)
	}
	return map[string]*shelf{"": all}
}

// onlyIn returns the slots that are in a and not in b.
func onlyIn(a, b map[string]*shelf) (slots []record.Slot) {
	for name, s := range a {
		if b[name] == s {
			continue
		}
		inB := map[record.Slot]bool{}
		if other := b[name]; other != nil {
			for _, spot := range other.spots {
				inB[spot.Slot] = true
			}
		}
		for _, spot := range s.spots {
			if !inB[spot.Slot] {
				slots = append(slots, spot.Slot)
			}
		}
	}
	return slots
}
