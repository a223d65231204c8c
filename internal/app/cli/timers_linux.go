package cli

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// allowTimerSlack lets the kernel wake this process's timers a little late. A host works in
// short bursts, and through each Go's monitor thread wakes every 20 µs, which took
// up to a tenth of its CPU. The price is that a thread which waits for the disk is
// relieved that much later.
func allowTimerSlack() {
	const slack = time.Millisecond
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0) // only a saving
}
