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

// showsWrites cannot tell here whether a file is written through a mapping, which need not change its time.
func showsWrites(string) bool { return false }
