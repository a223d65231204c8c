//go:build !race

package rig

import (
	"os"
	"strconv"
	"syscall"
)

// At this niceness, nine busy threads weigh as much as one ordinary thread.
const niceness = 10

// lowerPriority goes through the threads, since Linux keeps a priority for each. New threads inherit theirs.
func lowerPriority() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			syscall.Setpriority(syscall.PRIO_PROCESS, id, niceness) // It is refused if the priority is lower already.
		}
	}
}
