package judge

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// BenchmarkABeatOfAWorker times the search for due challenges among a fifth of the target's hosts. A keeper's tick
// makes it once a beat, and starts no ping meanwhile.
func BenchmarkABeatOfAWorker(b *testing.B) {
	const hosts, shelves = 8000, 700
	for _, name := range []string{"calm", "hurried", "storm"} {
		b.Run(name, func(b *testing.B) {
			network, now := settings.Network{Deadline: settings.Deadline(30 * time.Minute)}, Time{Real: time.Hour, Fair: time.Hour}
			all, held := make([]*Host, hosts), make([][]group.ID, hosts)
			for i := range held {
				for range shelves {
					held[i] = append(held[i], group.NewID())
				}
			}
			prove := func(h *Host, held []group.ID) {
				for _, id := range h.Due(now, held) {
					h.Close(now, id, Passed)
				}
			}
			before := liveBytes()
			for i := range all {
				all[i] = NewHost(group.HostNum(i+1), network)
				for range shelves/all[i].window(now, shelves) + 1 { // A new host is hurried.
					prove(all[i], held[i])
				}
			}
			perSeat := float64(liveBytes()-before) / hosts / shelves
			for b.Loop() {
				now.Real, now.Fair = now.Real+network.Deadline.Beat(), now.Fair+network.Deadline.Beat()
				for i, h := range all {
					if name == "hurried" {
						h.Hurry()
					} else if name == "storm" && rand.N(4) == 0 { // It has rebuilt a shelf.
						held[i] = append(held[i], group.NewID())
					}
					prove(h, held[i])
				}
			}
			b.ReportMetric(perSeat, "B/seat")
		})
	}
}

func liveBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}
