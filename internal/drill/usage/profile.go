package usage

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"time"
)

// ProfileVar names the folder for [ProfileIfAsked].
const ProfileVar = "DRILL_PROFILE"

const (
	meterInterval    = 5 * time.Second
	metersPerProfile = 6
)

// ProfileIfAsked records where this process's time goes for as long as it lives, if [ProfileVar] is set. It makes a folder
// there, with a line of counters every five seconds in meters.jsonl, and four profiles for each half minute, which are
// named by the Unix time of its start. All are written as they come, since a drill kills its nodes.
func ProfileIfAsked(role string) {
	parent := os.Getenv(ProfileVar)
	if parent == "" {
		return
	}
	runtime.SetMutexProfileFraction(100)
	go func() {
		log.Print("profiling has stopped: ", profile(filepath.Join(parent, fmt.Sprint(role, "-", os.Getpid()))))
	}()
}

func profile(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	lines, err := os.OpenFile(filepath.Join(dir, "meters.jsonl"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer lines.Close()
	var m meter
	for err == nil {
		err = profileWhile(filepath.Join(dir, fmt.Sprint(time.Now().Unix())), func() (err error) {
			for range metersPerProfile {
				err = errors.Join(err, json.NewEncoder(lines).Encode(m.read()))
				time.Sleep(meterInterval)
			}
			return err
		})
	}
	return err
}

// profileWhile profiles the processor during f, and then writes the other profiles.
func profileWhile(stem string, f func() error) error {
	cpu, err := os.Create(stem + ".cpu")
	if err != nil {
		return err
	}
	defer cpu.Close()
	if err := pprof.StartCPUProfile(cpu); err != nil {
		return err
	}
	err = f()
	pprof.StopCPUProfile()
	for _, name := range []string{"goroutine", "heap", "mutex"} {
		out, errCreate := os.Create(stem + "." + name)
		if errCreate != nil {
			return errCreate
		}
		err = errors.Join(err, pprof.Lookup(name).WriteTo(out, 0), out.Close())
	}
	return err
}

// meter reads the counters of this process and its machine.
type meter struct{ waits []uint64 } // Go's histogram of waits in the run queue, at the last reading

func (m *meter) read() map[string]float64 {
	samples := []metrics.Sample{
		{Name: "/sched/goroutines:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/sched/latencies:seconds"},
	}
	metrics.Read(samples)
	line := map[string]float64{"at": float64(time.Now().UnixMilli()) / 1000, "cores": float64(runtime.NumCPU())}
	for i, name := range []string{"goroutines", "runnable", "live_bytes", "allocated_bytes"} {
		line[name] = float64(samples[i].Value.Uint64())
	}
	waits := samples[len(samples)-1].Value.Float64Histogram()
	line["run_queue_p50_s"], line["run_queue_p99_s"] = quantileSince(waits, m.waits, 0.5), quantileSince(waits, m.waits, 0.99)
	m.waits = waits.Counts
	addSystemCounters(line)
	return line
}

// quantileSince returns the lower edge of the bucket in which a quantile lies, of what was counted after before. That may be nil.
func quantileSince(h *metrics.Float64Histogram, before []uint64, q float64) float64 {
	var total uint64
	upTo := make([]uint64, len(h.Counts))
	for i, count := range h.Counts {
		if total += count; before != nil {
			total -= before[i]
		}
		upTo[i] = total
	}
	for i, sum := range upTo {
		if float64(sum) >= q*float64(total) {
			return max(0, h.Buckets[i])
		}
	}
	return 0
}
