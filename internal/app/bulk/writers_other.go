//go:build !linux

package bulk

import (
	"os"
	"runtime"
)

// watchWriters cannot see writers here. Windows refuses by itself to remove a
// file that is open. Elsewhere only [Store.MinAge] protects one.
func watchWriters(*os.File) (written func() bool, sure bool) {
	return func() bool { return false }, runtime.GOOS == "windows"
}

func mappedInodes() map[uint64]bool { return nil }
