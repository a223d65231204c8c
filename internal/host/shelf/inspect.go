package shelf

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Report describes one slot on a disk. Its JSON is what `holdfast inspect` prints.
type Report struct {
	CID    slot.ContentID `json:"cid"`
	Index  int            `json:"index"`
	File   string         `json:"file"`   // an absolute path
	Offset int64          `json:"offset"` // of the slot's body in that file
	Length int64          `json:"length"` // of the body
	OK     bool           `json:"ok"`     // all of the slot matches the file's root

	Term   settings.Term `json:"term,omitempty"`
	Group  group.ID      `json:"group"`
	Order  uint32        `json:"order"` // from the shelf's label; zero if its head is lost
	Sealed bool          `json:"sealed"`
	// Unlisted means that the shelf has a packing list, which omits this slot.
	Unlisted bool `json:"unlisted,omitempty"`
}

// Inspect reads and checks every slot in a host's data folder, whether or not
// the host is running, and changes nothing. It reports what a shelf's packing
// list names, what its log names and it holds, and any slot that it finds outside
// both. The trash is left out. A shelf that cannot be read gives an error, and the others follow.
func Inspect(dir string) iter.Seq2[Report, error] {
	return func(yield func(Report, error) bool) {
		dir, files, err := listFolder(dir)
		if err != nil {
			yield(Report{}, fmt.Errorf("inspect: %w", err))
			return
		}
		for _, name := range files {
			id, ok := parseName(name)
			if !ok {
				continue
			}
			reports, err := inspectShelf(dir, id)
			if err != nil && !disk.IsMissing(err) && !yield(Report{}, explain(id, err)) {
				return
			}
			for _, r := range reports {
				if !yield(r, nil) {
					return
				}
			}
		}
	}
}

func listFolder(dir string) (abs string, names []string, err error) {
	if abs, err = filepath.Abs(dir); err != nil {
		return "", nil, err
	}
	if _, err := os.Stat(filepath.Dir(abs)); err != nil {
		return "", nil, err // A node with no data is empty, but no node is a mistake.
	}
	files, err := disk.ReadOnly(abs).List()
	return abs, slices.Sorted(maps.Keys(files)), err
}

func inspectShelf(dir string, id group.ShelfID) ([]Report, error) {
	f, err := disk.ReadOnly(dir).Open(fileName(id))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	head, listed, err := readPlaces(f, id)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	hasList := err == nil && head.Sealed()
	places, err := findSlots(f, id, listed)
	if err != nil {
		return nil, err
	}

	var reports []Report
	for _, p := range places {
		err := anySlots(f, id).verify(p)
		if err != nil && !IsLoss(err) {
			return reports, err
		}
		layout := p.Entry.Layout()
		reports = append(reports, Report{
			CID: p.Entry.CID, Term: p.Entry.Term, Index: id.Index, OK: err == nil,
			File:   filepath.Join(dir, fileName(id)),
			Offset: SlotsAt + p.Offset + layout.BodyAt(), Length: layout.Body(),
			Group: id.Group, Order: head.Label.Order, Sealed: head.Sealed(), Unlisted: hasList && !listed.Has(p),
		})
	}
	return reports, nil
}

// findSlots returns the listed places and those of all other slots, by rising offset.
func findSlots(f disk.File, id group.ShelfID, listed group.List) (group.List, error) {
	l, err := readLog(f)
	if err != nil {
		return nil, err
	}
	others, err := search(f, id, l.places())
	if err != nil {
		return nil, err
	}
	for _, p := range l.places().Without(listed) {
		if c, err := contentsAt(f, p); err != nil {
			return nil, err
		} else if c == finished {
			others = append(others, p)
		}
	}
	all := slices.Concat(listed, others.Without(listed))
	slices.SortStableFunc(all, group.ByOffset)
	return all, nil
}

// anySlots needs no key, and so also finds slots that were forged inside others.
func anySlots(r io.ReaderAt, id group.ShelfID) slots { return slots{r, id.Index, slot.Open} }

// search looks for a header in every page outside the logged places, for when the
// log is lost. It skips no slot that it finds: an unfinished upload can hold a
// forged one, which must not hide the next.
func search(f disk.File, id group.ShelfID, logged group.List) (found group.List, _ error) {
	for offset := int64(0); ; {
		at, err := f.NextData(SlotsAt + offset)
		if errors.Is(err, io.EOF) {
			return found, nil
		} else if err != nil {
			return nil, err
		}
		offset = (at - SlotsAt) / page * page
		if len(logged) > 0 && logged[0].Offset <= offset {
			offset, logged = max(offset, logged[0].End()), logged[1:]
			continue
		}
		if stored, err := anySlots(f, id).at(offset); err == nil {
			found = append(found, group.Place{Offset: offset, Entry: stored.Entry})
		} else if !IsLoss(err) {
			return nil, err
		}
		offset += page
	}
}
