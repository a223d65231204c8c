//go:build !linux

package fleet

import "os"

// OwnProgram returns the path of this process's program. Only Linux can run one whose file has been replaced.
func OwnProgram() (string, error) { return os.Executable() }
