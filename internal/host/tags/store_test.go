package tags

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// rig is a host's disk with one empty shelf, and the tags of three files for that.
type rig struct {
	*Store
	fs      *disktest.FS
	options shelf.Options
	tags    api.Tags
	upload  []byte
}

func newRig(t testing.TB, space int64) *rig {
	network, code := rpctest.NewNetwork(), must(erasure.NewCode(erasure.Lanes, 2, 4))
	host, id := network.Anyone(), group.ShelfID{Group: group.NewID(), Index: 3}
	r := &rig{fs: disktest.New(), options: shelf.Options{Host: host, Space: space}}
	r.fs.SetCapacity(1 << 30)
	r.Store = New(must(shelf.Open(r.fs, r.options)), rpctest.Client(t, host))
	if err := r.shelves.Create(identity.Sign(network.Keeper(), group.Label{Shelf: id, Code: code, Host: host.ID()})); err != nil {
		t.Fatal(err)
	}
	tagger, data := must(new(sums.Secret).Key(id.Group, code)).NewTagger(), make([]byte, 70_000)
	for place := (group.Place{}); len(tagger.Rows()) < 3; place.Offset = place.End() {
		rand.Read(data)
		place.Entry = must(slot.Encode(code, bytes.NewReader(data), int64(len(data)), nil)).Entry
		if err := tagger.Add(place, bytes.NewReader(data)); err != nil {
			t.Fatal(err)
		}
	}
	content, body := tagger.Content(), []byte(nil)
	head := must(slot.Encode(code, bytes.NewReader(content), int64(len(content)), func(blocks [][]byte) error {
		body = append(body, blocks[id.Index]...)
		return nil
	}))
	r.tags = api.Tags{Index: id.Index, Manifest: sums.Manifest{Group: id.Group, Epoch: 1, Entry: head.Entry, Rows: tagger.Rows()}}
	r.upload = append(head.Encode(), body...)
	return r
}

func (r *rig) put() error { return r.Put(r.tags, bytes.NewReader(r.upload)) }

func (r *rig) hasTags() bool {
	sidecar, err := r.Open(r.tags.Shelf(), make(disk.Turns, 1))
	if err != nil {
		return false
	}
	defer sidecar.Close()
	return sidecar.Tagging().Digest == r.tags.Manifest.Tagging().Digest && sidecar.Slot.Verify() == nil
}

func TestWrongTagsAreRefusedAndLeaveTheOldOnes(t *testing.T) {
	r := newRig(t, 0)
	if err := r.put(); err != nil || !r.hasTags() {
		t.Fatalf("true tags: %v", err)
	}
	for name, spoil := range map[string]func(*api.Tags, *[]byte){
		"a wrong body":    func(_ *api.Tags, b *[]byte) { (*b)[len(*b)-1]++ },
		"a wrong head":    func(_ *api.Tags, b *[]byte) { (*b)[slot.EntrySize]++ },
		"cut short":       func(_ *api.Tags, b *[]byte) { *b = (*b)[:len(*b)-1] },
		"no such index":   func(tags *api.Tags, _ *[]byte) { tags.Index = -1 },
		"another shelf":   func(tags *api.Tags, _ *[]byte) { tags.Manifest.Group[0]++ },
		"no rows":         func(tags *api.Tags, _ *[]byte) { tags.Manifest.Rows = nil },
		"no epoch":        func(tags *api.Tags, _ *[]byte) { tags.Manifest.Epoch = 0 },
		"a huge tag file": func(tags *api.Tags, _ *[]byte) { tags.Manifest.Entry.Size = 1 << 30 },
	} {
		tags, upload := r.tags, bytes.Clone(r.upload)
		spoil(&tags, &upload)
		if err := r.Put(tags, bytes.NewReader(upload)); err == nil || !r.hasTags() || len(must(r.fs.List())) != 2 {
			t.Errorf("%s: %v, and the disk has %v", name, err, must(r.fs.List()))
		}
	}
}

func TestTagsMayNotBeFarLongerThanTheirShelfCouldNeed(t *testing.T) {
	r := newRig(t, 0)
	m := &r.tags.Manifest
	m.Rows = m.Rows[:1]
	m.Rows[0].Entry.Size = 1 << 30
	for m.Entry.Size = 0; m.Validate() != nil; m.Entry.Size += 64 {
	}
	if err := r.Put(r.tags, io.LimitReader(rand.Reader, 0)); rpc.CodeOf(err) != rpc.Usage {
		t.Errorf("the tags of a gigabyte, for an empty shelf: %v", err)
	}
}

func TestTagsCountAgainstTheHostsSpaceUntilTheyArePruned(t *testing.T) {
	r := newRig(t, 1<<20)
	free := r.shelves.Free()
	if err := r.put(); err != nil || r.shelves.Free() > free-2*slot.Align {
		t.Errorf("%d of %d bytes are still free: %v", r.shelves.Free(), free, err)
	}
	if r.shelves = must(shelf.Open(r.fs, r.options)); r.shelves.Free() > free-2*slot.Align {
		t.Error("a restart has forgotten their room")
	}
	if r.shelves.PruneSidecars(false); !r.hasTags() {
		t.Error("a shelf has lost its tags")
	}
	if r.shelves.PruneSidecars(true); r.hasTags() || r.shelves.Free() != free {
		t.Errorf("%d of %d bytes are free again", r.shelves.Free(), free)
	}

	r.options.Space = r.shelves.Used() + slot.Align
	if r.shelves = must(shelf.Open(r.fs, r.options)); !errors.Is(r.put(), shelf.ErrFull) {
		t.Error("a full host has taken tags")
	}
}

func TestTagsGoWithTheirShelf(t *testing.T) {
	r := newRig(t, 0)
	if err := errors.Join(r.put(), r.fs.Remove(shelf.Name(r.tags.Shelf())+".shelf")); err != nil {
		t.Fatal(err)
	}
	must(r.shelves.Shelves())
	if r.shelves.PruneSidecars(false); len(must(r.fs.List())) > 0 {
		t.Errorf("the disk still has %v", must(r.fs.List()))
	}
}

// FuzzSidecar writes over part of a true one, which must then be refused, or have the same manifest.
func FuzzSidecar(f *testing.F) {
	for _, at := range []uint16{0, 32, 35, 60, slot.Align, slot.Align + 100} {
		f.Add(at, []byte{0xff, 0xff})
	}
	f.Fuzz(func(t *testing.T, at uint16, junk []byte) {
		r := newRig(t, 0)
		if err := r.put(); err != nil {
			t.Fatal(err)
		}
		file := must(r.shelves.OpenSidecar(r.tags.Shelf()))
		defer file.Close()
		must(file.WriteAt(junk, int64(at)))
		if sidecar, err := r.Open(r.tags.Shelf(), make(disk.Turns, 1)); err == nil {
			defer sidecar.Close()
			if sidecar.Tagging().Digest != r.tags.Manifest.Tagging().Digest {
				t.Error("a damaged manifest is believed")
			}
		}
	})
}
