package streams

import (
	"os"
	"runtime"
)

// MaxSpools is the most temporary files of one stream. Seven parts of the usual size stay under 2 GiB.
const MaxSpools = 7

// CreateSpool returns an empty temporary file, to be given to [CloseSpool].
func CreateSpool() (*os.File, error) {
	f, err := os.CreateTemp("", "holdfast-spool-")
	if err == nil {
		_ = os.Remove(f.Name()) // A file without a name is gone even after a crash. Windows does not allow one.
	}
	return f, err
}

// CloseSpool closes a temporary file and deletes it.
func CloseSpool(f *os.File) {
	f.Close()
	if runtime.GOOS == "windows" {
		os.Remove(f.Name())
	}
}
