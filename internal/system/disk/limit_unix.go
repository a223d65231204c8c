//go:build linux || darwin

package disk

import (
	"math"
	"syscall"
)

// OpenFileLimit returns how many descriptors the process may have, or zero if that is not known.
func OpenFileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return int(min(limit.Cur, math.MaxInt32))
}
