package host

import (
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowood/holdfast/internal/api"
)

// BenchmarkColdProofs reports what a proof takes from a disk with no cache.
func BenchmarkColdProofs(b *testing.B) {
	for name, sizes := range map[string][]int64{
		"small": slices.Repeat([]int64{64 << 10}, 32), "middling": slices.Repeat([]int64{2 << 20}, 8), "large": {32 << 20, 32 << 20},
	} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b, time.Hour)
			s := r.stock(sizes...)
			c := api.Challenge{Shelf: s.ID, List: true}
			for _, slot := range s.Slots {
				c.Offsets = append(c.Offsets, slot.Offset)
			}
			file := must(os.Open(r.locate(s, 0).File))
			defer file.Close()
			before := blocksRead()
			for b.Loop() {
				must(0, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
				c.Seed[0]++
				must(order(r, api.Prove, c))
			}
			b.ReportMetric(float64(blocksRead()-before)/2/float64(b.N*len(sizes)), "KiB/proof")
		})
	}
}

// blocksRead counts in 512 bytes.
func blocksRead() int64 {
	var usage unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return int64(usage.Inblock)
}
