//go:build !seeded

package seeded

// Patched reports whether the program was built with package overlay's patches.
const Patched = false

// Start does nothing on stock Go, where no run replays exactly.
func Start(uint64) {}

func current() Process { return 0 }

// Pause is not possible on stock Go.
func (Process) Pause() { panic("seeded: stock Go cannot pause goroutines") }

// Resume is not possible on stock Go.
func (Process) Resume() { panic("seeded: stock Go cannot resume goroutines") }
