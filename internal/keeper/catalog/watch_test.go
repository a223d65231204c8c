package catalog

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
)

func TestAKeeperCountsLittleOfAPause(t *testing.T) {
	k := clock{step: time.Minute}
	now := time.Now()
	k.see(1, change{}, now, slog.New(slog.DiscardHandler))
	k.watch(now)
	now = now.Add(time.Hour)
	before := k.read(now)
	k.watch(now)
	if count, _, _ := k.toWrite(0); count != before || count.Sub(group.FirstInstant) != 15*time.Second {
		t.Errorf("it read %v, and would write %v", before.Sub(group.FirstInstant), count.Sub(group.FirstInstant))
	}
}

// Short steps leave room under the bound on all writes together.
func TestARunningKeeperHoldsEachWriteToOneStep(t *testing.T) {
	k := clock{step: time.Minute}
	see := func(writes int64, count time.Duration) time.Duration {
		record := change{value: codec.MustMarshal(group.FirstInstant.Add(count)), revision: writes, writes: writes}
		k.see(1, record, time.Now(), slog.New(slog.DiscardHandler))
		return k.read(time.Now()).Sub(group.FirstInstant)
	}
	see(1000, time.Hour)
	if got := see(1001, 2*time.Hour); got != time.Hour {
		t.Errorf("one write took the clock from an hour to %v", got)
	}
	if got := see(1101, 2*time.Hour); got != 2*time.Hour {
		t.Errorf("a hundred writes took it only to %v", got)
	}
}
