package shelf

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

var keeper = identity.NewNetwork().Issue(identity.Keeper, identity.Grant{})

// rig is a store with one open shelf on it.
type rig struct {
	*shelftest.Shelf
	t     testing.TB
	fs    disk.FS
	store *Store
	shelf *Shelf
}

// newRig makes an empty shelf, and slots for it that are not yet put.
func newRig(t testing.TB, fsys disk.FS, opts Options, sizes ...int64) *rig {
	r := &rig{Shelf: shelftest.New(keeper, identity.ID{1}, sizes...), t: t, fs: fsys}
	r.store = must(Open(fsys, opts))
	return r.create()
}

// another makes a second shelf in the same store.
func (r rig) another(sizes ...int64) *rig {
	r.Shelf = shelftest.New(keeper, identity.ID{1}, sizes...)
	return r.create()
}

func (r *rig) create() *rig {
	r.t.Helper()
	r.want(nil, r.store.Create(r.SignedLabel(1)))
	return r.open()
}

func (r *rig) open() *rig {
	sh := must(r.store.Get(r.ID))
	r.shelf = sh
	r.t.Cleanup(func() { sh.Close() })
	return r
}

// restart opens the shelf in a new store.
func (r rig) restart(fsys disk.FS, opts Options) *rig {
	r.fs, r.store = fsys, must(Open(fsys, opts))
	return r.open()
}

// verifySlot checks a slot as a reader without the host's key would.
func verifySlot(r io.ReaderAt, id group.ShelfID, p group.Place) error {
	return anySlots(r, id).verify(p)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (r *rig) want(want, got error) {
	r.t.Helper()
	if !errors.Is(got, want) {
		r.t.Fatalf("got error %v, want %v", got, want)
	}
}

func (r *rig) put(s shelftest.Slot) error {
	return r.shelf.Put(group.List{s.Place}, s.Upload(s.Reader()))
}

func (r *rig) restore(s shelftest.Slot) error { return r.shelf.Restore(s.Place, s.Head, s.Write) }

func (r *rig) putAll() *rig {
	r.t.Helper()
	for _, s := range r.Slots {
		r.want(nil, r.put(s))
	}
	return r
}

// startPut begins an upload, and returns once the shelf has read half of it.
func (r *rig) startPut(s shelftest.Slot) (finish func() error) {
	body, w := io.Pipe()
	done := make(chan error)
	go func() {
		err := r.shelf.Put(group.List{s.Place}, s.Upload(body))
		body.Close()
		done <- err
	}()
	must(w.Write(s.Body[:len(s.Body)/2]))
	return func() error {
		_, _ = w.Write(s.Body[len(s.Body)/2:]) // It may have stopped reading.
		return <-done
	}
}

// wantSlots checks that these slots are whole, and that no others are.
func (r *rig) wantSlots(want ...int) {
	r.t.Helper()
	for i, s := range r.Slots {
		if err := verifySlot(r.shelf.file, r.ID, s.Place); (err == nil) != slices.Contains(want, i) {
			r.t.Fatalf("want slots %v whole, but slot %d gives: %v", want, i, err)
		}
	}
}

func (r *rig) wantDamaged(want bool) {
	r.t.Helper()
	if got := slices.Contains(r.store.Damaged(), r.ID); got != want {
		r.t.Fatalf("reported as damaged: %v, want %v", got, want)
	}
}

func (r *rig) wantPlaces(want group.List) {
	r.t.Helper()
	if _, got, err := r.shelf.Describe(); err != nil || !slices.Equal(got, want) {
		r.t.Fatalf("described %d places, want %d: %v", len(got), len(want), err)
	}
}

// prove has the shelf keep some slots, as a challenge does.
func (r *rig) prove(slots ...int) *rig {
	sh := must(r.store.Get(r.ID))
	defer sh.Close()
	for _, i := range slots {
		_, _ = sh.Keep(r.Slots[i].Offset) // It may not be there.
	}
	return r
}

func (r *rig) wantKept(slots ...int) {
	r.t.Helper()
	if got, err := r.shelf.Kept(); err != nil || !slices.Equal(got, r.List(slots...)) {
		r.t.Fatalf("%d slots are kept, want those numbered %v: %v", len(got), slots, err)
	}
}

// rot flips a byte of the shelf's file.
func (r *rig) rot(at int64) {
	p := make([]byte, 1)
	must(r.shelf.file.ReadAt(p, at))
	must(r.shelf.file.WriteAt([]byte{^p[0]}, at))
}

func (r *rig) bodyAt(i int) int64 {
	return SlotsAt + r.Slots[i].Offset + r.Slots[i].Entry.Layout().BodyAt()
}

func (r *rig) listAt() int64 { return listAt(must(r.shelf.Head()).list) }

func (r *rig) scrub() {
	r.t.Helper()
	r.want(nil, r.shelf.Scrub(func(int) error { return nil }))
}

// drop sends the shelf to the trash.
func (r *rig) drop(order uint32) {
	r.t.Helper()
	if !must(r.store.Drop(r.Label(order), succeeded)) {
		r.t.Fatal("the shelf was not dropped")
	}
}

// succeeded stands for a successor that has proved every slot.
func succeeded(group.List) error { return nil }

// CreateUnsealed is [Store.Create], and takes the shelf's seal off. No order does that. It
// lets a test go on trying uploads against the slots of a shelf that it has sealed.
func (s *Store) CreateUnsealed(signed identity.Signed[group.Label]) error {
	if err := s.Create(signed); err != nil {
		return err
	}
	sh, err := s.Get(must(signed.Peek()).Shelf)
	if err != nil {
		return err
	}
	defer sh.Close()
	sh.order.Lock()
	defer sh.order.Unlock()
	head, err := sh.readHead()
	if err != nil || !head.Sealed() {
		return err
	}
	defer sh.measure()
	r := head.next()
	r.Seal, r.List = nil, 0
	return sh.writeHead(head, r)
}
