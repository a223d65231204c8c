// Package seeded is the simulator's control of Go's runtime. It works in a
// program that is built with the tag "seeded" and package overlay's patches.
package seeded

import (
	"context"
	"runtime/pprof"
)

// Process is a goroutine, and all that it starts.
type Process uintptr

// Current returns the caller's process.
func Current() Process { return current() }

// Go runs f as a new process. Its name shows in profiles and stack dumps.
func Go(name string, f func()) Process {
	started := make(chan Process)
	go func() {
		pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("process", name)))
		started <- current()
		f()
	}()
	return <-started
}
