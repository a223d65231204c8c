// Package strain tells a process that it has taken on more than its processors
// can do. Whatever it starts then only delays the rest, timers and all, so that
// its peers seem slow or silent.
package strain

import (
	"runtime"
	"runtime/metrics"
)

// High reports whether a long line of goroutines is waiting for each core.
func High() bool {
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable)
	return runnable[0].Value.Uint64() > uint64(32*runtime.GOMAXPROCS(0))
}
