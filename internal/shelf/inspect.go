package shelf

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
)

// Report describes one slot on a disk. Its JSON is what `holdfast inspect` prints.
type Report struct {
	CID    slot.ContentID `json:"cid"`
	Index  int            `json:"index"`
	File   string         `json:"file"`   // an absolute path
	Offset int64          `json:"offset"` // of the slot's body in that file
	Length int64          `json:"length"` // of the body
	OK     bool           `json:"ok"`     // all of the slot matches the file's root

	Group  group.ID `json:"group"`
	Order  uint32   `json:"order"` // from the shelf's label; zero if its head is lost
	Sealed bool     `json:"sealed"`
}

// Inspect reads and checks every slot in a host's data folder, whether or not
// the host is running, and changes nothing. It goes by a shelf's packing list
// where there is one, and otherwise by what it finds. The trash is left out.
// A shelf that cannot be read gives an error, and the others follow.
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
	head, places, err := readPlaces(f, id)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}

	var reports []Report
	add := func(p group.Place, good bool) bool {
		layout := p.Entry.Layout()
		reports = append(reports, Report{
			CID: p.Entry.CID, Index: id.Index, OK: good,
			File:   filepath.Join(dir, fileName(id)),
			Offset: headSize + p.Offset + layout.BodyAt(), Length: layout.Body(),
			Group: id.Group, Order: head.Label.Order, Sealed: head.Sealed(),
		})
		return true
	}
	if places == nil {
		err := scan(f, id, add)
		return reports, err
	}
	for _, p := range places {
		err := verifySlot(f, id, p)
		if err != nil && !IsLoss(err) {
			return reports, err
		}
		add(p, err == nil)
	}
	return reports, nil
}
