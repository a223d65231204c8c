package shelf

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func sealedRig(t *testing.T, fsys disk.FS) *rig {
	r := newRig(t, fsys, Options{}, 50_000, 600_000, 7000).putAll()
	r.want(nil, r.shelf.Seal(r.Seal(2, 0, 1, 2)))
	return r
}

// rebuild does to a shelf what a rebuild does.
func (r *rig) rebuild() {
	r.t.Helper()
	r.want(nil, r.store.Create(r.SignedLabel(3)))
	for _, s := range r.Slots {
		if r.shelf.Check(s.Place) != nil {
			r.want(nil, r.restore(s))
		}
	}
	r.want(nil, r.shelf.Seal(r.Seal(2, 0, 1, 2)))
}

func TestTheScrubFindsDamageAndARebuildClearsIt(t *testing.T) {
	for name, harm := range map[string]func(*rig){
		"one byte of a body":  func(r *rig) { r.rot(r.bodyAt(1) + 200_000) },
		"a slot's header":     func(r *rig) { r.rot(SlotsAt + r.Slots[1].Offset) },
		"a punched slot":      func(r *rig) { r.want(nil, r.shelf.file.Punch(SlotsAt, r.Slots[1].Offset)) },
		"the list":            func(r *rig) { r.rot(r.listAt() + 9) },
		"both heads":          func(r *rig) { r.rot(100); r.rot(page + 100) },
		"a head, a version":   func(r *rig) { r.rot(int64(len(magicStem))); r.rot(page + 100) },
		"both versions":       func(r *rig) { r.rot(int64(len(magicStem))); r.rot(page + int64(len(magicStem))) },
		"the log":             func(r *rig) { r.want(nil, r.shelf.file.Punch(logAt, listsAt-logAt)); r.rot(r.bodyAt(1)) },
		"a slot's first page": func(r *rig) { r.want(nil, r.shelf.file.Punch(SlotsAt+r.Slots[1].Offset, page)) },
		"cut short":           func(r *rig) { r.want(nil, r.shelf.file.Truncate(r.bodyAt(1))) },
		"emptied":             func(r *rig) { r.want(nil, r.shelf.file.Truncate(0)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := sealedRig(t, disk.Dir(t.TempDir()))
			r.scrub()
			r.wantDamaged(false)
			harm(r)
			r = r.restart(r.fs, Options{})
			r.scrub()
			r.wantDamaged(true)
			r.rebuild()
			r.wantDamaged(false)
			r.wantSlots(0, 1, 2)
			r.wantPlaces(r.List(0, 1, 2))
		})
	}
}

func TestTheScrubRepairsOneBadCopyOfTheHead(t *testing.T) {
	r := sealedRig(t, disktest.New())
	for _, at := range []int64{100, page + 100} {
		r.rot(at)
		r.scrub()
		r.wantDamaged(false)
	}
	r.wantPlaces(r.List(0, 1, 2))
}

func TestAShelfWithoutAHeadServesItsSlotsAndCanBeDropped(t *testing.T) {
	r := sealedRig(t, disktest.New())
	r.want(nil, r.shelf.file.Punch(0, headSize))
	r = r.restart(r.fs, Options{})
	r.wantSlots(0, 1, 2)
	r.want(ErrDamaged, r.shelf.Recheck(0))
	r.wantDamaged(true)
	must(r.store.Drop(r.Label(9), succeeded))
	r.wantDamaged(false)
}

func TestOnlyARealLossIsDamage(t *testing.T) {
	fsys := disktest.New()
	r := sealedRig(t, fsys)
	r.want(nil, r.shelf.Recheck(page))  // inside a slot
	r.want(nil, r.shelf.Recheck(1<<30)) // beyond them all
	fsys.SetHook(failing(disktest.Read, syscall.ENOMEM))
	r.want(syscall.ENOMEM, r.shelf.Recheck(0))
	r.want(syscall.ENOMEM, r.shelf.Check(r.Slots[0].Place))
	fsys.SetHook(nil)
	r.want(os.ErrClosed, r.shelf.Scrub(func(int) error { return os.ErrClosed }))
	r.wantDamaged(false)

	unbuilt := r.another(5000)
	unbuilt.want(slot.ErrAbsent, unbuilt.shelf.Check(unbuilt.Slots[0].Place))
	unbuilt.wantDamaged(false)
}

// Without its log a shelf can only be searched, and a slot may then seem to cover
// another.
func TestAFalseHeaderHidesNoSlot(t *testing.T) {
	dir := t.TempDir()
	r := newRig(t, disk.Dir(dir), Options{}, 600_000, 5000)
	r.want(nil, r.put(r.Slots[0]))
	r.want(nil, r.shelf.file.Punch(SlotsAt+page, 1<<20)) // Only its header is left.
	r.want(nil, slot.Write(r.shelf.file, SlotsAt+10*page, r.Slots[1].Head, r.ID.Index, r.Slots[1].Reader()))
	r.want(nil, r.shelf.file.Punch(0, SlotsAt))
	whole := map[slot.ContentID]bool{}
	for report, err := range Inspect(dir) {
		r.want(nil, err)
		whole[report.CID] = report.OK
	}
	if len(whole) != 2 || whole[r.Slots[0].Entry.CID] || !whole[r.Slots[1].Entry.CID] {
		t.Errorf("found: %v", whole)
	}
}

func TestInspect(t *testing.T) {
	dir := t.TempDir()
	r := sealedRig(t, disk.Dir(dir))
	r.rot(r.bodyAt(0))
	r.want(nil, r.shelf.file.Punch(SlotsAt+r.Slots[2].Offset, page))
	open := r.another(9000).putAll()
	must(r.store.Drop(r.another(9000).putAll().Label(1), succeeded))
	r.want(nil, os.WriteFile(filepath.Join(dir, fileName(r.another().ID)), []byte("rubbish"), 0o644))

	type key struct {
		cid    slot.ContentID
		sealed bool
	}
	got := map[key]Report{}
	for report, err := range Inspect(dir) {
		r.want(nil, err)
		got[key{report.CID, report.Sealed}] = report
	}
	if len(got) != 4 || !got[key{open.Slots[0].Entry.CID, false}].OK {
		t.Fatalf("reports: %+v", got)
	}
	for i, s := range r.Slots {
		report := got[key{s.Entry.CID, true}]
		if report.OK != (i == 1) || report.Group != r.ID.Group || report.Index != r.ID.Index || report.Order != 1 {
			t.Errorf("slot %d: %+v", i, report)
		}
	}
	good := got[key{r.Slots[1].Entry.CID, true}]
	f := must(os.Open(good.File))
	defer f.Close()
	if string(must(io.ReadAll(io.NewSectionReader(f, good.Offset, good.Length)))) != string(r.Slots[1].Body) {
		t.Errorf("the body is not at %+v", good)
	}
}
