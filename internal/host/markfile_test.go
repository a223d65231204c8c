package host

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// witnessRig gives a host's state marks and charges, as a keeper does.
type witnessRig struct {
	t      *testing.T
	keeper *identity.Self
}

func (w witnessRig) load(fsys disk.FS) *savedState {
	return loadState(fsys, w.keeper.Trust(), slog.New(slog.DiscardHandler))
}

func (w witnessRig) save(m *savedState, revision int64) error {
	mark := group.Mark{Generation: 1, Revision: revision}
	m.keepCharges([]identity.Signed[api.ChargePage]{identity.Sign(w.keeper, api.ChargePage{Number: uint8(revision % 3), Changed: mark})})
	return m.saveMark(w.t.Context(), new(identity.Sign(w.keeper, mark)), time.Hour)
}

// wantAtLeast checks what a host finds on a disk.
func (w witnessRig) wantAtLeast(fsys disk.FS, revision int64) {
	w.t.Helper()
	m := w.load(fsys)
	page, _ := m.get().Charges[uint8(revision%3)].Peek()
	if got := m.highestMark().Revision; got < revision || page.Changed.Revision < revision {
		w.t.Fatalf("revision %d was acknowledged, and the disk has mark %d and charges %d", revision, got, page.Changed.Revision)
	}
}

func TestAnAcknowledgedMarkSurvivesAPowerCutAtAnyWrite(t *testing.T) {
	w := witnessRig{t, rpctest.NewNetwork().Keeper()}
	for seed := range uint64(10) {
		rng, fsys, acked := rand.New(rand.NewPCG(seed, 0)), disktest.New(), int64(0)
		var killed *disktest.FS // as a process that died at some call left it
		hook := func(op disktest.Op) error {
			w.wantAtLeast(fsys.Unhooked().Crash(nil), acked)
			w.wantAtLeast(fsys.Unhooked().Crash(rng), acked)
			if killed == nil && rng.IntN(25) == 0 {
				killed = fsys.Unhooked().Clone()
			} else if rng.IntN(25) == 0 {
				return errors.New("a passing fault")
			}
			return nil
		}
		m := w.load(fsys)
		for revision := int64(1); revision <= 40; revision++ {
			fsys.SetHook(hook)
			switch rng.IntN(8) {
			case 0:
				_ = m.save()
			case 1:
				m.learn([]rpc.Peer{{Addr: string(rune('a' + revision))}})
			}
			if err := w.save(m, revision); killed != nil {
				fsys, killed = killed, nil
				fsys.SetHook(nil)
				m = w.load(fsys)
				revision-- // The keeper sends it again.
			} else if err == nil {
				acked = revision
			}
			w.wantAtLeast(fsys.Unhooked().Crash(nil), acked)
		}
	}
}

func TestAMarkCostsOneWriteAndOneSync(t *testing.T) {
	w, fsys := witnessRig{t, rpctest.NewNetwork().Keeper()}, disktest.New()
	m, ops := w.load(fsys), map[disktest.Op]int{}
	for revision := range int64(12) {
		if err := w.save(m, revision+1); err != nil {
			t.Fatal(err)
		} else if revision == 1 {
			fsys.SetHook(func(op disktest.Op) error { ops[op]++; return nil })
		}
	}
	if ops[disktest.Write] != 10 || ops[disktest.Sync] != 10 || ops[disktest.Name] != 0 {
		t.Errorf("ten marks took %v", ops)
	}
}

func TestAStateFileIsReadAloneUnlessTheMarkFileIsItsOwn(t *testing.T) {
	w, fsys := witnessRig{t, rpctest.NewNetwork().Keeper()}, disktest.New()
	m := w.load(fsys)
	err := w.save(m, 1)
	old := must(disk.ReadFile(fsys, stateFile, maxStateSize))
	w.wantAtLeast(fsys, 1) // as earlier releases left it, with no mark file
	if err := errors.Join(err, w.save(m, 2), m.save(), w.save(m, 3), disk.WriteFile(fsys, stateFile, old)); err != nil {
		t.Fatal(err)
	} else if got := w.load(fsys).highestMark().Revision; got != 1 {
		t.Errorf("the mark is %d", got)
	}
}
