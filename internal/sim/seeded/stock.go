//go:build !seeded

package seeded

import "time"

// Patched reports whether the program was built with package overlay's patches.
const Patched = false

// Start does nothing on stock Go, where no run replays exactly.
func Start(uint64) {}

func current() Process { return 0 }

// Pause is not possible on stock Go.
func (Process) Pause() { panic("seeded: stock Go cannot pause goroutines") }

// Resume is not possible on stock Go.
func (Process) Resume() { panic("seeded: stock Go cannot resume goroutines") }

// SetDateError is not possible on stock Go.
func (Process) SetDateError(time.Duration) { panic("seeded: stock Go has one date for all goroutines") }
