package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B18
func TestStatSaysWhenEachHostLastReadItsSlotInFull(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newSwarmWith(t, settings.DefaultDeadline))
		time.Sleep(trueDeadline)
		report, err := s.client.Stat(t.Context(), s.f.cid)
		s.must(err)
		s.holders[0].stop()
		s.client.AddFullReads(t.Context(), report.Slots)
		if read := report.Slots[0].FullRead; read != nil {
			t.Errorf("a host that is down is said to have read its slot: %+v", read)
		}
		for _, slot := range report.Slots[1:] {
			read := slot.FullRead
			if read == nil || read.WordOf != "host" || read.Time.After(time.Now()) || time.Since(read.Time) > s.deadline.QuickScrub()+s.deadline.Grace() {
				t.Errorf("at %v, slot %d was last read in full by %+v", time.Now(), slot.Index, read)
			}
		}
	})
}
