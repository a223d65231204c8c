package index

import (
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func aQuarter(id group.ID) bool { return id[0]%4 == 0 }

func (t *trial) forgetAllBut(keep func(group.ID) bool) {
	maps.DeleteFunc(t.given, func(id group.ID, _ group.List) bool { return !keep(id) })
}

// lockAfter does something just before it is locked.
type lockAfter func()

func (l lockAfter) Lock() { l() }
func (lockAfter) Unlock() {}

func TestACompactionKeepsWhatIsWantedAndWhatComesMeanwhile(t *testing.T) {
	fsys := disktest.New()
	tr := newTrial(t, fsys, 1)
	tr.fill()
	before := tr.Rows()
	if tr.must(tr.Compact(t.Context(), func(id group.ID) bool { return id[0]%8 > 0 }, new(sync.Mutex))); tr.Rows() != before {
		t.Error("it was compacted for a few rows")
	}
	tr.must(tr.Compact(t.Context(), aQuarter, lockAfter(func() { tr.must(tr.add(20)) })))
	tr.forgetAllBut(aQuarter)
	if tr.wantAll("compacted"); 2*tr.Rows() > before {
		t.Errorf("%d rows are left of %d", tr.Rows(), before)
	}
	tr.fill()
	tr.reopen(fsys.Crash(rand.New(rand.NewPCG(1, 1))))
	tr.wantAll("after more lists, and a crash")
	names, _ := fsys.List()
	for name := range names {
		if strings.HasPrefix(name, nextPrefix) {
			t.Errorf("%s is left", name)
		}
	}
}

func TestACompactionThatCrashesOrFailsAtAnyWriteLeavesNoFalseClaim(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 1))
	for failAt, failed := 0, true; failed; failAt++ {
		fsys, writes := disktest.New(), 0
		tr := newTrial(t, fsys, 2)
		tr.fill()
		var crashed *disktest.FS
		fsys.SetHook(func(op disktest.Op) error {
			if op == disktest.Read {
				return nil
			} else if writes++; writes != failAt+1 {
				return nil
			}
			crashed = fsys.Crash(rng)
			return syscall.EIO
		})
		_ = tr.Compact(t.Context(), aQuarter, new(sync.Mutex))
		fsys.SetHook(nil)
		tr.forgetAllBut(aQuarter)
		if tr.missing() > 0 && tr.Complete() {
			t.Fatalf("write %d failed, and the index lacks lists that it does not want", failAt)
		}
		tr.must(tr.Probe())
		tr.addAgain()
		tr.must(tr.Flush())
		if tr.reopen(fsys); tr.missing() > 0 {
			t.Fatalf("write %d failed, and later lists were lost", failAt)
		}
		if failed = crashed != nil; failed {
			tr.reopen(crashed)
			tr.missing()
		}
	}
}
