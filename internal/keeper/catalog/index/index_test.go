package index

import (
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

var code, _ = erasure.NewCode(erasure.ReedSolomon, 2, 3)

// trial is an index with a short tail, and a plain map of what it was given.
type trial struct {
	testing.TB
	*Index
	rng   *rand.Rand
	given map[group.ID]group.List
}

func newTrial(t testing.TB, fsys disk.FS, seed uint64) *trial {
	tr := &trial{TB: t, rng: rand.New(rand.NewPCG(seed, 0)), given: map[group.ID]group.List{}}
	tr.reopen(fsys)
	return tr
}

func (t *trial) reopen(fsys disk.FS) {
	t.Helper()
	var err error
	t.Index, err = open(fsys, slog.New(slog.DiscardHandler), 100)
	t.must(err)
}

func (t *trial) must(err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newList has some files that other lists have too, and some that only start
// like those: enough of them to fill several blocks.
func (t *trial) newList() group.List {
	list := make(group.List, t.rng.IntN(60))
	for i := range list {
		e := slot.Entry{Size: 1, Code: code, CID: slot.ContentID{0: 128, 31: byte(t.rng.IntN(50))}}
		if t.rng.IntN(12) > 0 {
			for j := range e.CID {
				e.CID[j] = byte(t.rng.Uint32())
			}
		}
		list[i] = group.Place{Offset: int64(i) * slot.Align, Entry: e}
	}
	return list
}

// add now and then gives a group a second list. It returns the first error.
func (t *trial) add(lists int) error {
	for range lists {
		id, list := group.ID{byte(t.rng.Uint32())}, t.newList()
		if err := t.Add(id, list); err != nil {
			return err
		}
		t.given[id] = list
	}
	return nil
}

func (t *trial) fill() {
	t.Helper()
	for range 4 {
		t.must(errors.Join(t.add(10), t.Merge(t.Context())))
	}
	t.must(errors.Join(t.add(10), t.Flush()))
}

// missing checks that the index is right about every list that it headers, and
// returns how many it does not.
func (t *trial) missing() (lists int) {
	t.Helper()
	for id, list := range t.given {
		hash := list.Contents().List
		for _, p := range list {
			found := t.Find(p.Entry.CID)
			if slices.Contains(found, Found{id, hash, p}) != t.Holds(id, hash) {
				t.Fatalf("group %v is held: %v; its file at %d is found in %d places", id, t.Holds(id, hash), p.Offset, len(found))
			}
			for _, f := range found {
				if f.Place.Entry.CID != p.Entry.CID || f.Group == id && f.List == hash && !slices.Contains(list, f.Place) {
					t.Fatalf("a look-up of %v gave %+v", p.Entry.CID, f)
				}
			}
		}
		if got, ok := t.List(id, hash); !ok {
			lists++
		} else if !slices.Equal(got, list) {
			t.Fatalf("group %v has the wrong list", id)
		}
	}
	return lists
}

func (t *trial) wantAll(when string) {
	t.Helper()
	if n := t.missing(); n > 0 || !t.Complete() {
		t.Fatalf("%s: %d of %d lists are missing, and %d wanted", when, n, len(t.given), len(t.Wanted()))
	}
}

func (t *trial) addAgain() {
	t.Helper()
	for id, list := range t.given {
		t.must(t.Add(id, list))
	}
}

func TestEveryFileIsFoundInAFewRuns(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	tr := newTrial(t, dir, 1)
	for range 4 {
		tr.fill()
	}
	tr.must(tr.Merge(t.Context()))
	tr.wantAll("as filled")
	names, _ := dir.List()
	if len(tr.runs) == 0 || len(tr.runs) > 3 || len(names) != 2+len(tr.runs) {
		t.Errorf("%d runs for %d rows, in %v", len(tr.runs), tr.end.rows, slices.Sorted(maps.Keys(names)))
	}
	tr.must(tr.Close())
	tr.reopen(dir)
	tr.wantAll("after a restart")
	tr.must(tr.Close())
}

func TestRunsLongerThanOneRead(t *testing.T) {
	fsys := disktest.New()
	tr := newTrial(t, fsys, 2)
	tr.tailSize = 2 * blocksPerIO * pointersPerBlock
	for i := range 24 {
		list := make(group.List, group.MaxFiles)
		for j := range list {
			list[j] = group.Place{Offset: int64(j) * slot.Align, Entry: slot.Entry{Size: 1, Code: code, CID: slot.ContentID{byte(j), byte(j >> 8), byte(i)}}}
		}
		if tr.must(tr.Add(group.ID{byte(i)}, list)); i%8 == 0 {
			tr.given[group.ID{byte(i)}] = list
		}
	}
	tr.must(errors.Join(tr.Merge(t.Context()), tr.Close()))
	if tr.reopen(fsys); tr.runs[0].blocks() <= 4*blocksPerIO {
		t.Fatalf("the first run has only %d blocks", tr.runs[0].blocks())
	}
	tr.wantAll("after a merge and a restart")
}

func TestFlushedListsOutliveThePower(t *testing.T) {
	fsys := disktest.New()
	tr := newTrial(t, fsys, 3)
	tr.fill()
	tr.reopen(fsys.Crash(nil))
	tr.wantAll("after the crash")
}

func TestACrashAtAnyWriteLeavesNoFalseClaim(t *testing.T) {
	fsys := disktest.New()
	tr, rng := newTrial(t, fsys, 4), rand.New(rand.NewPCG(4, 1))
	var crashes []*disktest.FS
	fsys.SetHook(func(op disktest.Op) error {
		if op != disktest.Read {
			crashes = append(crashes, fsys.Crash(rng))
		}
		return nil
	})
	tr.fill()
	for _, crashed := range crashes {
		tr.reopen(crashed)
		tr.missing()
		tr.addAgain()
		tr.must(tr.Flush())
		tr.reopen(crashed.Crash(rng))
		tr.missing()
	}
}

func TestDamageIsNeverTakenForAMiss(t *testing.T) {
	for _, suffix := range []string{"rows", "headers", ".run"} {
		for how, damage := range map[string]func([]byte) []byte{
			"a flipped bit": func(b []byte) []byte { b[len(b)/3] ^= 1; return b },
			"zeros":         func(b []byte) []byte { clear(b); return b },
			"cut short":     func(b []byte) []byte { return b[:len(b)/3] },
			"shifted":       func(b []byte) []byte { return b[blockSize:] },
		} {
			for _, restart := range []bool{false, true} {
				fsys := disktest.New()
				tr := newTrial(t, fsys, 5)
				tr.fill()
				tr.spoil(fsys, suffix, damage)
				if restart {
					tr.reopen(fsys)
				}
				// A running index does not read its headers, and one that starts repairs its runs.
				harmless := suffix == "headers" && !restart || suffix == ".run" && restart
				if tr.missing(); harmless != (tr.missing() == 0) || !restart && harmless != tr.Complete() {
					t.Errorf("%s in %s, restart %v: %d lists missing, %d wanted", how, suffix, restart, tr.missing(), len(tr.Wanted()))
				}
				tr.addAgain()
				tr.missing()
				tr.addAgain()
				tr.wantAll(how + " in " + suffix)
				if !restart && harmless != (tr.Wipes() == 0) {
					t.Errorf("%s in %s: whole again after %d wipes", how, suffix, tr.Wipes())
				}
			}
		}
	}
}

// spoil changes, in place, the files whose names end in suffix.
func (t *trial) spoil(fsys disk.FS, suffix string, damage func([]byte) []byte) {
	names, _ := fsys.List()
	for name := range names {
		if strings.HasSuffix(name, suffix) {
			data, err := disk.ReadFile(fsys, name, 1<<30)
			t.must(err)
			f, err := fsys.Open(name)
			t.must(errors.Join(err, f.Truncate(0)))
			_, err = f.WriteAt(damage(data), 0)
			t.must(err)
		}
	}
}

// As when a backup is unpacked over a later index.
func TestRunsOfAnotherHistoryAreNotBelieved(t *testing.T) {
	ours, theirs := disktest.New(), disktest.New()
	tr, other := newTrial(t, ours, 6), newTrial(t, theirs, 7)
	tr.fill()
	tr.fill()
	other.fill()
	for _, r := range tr.runs {
		tr.must(ours.Remove(r.name()))
	}
	for _, r := range other.runs {
		data, err := disk.ReadFile(theirs, r.name(), 1<<30)
		tr.must(errors.Join(err, disk.WriteFile(ours, r.name(), data)))
	}
	tr.reopen(ours)
	tr.wantAll("with the other's runs")
}

func TestRunningOutOfDescriptorsOrSpaceLosesNothing(t *testing.T) {
	for op, trouble := range map[disktest.Op]error{disktest.Name: syscall.EMFILE, disktest.Write: syscall.ENOSPC} {
		fsys := disktest.New()
		tr := newTrial(t, fsys, 8)
		tr.fill()
		fsys.SetHook(func(now disktest.Op) error {
			if now == op || now == disktest.Open {
				return trouble
			}
			return nil
		})
		if added, merged := tr.add(20), tr.Merge(t.Context()); !errors.Is(added, trouble) || !errors.Is(merged, trouble) {
			t.Errorf("with %v, adding gave %v and merging %v", trouble, added, merged)
		}
		tr.wantAll("in trouble")
		fsys.SetHook(nil)
		tr.fill()
		tr.wantAll("afterwards")
	}
}

func TestAnIndexOnAReadOnlyDiskFindsFilesAndTakesListsOnceItCan(t *testing.T) {
	dir := t.TempDir()
	fsys := &struct{ disk.FS }{disk.Dir(dir)}
	tr := newTrial(t, fsys, 9)
	tr.fill()
	tr.must(tr.Close())

	fsys.FS = disk.ReadOnly(dir)
	tr.reopen(fsys)
	if tr.add(1) == nil || tr.Probe() == nil {
		t.Error("it claims to take lists")
	} else if n := tr.missing(); n > 0 {
		t.Errorf("%d lists are missing", n)
	}

	fsys.FS = disk.Dir(dir)
	tr.must(tr.Probe())
	tr.fill()
	tr.must(tr.Close())
	tr.reopen(fsys)
	tr.wantAll("afterwards")
	tr.must(tr.Close())
}

func TestAnIndexThatLacksFilesOpensOnAReadOnlyDisk(t *testing.T) {
	for _, pattern := range []string{"*", "rows", "headers", "*.run"} {
		t.Run(pattern, func(t *testing.T) {
			dir := t.TempDir()
			fsys := &struct{ disk.FS }{disk.Dir(dir)}
			tr := newTrial(t, fsys, 9)
			tr.fill()
			tr.must(tr.Close())
			paths, _ := filepath.Glob(filepath.Join(dir, pattern))
			for _, path := range paths {
				tr.must(os.Remove(path))
			}

			fsys.FS = noNewFiles{disk.ReadOnly(dir)}
			tr.reopen(fsys)
			if tr.missing() == 0 || tr.Complete() || tr.Probe() == nil {
				t.Error("it claims to be sound")
			}

			fsys.FS = disk.Dir(dir)
			tr.must(tr.Probe())
			tr.addAgain()
			tr.must(tr.Close())
			tr.reopen(fsys)
			tr.wantAll("afterwards")
			tr.must(tr.Close())
		})
	}
}

type noNewFiles struct{ disk.FS }

func (noNewFiles) Create(string) (disk.File, error) { return nil, syscall.EROFS }

func TestLookUpsMissNothingWhileRunsComeAndGo(t *testing.T) {
	tr := newTrial(t, disk.Dir(t.TempDir()), 9)
	defer tr.Close()
	id, list := group.ID{0, 1}, tr.newList()
	tr.must(tr.Add(id, list))
	done := make(chan struct{})
	var wg sync.WaitGroup
	for _, work := range []func() bool{
		func() bool { return tr.Merge(t.Context()) == nil },
		func() bool { return tr.Flush() == nil },
		func() bool {
			return slices.Contains(tr.Find(list[0].Entry.CID), Found{id, list.Contents().List, list[0]})
		},
	} {
		wg.Go(func() {
			for ok := true; ok; ok = work() {
				select {
				case <-done:
					return
				default:
				}
			}
			t.Error("a merge, a flush or a look-up failed")
		})
	}
	err := tr.add(300)
	close(done)
	wg.Wait()
	tr.must(err)
	tr.wantAll("at the end")
}

// FuzzFiles writes anything anywhere in each kind of file.
func FuzzFiles(f *testing.F) {
	for kind := range uint8(3) {
		f.Add(kind, uint16(100), []byte("damage"))
	}
	f.Fuzz(func(t *testing.T, kind uint8, at uint16, data []byte) {
		fsys := disktest.New()
		tr := newTrial(t, fsys, 10)
		tr.must(errors.Join(tr.add(8), tr.Close()))
		tr.spoil(fsys, []string{"rows", "headers", ".run"}[kind%3], func(b []byte) []byte {
			return slices.Concat(b[:int(at)%len(b)], data, b[min(len(b), int(at)%len(b)+len(data)):])
		})
		tr.reopen(fsys)
		tr.missing()
	})
}
