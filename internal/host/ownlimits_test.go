package host

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// B1447. The proofs of a slot take 6 MB a month, and its bytes about six times their number.
func TestAHostRefusesSlotsThatPassItsBudget(t *testing.T) {
	for size, fit := range map[int64]struct{ least, most int }{100: {12, 16}, 4 << 20: {3, 8}} {
		r := newRig(t, time.Hour)
		r.cfg.Traffic = 100_000_000
		r.restart()
		s, taken := r.open(slices.Repeat([]int64{size}, fit.most+2)...), 0
		for _, sl := range s.Slots {
			if err := r.put(s, sl); err == nil {
				taken++
			} else {
				r.want(rpc.Busy, err)
			}
		}
		if taken < fit.least || taken > fit.most {
			t.Errorf("it took slots of %d files of %d bytes", taken, size)
		}
		r.kill()
		r.restart()
		r.want(rpc.Busy, r.put(s, s.Slots[len(s.Slots)-1]))
	}
}

// B1454.
func TestALoweredLimitWaitsForTheOnlyMemberAndNoOtherKeeper(t *testing.T) {
	for _, deadIsMember := range []bool{false, true} {
		r, fsys := newRig(t, time.Hour), disktest.New()
		dead := rpctest.Start(t, r.network.Keeper()).Peer // It answers no call.
		set := must(r.set.Open(r.keeper.Network()))
		if set.Number, set.Members, set.Keepers = 2, 1, []identity.ID{r.keeper.ID(), dead.ID}; deadIsMember {
			slices.Reverse(set.Keepers)
		}
		r.cfg.Keepers, r.cfg.Space = append(r.cfg.Keepers, dead), 8<<20
		r.restartOn(fsys)
		s := r.stock(1 << 20)
		r.wantDropped(s, r.successorOf(s, 0).peer)
		r.cfg.Space = 100_000
		r.restartOn(fsys)
		must(r.cfg.Self.Trust().Adopt(identity.SignSet(r.network.Admin, set)))
		if r.host.emptyTrash(t.Context()); r.host.store.HasTrashed(s.ID) != deadIsMember {
			t.Errorf("the dead keeper is the member: %v, and the trash is kept: %v", deadIsMember, !deadIsMember)
		}
	}
}

func TestAHostsLimitsAddUpToNoMoreThanItsBoundOnMemory(t *testing.T) {
	const fixedMiB = 30 + 3*gather.RebuildMemory>>20 + 8 // see limits.go
	turns := func(class rpc.Class, short bool) int { return readTurns[rpc.Queue{Class: class, Short: short}] }
	readsKiB := 560*turns(rpc.Read, false) + 260*turns(rpc.Read, true) + 430*(turns(rpc.Repair, false)+turns(rpc.ExtraRepair, false))
	sum := fixedMiB + largeBudget>>20 + (readsKiB+60*maxConns+100*maxIdle+20*maxProving+turnMemory*maxUploads>>10)>>10
	if sum > 256 {
		t.Errorf("they add up to %d MiB", sum)
	}
	var broken error
	if stalled := sum + 120*maxConns>>10; stalled > 256 {
		broken = fmt.Errorf("with a stalled request on every connection, they add up to %d MiB", stalled)
	}
	knownbug.Shows(t, "B1704", broken)
}
