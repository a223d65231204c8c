package ledger

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// writeShelf lays out slot 1 of three files, with gaps between them.
func writeShelf(path string) error {
	code, err := erasure.NewCode(erasure.ReedSolomon, 2, 3)
	if err != nil {
		return err
	}
	shelf, err := os.Create(path)
	if err != nil {
		return err
	}
	defer shelf.Close()
	for i := range 3 {
		file := load.NewFile(uint64(i), 20_000)
		var body bytes.Buffer
		head, err := slot.Encode(code, file.Reader(), file.Size, func(blocks [][]byte) error {
			_, err := body.Write(blocks[1])
			return err
		})
		if err != nil {
			return err
		}
		if err := slot.Write(shelf, slotsAt+int64(i+1)*8*slot.Align, head, 1, &body); err != nil {
			return err
		}
	}
	return nil
}

func TestLedgerFollowsTheBytes(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, group.NewID().String()+"-1.shelf")
	held, trashed := 0, 0
	var unrot func() error
	var made []record.Shelf
	disk := NewDisk("host", Dir(dir), func(s record.Sweep) {
		held += len(s.Gained) - len(s.Lost)
		trashed += len(s.Trashed) - len(s.Emptied)
		made = append(made, s.Made...)
	})
	for _, step := range []struct {
		name          string
		change        func([]Spot) error
		want, inTrash int
	}{
		{"written", func([]Spot) error { return writeShelf(path) }, 3, 0},
		{"every cell of one rots", func(spots []Spot) (err error) { unrot, err = spots[0].RotAll(); return err }, 2, 0},
		{"that is undone", func([]Spot) error { return unrot() }, 3, 0},
		{"one bit rots", func(spots []Spot) error { return spots[1].Rot(spots[1].Cells() - 1) }, 2, 0},
		{"one is erased", func(spots []Spot) error { return spots[1].Erase() }, 1, 0},
		{"trashed", func([]Spot) error { return os.Rename(path, path+".trash") }, 0, 1},
		{"aged", func([]Spot) error { return os.Rename(path+".trash", path+".30.trash") }, 0, 1},
		{"emptied", func([]Spot) error { return os.Remove(path + ".30.trash") }, 0, 0},
	} {
		if err := disk.Alter(step.change); err != nil || held != step.want || len(disk.Spots()) != step.want {
			t.Fatalf("%s: reported %d slots and has %d, want %d; %v", step.name, held, len(disk.Spots()), step.want, err)
		} else if trashed != step.inTrash {
			t.Fatalf("%s: reported %d slots in the trash, want %d", step.name, trashed, step.inTrash)
		}
	}
	if len(made) != 1 || made[0].Index != 1 || !strings.HasPrefix(filepath.Base(path), made[0].Group) {
		t.Errorf("reported the shelves %v, want only that of %s", made, path)
	}
}

// meddled is a folder that changes just after its next look.
type meddled struct {
	Folder
	change func() error
}

func (m *meddled) Look() (map[string]Change, record.Time, error) {
	files, unchanged, err := m.Folder.Look()
	if err == nil && m.change != nil {
		err, m.change = m.change(), nil
	}
	return files, unchanged, err
}

func TestTheLastSweepTellsARenamedFileFromADestroyedOne(t *testing.T) {
	for _, c := range []struct {
		name    string
		change  func(path string) error
		inTrash int
	}{
		{"renamed", func(path string) error { return os.Rename(path, path+".30.trash") }, 3},
		{"destroyed", os.Remove, 0},
	} {
		dir := t.TempDir()
		path := filepath.Join(dir, group.NewID().String()+"-1.trash")
		folder, trashed := &meddled{Folder: Dir(dir)}, 0
		disk := NewDisk("host", folder, func(s record.Sweep) { trashed += len(s.Trashed) - len(s.Emptied) })
		if err := disk.Alter(func([]Spot) error { return writeShelf(path) }); err != nil || trashed != 3 {
			t.Fatalf("%s: %d slots in the trash at first; %v", c.name, trashed, err)
		}
		// A file that has settled is not read again, so this one is given a new date.
		if err := os.Chtimes(path, time.Time{}, time.Unix(1, 0)); err != nil {
			t.Fatal(err)
		}
		folder.change = func() error { return c.change(path) }
		ended, end := context.WithCancel(t.Context())
		end()
		if err := disk.Watch(ended); err != nil || trashed != c.inTrash {
			t.Errorf("%s: %d slots in the trash at the end, want %d; %v", c.name, trashed, c.inTrash, err)
		}
	}
}

func TestSizesFollowAShelfThroughTheTrash(t *testing.T) {
	dir := t.TempDir()
	name := filepath.Join(dir, group.NewID().String()+"-1")
	bytesIn := map[bool]int64{} // by whether that is the trash
	disk := NewDisk("host", Dir(dir), func(s record.Sweep) {
		for _, size := range s.Sizes {
			bytesIn[size.Trash] = size.Bytes
		}
	})
	disk.ReportSizes()
	for i, step := range []struct {
		change         func() error
		shelf, trashed bool
	}{
		{func() error { return writeShelf(name + ".shelf") }, true, false},
		{func() error { return os.Rename(name+".shelf", name+".a.0.trash") }, false, true},
		{func() error { return os.Rename(name+".a.0.trash", name+".a.60.trash") }, false, true},
		{func() error { return os.Remove(name + ".a.60.trash") }, false, false},
	} {
		if err := disk.Alter(func([]Spot) error { return step.change() }); err != nil {
			t.Fatal(err)
		}
		const slots = 3 * 10_000
		if bytesIn[false] >= slots != step.shelf || bytesIn[true] >= slots != step.trashed {
			t.Errorf("after step %d the shelf has %d bytes, and the trash %d", i, bytesIn[false], bytesIn[true])
		}
	}
}
