package ledger

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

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
	disk := NewDisk("host", Dir(dir), func(s record.Sweep) {
		held += len(s.Gained) - len(s.Lost)
		trashed += len(s.Trashed) - len(s.Emptied)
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
}
