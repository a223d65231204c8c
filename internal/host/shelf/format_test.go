package shelf

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// frozen returns a shelf that was made once, and must be read for ever. Of three
// slots put on it, its packing list names the first and the last.
func frozen() (group.ShelfID, []byte) {
	const name = "000102030405060708090a0b0c0d0e0f-1.shelf"
	id, _ := parseName(name)
	packed := must(os.ReadFile(filepath.Join("testdata", name+".gz")))
	return id, must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(packed)))))
}

func TestTheFrozenShelfIsReadAndWrittenAsEver(t *testing.T) {
	id, want := frozen()
	r := &rig{t: t, Shelf: shelftest.New(nil, [32]byte{1}, 3000, 10, 0)}
	r.ID = id
	copied := disktest.New() // and so without holes
	r.want(nil, disk.WriteFile(copied, fileName(id), want))
	r = r.restart(copied, Options{})
	r.wantKept(0, 2)
	r.wantSlots(0, 2)
	r.wantPlaces(r.List(0, 2))
	head := must(r.shelf.Head())
	if head.Label != r.Label(1) || head.Seal.Contents != r.List(0, 2).Contents() || !head.copiesMatch {
		t.Fatalf("head: %+v", head)
	}

	fsys := disktest.New()
	r.want(nil, must(Open(fsys, Options{})).Create(head.SignedLabel))
	r = r.restart(fsys, Options{}).putAll()
	r.want(nil, r.shelf.Seal(*head.SignedSeal, r.List(0, 2).Encode()))
	if got := must(disk.ReadFile(fsys, fileName(id), 2*SlotsAt)); !bytes.Equal(got, want) {
		t.Errorf("the same orders now give %d other bytes", len(got))
	}
}

// FuzzShelf patches the frozen shelf, and corrects its heads' checksums so that the
// patch is not simply thrown out. What still passes for a slot must be one.
func FuzzShelf(f *testing.F) {
	id, whole := frozen()
	for _, at := range []int{len(magic), bodyAt + 1, logAt + 20, listsAt + 20, SlotsAt + 20, len(whole) - page} {
		f.Add(uint32(at), []byte{0xff, 0x7f})
	}
	slots := shelftest.New(nil, [32]byte{}, 3000, 10, 0)
	f.Fuzz(func(t *testing.T, at uint32, patch []byte) {
		data := bytes.Clone(whole)
		copy(data[at%uint32(len(data)):], patch)
		putDigest(data[:page])
		copy(data[page:], data[:page])

		r := &rig{t: t, Shelf: &shelftest.Shelf{ID: id}}
		fsys := disktest.New()
		r.want(nil, disk.WriteFile(fsys, fileName(id), data))
		r = r.restart(fsys, Options{})
		r.scrub()
		_, places, err := r.shelf.Describe()
		if err != nil && !IsLoss(err) {
			t.Fatal(err)
		}
		for _, p := range places {
			if real, _ := slots.List(0, 2).At(p.Offset); p != real {
				t.Errorf("made up a place: %+v", p)
			}
		}
	})
}

func FuzzParseName(f *testing.F) {
	f.Add(fileName(group.ShelfID{Index: 23}))
	f.Add("00-+1.shelf")
	f.Fuzz(func(t *testing.T, name string) {
		if id, ok := parseName(name); ok && (fileName(id) != name || id.Index < 0) {
			t.Errorf("%q passes for %v", name, id)
		}
	})
}
