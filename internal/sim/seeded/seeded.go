//go:build seeded

package seeded

import (
	"runtime"
	"time"
)

// Patched reports whether the program was built with package overlay's patches.
const Patched = true

// Start draws all that Go leaves to chance from seed. The caller must be the
// only goroutine of a synctest bubble, and GOMAXPROCS must be 1.
func Start(seed uint64) { runtime.SeededStart(seed) }

func current() Process { return Process(runtime.SeededProcess()) }

// Pause stops a process's goroutines, as SIGSTOP would. Time goes on.
func (p Process) Pause() { runtime.SeededPause(uintptr(p)) }

// Resume undoes [Process.Pause].
func (p Process) Resume() { runtime.SeededResume(uintptr(p)) }

// SetDateError has a running process's date be out by so much. Its timers and its monotonic clock do not change.
func (p Process) SetDateError(by time.Duration) {
	runtime.SeededSetDateError(uintptr(p), int64(by/time.Second))
}
